import { Download, Ear, X } from "lucide-preact";
import { useState } from "preact/hooks";
import { formatBothNames } from "../core/group/display_names";
import type { Priority, RecordingInfo } from "../core/protocol/protocol";
import { getBurstKey } from "../core/recording/catch_up";
import { Dialog } from "../ui/Dialog";
import { PARTIAL_HISTORY_TEXT, RecordingRow } from "../ui/History";
import { SearchList, type PageFetcher } from "../ui/SearchList";
import { useStoredFields } from "../ui/stored_fields";
import { useReportOutcome } from "../ui/Toast";
import { listFallbackGroups } from "../view/fallback_view";
import { formatTime } from "../view/text";
import { parseTimeRange } from "../view/time_range";
import { DeliveryDialog } from "./DeliveryDialog";
import { NamePicker } from "./NamePicker";
import { TimeField } from "./TimeField";
import type { AdminApi, NameKind } from "./admin_api";
import type { RecordingEntry, RecordingPage } from "./api_types";
import type { ConsoleContext } from "./context";

/** Searches, plays and exports the recordings of all groups. */
export function RecordingPanel({ session, api }: ConsoleContext) {
  const reportOutcome = useReportOutcome();
  const [fields, setFields] = useStoredFields("recordings", {
    group: session.membership.selection.selected ?? "",
    talker: "",
    from: "",
    to: "",
  });
  const [searchCount, setSearchCount] = useState(0);
  const [inspected, setInspected] = useState<RecordingInfo>();
  const range = parseTimeRange(fields.from, fields.to);
  const filter = { ...fields, ...range };
  const fetchPage: PageFetcher<RecordingInfo> = async (_, cursor) => {
    const page = await api.searchRecordings(filter, cursor);
    return {
      items: (page.recordings ?? []).map(convertEntry),
      nextCursor: page.next_cursor || undefined,
      warning: describeOmissions(page, fields.from !== ""),
    };
  };
  const renderItem = (recording: RecordingInfo) => (
    <RecordingRow
      key={getBurstKey(recording)}
      session={session}
      recording={recording}
      fetchFrames={() => api.fetchRecording(recording)}
    >
      <button class="icon-button" title="Who heard this?" onClick={() => setInspected(recording)}>
        <Ear />
      </button>
      <button
        class="icon-button"
        title="Download the recording"
        onClick={() => reportOutcome(api.downloadRecording(recording))}
      >
        <Download />
      </button>
    </RecordingRow>
  );
  return (
    <section class="section" aria-label="Recordings">
      <div class="filters">
        <NameField
          api={api}
          kind="group"
          label="Group"
          value={fields.group}
          fallbackGroups={listFallbackGroups(session.account.servers)}
          onChange={(group) => setFields({ group })}
        />
        <NameField
          api={api}
          kind="handset"
          label="Talker"
          value={fields.talker}
          onChange={(talker) => setFields({ talker })}
        />
        <TimeField label="From" value={fields.from} onChange={(from) => setFields({ from })} />
        <TimeField label="To" value={fields.to} onChange={(to) => setFields({ to })} />
        <button class="button" onClick={() => setSearchCount(searchCount + 1)}>
          Refresh
        </button>
        <button
          class="button"
          disabled={"error" in range}
          onClick={() => reportOutcome(api.exportRecordings(filter))}
        >
          <Download /> Export all
        </button>
      </div>
      {"error" in range ? (
        <p class="error" role="alert">
          {range.error}
        </p>
      ) : (
        <SearchList
          key={JSON.stringify([filter, searchCount])}
          label="results"
          source={fetchPage}
          hasOwnFilters
          emptyText="No recordings match."
          renderItem={renderItem}
        />
      )}
      {inspected && (
        <DeliveryDialog
          session={session}
          api={api}
          recording={inspected}
          onClose={() => setInspected(undefined)}
        />
      )}
    </section>
  );
}

function describeOmissions(page: RecordingPage, hasStart: boolean): string | undefined {
  if (page.unreachable_servers?.length) return PARTIAL_HISTORY_TEXT;
  if (page.lost_before) {
    return `Recordings from before ${formatTime(page.lost_before)} may have been lost together with their servers.`;
  }
  // A list without a start always ends at the retention.
  if (!page.latest_expiry || (page.recordings?.length && !hasStart)) return undefined;
  return `Recordings that may have matched have expired, the last at ${formatTime(page.latest_expiry)}.`;
}

function convertEntry({ started_at, frame_count, is_complete, ...entry }: RecordingEntry): RecordingInfo {
  return {
    ...entry,
    priority: entry.priority as Priority,
    isOrder: entry.is_order,
    talkerLabel: formatBothNames(entry.talker, entry.talker_display_name),
    startedAt: started_at,
    capturedAt: entry.captured_at,
    frameCount: frame_count,
    isComplete: is_complete,
    isAvailable: true,
  };
}

interface NameFieldProps {
  api: AdminApi;
  kind: NameKind;
  label: string;
  fallbackGroups?: string[];
  /** Empty selects all. */
  value: string;
  onChange: (name: string) => void;
}

function NameField({ api, kind, label, fallbackGroups, value, onChange }: NameFieldProps) {
  const [isOpen, setOpen] = useState(false);
  const chooseName = (name: string) => {
    onChange(name);
    setOpen(false);
  };
  return (
    <div class="field">
      {label}
      <div class="row">
        <button class="button choice" aria-label={label} onClick={() => setOpen(true)}>
          {value || "Any"}
        </button>
        {value && (
          <button class="icon-button" title={`Any ${label.toLowerCase()}`} onClick={() => onChange("")}>
            <X />
          </button>
        )}
      </div>
      {isOpen && (
        <Dialog title={label} onClose={() => setOpen(false)}>
          <NamePicker
            api={api}
            kind={kind}
            chosen={[value]}
            onToggle={chooseName}
            fallbackGroups={fallbackGroups}
            includesFormer
          />
        </Dialog>
      )}
    </div>
  );
}
