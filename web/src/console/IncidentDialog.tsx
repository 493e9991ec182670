import { useState } from "preact/hooks";
import { Dialog } from "../ui/Dialog";
import { Tabs } from "../ui/Tabs";
import { useReportOutcome } from "../ui/Toast";
import { formatCount } from "../view/text";
import type { ConsoleContext } from "./context";
import { ChosenNames, NamePicker, toggleName } from "./NamePicker";

const KINDS_BY_TAB = { Groups: "group", Tags: "tag", Handsets: "handset" } as const;
const TABS = ["Groups", "Tags", "Handsets"] as const;

/** Opens an incident or, if incident is given, adds members to it. */
export function IncidentDialog({
  session,
  api,
  incident,
  onClose,
}: Pick<ConsoleContext, "session" | "api"> & { incident?: string; onClose: () => void }) {
  const reportOutcome = useReportOutcome();
  const [name, setName] = useState(incident ?? "");
  const [tab, setTab] = useState<(typeof TABS)[number]>("Groups");
  const [chosen, setChosen] = useState<Record<typeof tab, string[]>>({ Groups: [], Tags: [], Handsets: [] });
  const toggleChoice = (list: typeof tab, choice: string) =>
    setChosen({ ...chosen, [list]: toggleName(chosen[list], choice) });
  const spec = { name: name.trim(), groups: chosen.Groups, tags: chosen.Tags, handsets: chosen.Handsets };
  const submitSpec = async () => {
    const result = await (incident ? api.extendIncident(spec) : api.openIncident(spec));
    if (!incident) reportOutcome(`Opened ${result.name}. Select its tile to talk in it.`);
    const exclusion =
      result.excluded?.length &&
      `${formatCount(result.excluded.length, "removed member")} can only be added by name`;
    const warnings = [result.warning, exclusion].filter(Boolean).join("; ");
    if (warnings) session.membership.showNotice(`Incident ${result.name}: ${warnings}.`);
  };
  const action = {
    label: incident ? "Add to incident" : "Open incident",
    isEnabled: spec.name !== "" && TABS.some((list) => chosen[list].length > 0),
    run: submitSpec,
  };
  return (
    <Dialog title={incident ? `Add to ${incident}` : "New incident"} action={action} onClose={onClose}>
      {!incident && (
        <label class="field">
          Incident name
          <input
            autofocus
            placeholder="Substation 12 fire"
            value={name}
            onInput={(event) => setName(event.currentTarget.value)}
          />
        </label>
      )}
      <Tabs names={[...TABS]} current={tab} onSelect={setTab} />
      <NamePicker
        api={api}
        kind={KINDS_BY_TAB[tab]}
        chosen={chosen[tab]}
        onToggle={(choice) => toggleChoice(tab, choice)}
      />
      <div class="chosen">
        {TABS.map((list) => (
          <ChosenNames key={list} names={chosen[list]} onRemove={(choice) => toggleChoice(list, choice)} />
        ))}
      </div>
    </Dialog>
  );
}
