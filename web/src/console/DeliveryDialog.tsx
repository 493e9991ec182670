import { Play } from "lucide-preact";
import { useEffect, useState } from "preact/hooks";
import { sortByName } from "../core/base/search";
import { formatBothNames } from "../core/group/display_names";
import { FALLBACK_PREFIX, type RecordingInfo } from "../core/protocol/protocol";
import { describeReadBack, replayRecording } from "../core/replay";
import { Dialog } from "../ui/Dialog";
import { SearchList } from "../ui/SearchList";
import { useReportOutcome } from "../ui/Toast";
import { formatGroupName } from "../view/fallback_view";
import { describeError, formatCount, formatTime } from "../view/text";
import type { Delivery } from "./api_types";
import type { ConsoleContext } from "./context";

/** From the worst to the best. */
const CATEGORIES = [
  "did not hear it whole",
  "absent by their last report",
  "unknown",
  "replayed it",
  "heard it live",
  "talker",
] as const;
const CATEGORY_BY_OUTCOME: Record<string, (typeof CATEGORIES)[number]> = {
  unknown: "unknown",
  replayed: "replayed it",
  live: "heard it live",
  talker: "talker",
};

/** Says of each member of a burst whether it heard that. Each request is audited, so it is not polled. */
export function DeliveryDialog(
  props: Pick<ConsoleContext, "session" | "api"> & { recording: RecordingInfo; onClose: () => void },
) {
  const { session, api, recording, onClose } = props;
  const reportOutcome = useReportOutcome();
  const playReadBack = ({ handset, read_back_token = "", read_back_at = "" }: Delivery) => {
    const readBack = describeReadBack(recording.group, read_back_token, handset, read_back_at);
    reportOutcome(replayRecording(session, readBack, api.fetchRecording(readBack)));
  };
  const [checkCount, setCheckCount] = useState(0);
  const [answer, setAnswer] = useState<{ deliveries?: Delivery[]; error?: string; checkCount: number }>();
  useEffect(() => {
    let isCurrent = true;
    void api
      .listDeliveries(recording)
      .then(
        ({ deliveries }) => ({ deliveries: sortDeliveries(deliveries ?? []) }),
        (error: unknown) => ({ error: describeError(error) }),
      )
      .then((result) => isCurrent && setAnswer({ ...result, checkCount }));
    return () => (isCurrent = false);
  }, [checkCount]);
  const deliveries = answer?.deliveries;
  const talker = recording.talkerLabel ?? recording.talker;
  return (
    <Dialog
      title={`Who heard ${talker} in ${formatGroupName(recording.group)} at ${formatTime(recording.startedAt)}?`}
      onClose={onClose}
    >
      <div class="section-heading" aria-busy={answer?.checkCount !== checkCount}>
        <p class="row-text" aria-label="Totals">
          {deliveries ? <Totals group={recording.group} deliveries={deliveries} /> : !answer && "Loading…"}
        </p>
        <button class="button" onClick={() => setCheckCount(checkCount + 1)}>
          Check again
        </button>
      </div>
      {answer?.error && (
        <p class="error" role="alert">
          {answer.error}
        </p>
      )}
      {FALLBACK_PREFIX.test(recording.group) ? (
        <p class="muted">
          A fallback group has no member list, so handsets that sent no report are missing here.
        </p>
      ) : (
        deliveries?.some((delivery) => delivery.is_membership_unknown) && (
          <p class="warning">The group has no majority, so members that sent no report are missing here.</p>
        )
      )}
      {deliveries?.some((delivery) => delivery.may_lack_reports) && (
        <p class="warning">Some servers did not answer, so more members may have heard it than are shown.</p>
      )}
      {deliveries && (
        <SearchList
          label="listeners"
          isTransient
          source={deliveries}
          getText={({ handset, display_name = "" }) => [handset, display_name]}
          emptyText="No members are known."
          renderItem={(delivery) => renderDelivery(delivery, playReadBack)}
        />
      )}
    </Dialog>
  );
}

function getCategory({ outcome, since }: Delivery) {
  return CATEGORY_BY_OUTCOME[outcome] ?? (since ? "absent by their last report" : "did not hear it whole");
}

function isHeard(delivery: Delivery): boolean {
  return CATEGORIES.indexOf(getCategory(delivery)) >= CATEGORIES.indexOf("replayed it");
}

function getLabel({ handset, display_name }: Delivery): string {
  return formatBothNames(handset, display_name);
}

/** Lists first the members that did not hear the burst, then those that may have. */
function sortDeliveries(deliveries: Delivery[]): Delivery[] {
  const getRank = (delivery: Delivery) => (isHeard(delivery) ? 2 : Number(delivery.outcome === "unknown"));
  return sortByName(deliveries, getLabel).sort((a, b) => getRank(a) - getRank(b));
}

function Totals({ group, deliveries }: { group: string; deliveries: Delivery[] }) {
  const listeners = deliveries.filter(({ outcome }) => outcome !== "talker");
  const heardCount = listeners.filter(isHeard).length;
  const isUncertain = listeners.some(
    (listener) => listener.may_lack_reports ?? listener.outcome === "unknown",
  );
  const total =
    FALLBACK_PREFIX.test(group) || deliveries.some((delivery) => delivery.is_membership_unknown)
      ? "an unknown number of listeners"
      : formatCount(listeners.length, "listener");
  const parts = CATEGORIES.toReversed().flatMap((category) => {
    const count = listeners.filter((listener) => getCategory(listener) === category).length;
    return count > 0 ? `${count.toLocaleString("en")} ${category}` : [];
  });
  return (
    <>
      <strong>
        Heard by {isUncertain && "at least "}
        {heardCount.toLocaleString("en")} of {total}
      </strong>
      <small>{parts.join(" · ")}</small>
    </>
  );
}

function renderDelivery(delivery: Delivery, playReadBack: (delivery: Delivery) => void) {
  const { handset, explanation, since, may_change } = delivery;
  return (
    <div key={handset} class="row card">
      <div class="row-text">
        <strong>{getLabel(delivery)}</strong>
        <small class={isHeard(delivery) ? undefined : "warning"}>
          {explanation} {since && `Last report: ${formatTime(since)}.`}{" "}
          {may_change && "This may still change."}
        </small>
      </div>
      {delivery.read_back_token && (
        <button class="button" onClick={() => playReadBack(delivery)}>
          <Play /> Read-back
        </button>
      )}
    </div>
  );
}
