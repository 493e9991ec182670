import { useState } from "preact/hooks";
import { formatBothNames } from "../core/group/display_names";
import type { RecordingInfo } from "../core/protocol/protocol";
import { Dialog } from "../ui/Dialog";
import { SearchList, type PageFetcher } from "../ui/SearchList";
import { formatTime } from "../view/text";
import type { AdminApi, Delivery } from "./admin_api";

const HEARD_OUTCOMES = ["live", "replayed", "talker"];

/** Says of each member of a burst whether it heard that. Each request is audited, so it is not polled. */
export function DeliveryDialog(props: { api: AdminApi; recording: RecordingInfo; onClose: () => void }) {
  const { api, recording, onClose } = props;
  const [checkCount, setCheckCount] = useState(0);
  const fetchPage: PageFetcher<Delivery> = async () => {
    const { deliveries, is_membership_unknown } = await api.listDeliveries(recording);
    return {
      items: (deliveries ?? []).sort((a, b) => Number(isHeard(a)) - Number(isHeard(b))),
      warning: is_membership_unknown
        ? "The group has no majority, so members that sent no report are missing here."
        : undefined,
    };
  };
  return (
    <Dialog
      title={`Who heard ${recording.talker} in ${recording.group} at ${formatTime(recording.startedAt)}?`}
      onClose={onClose}
    >
      <div class="section-heading">
        <h2>The members at that time</h2>
        <button class="button" onClick={() => setCheckCount(checkCount + 1)}>
          Check again
        </button>
      </div>
      <SearchList
        key={checkCount}
        label="listeners"
        source={fetchPage}
        getText={({ handset, display_name }) => formatBothNames(handset, display_name)}
        emptyText="No members are known."
        renderItem={renderDelivery}
      />
    </Dialog>
  );
}

function isHeard({ outcome }: Delivery): boolean {
  return HEARD_OUTCOMES.includes(outcome);
}

function renderDelivery(delivery: Delivery) {
  const { handset, display_name, explanation, since } = delivery;
  return (
    <div key={handset} class="row card">
      <div class="row-text">
        <strong>{formatBothNames(handset, display_name)}</strong>
        <small class={isHeard(delivery) ? undefined : "warning"}>
          {explanation} {since && `Since ${formatTime(since)}.`}
        </small>
      </div>
    </div>
  );
}
