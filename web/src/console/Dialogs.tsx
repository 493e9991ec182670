import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { describeError } from "../ui/text";
import type { AdminApi } from "./admin_api";
import type { ConsoleContext } from "./context";
import { usePolling } from "./polling";

const MAX_CHOICES = 60;
const GROUP_LIST_POLL_INTERVAL_MS = 30_000;

type DialogProps = ConsoleContext & { onClose: () => void };

export function IncidentDialog({ session, api, onClose }: DialogProps) {
  const [name, setName] = useState("");
  const [groups, setGroups] = useState<string[]>([]);
  const [tags, setTags] = useState("");
  const allGroups = useGroupNames(api) ?? session.groups ?? [];
  const openIncident = () =>
    api.openIncident({
      name: name.trim(),
      groups,
      tags: tags
        .split(",")
        .map((tag) => tag.trim())
        .filter(Boolean),
      handsets: [session.account.name],
    });
  return (
    <FormDialog
      title="New incident"
      submitLabel="Open incident"
      isComplete={name.trim() !== "" && (groups.length > 0 || tags.trim() !== "")}
      onSubmit={openIncident}
      onClose={onClose}
    >
      <p class="muted">
        The handsets that you choose switch to the incident at once, and back when it closes.
      </p>
      <TextField label="Incident name" placeholder="Substation 12 fire" value={name} onInput={setName} />
      <GroupPicker label="Members of these groups" choices={allGroups} chosen={groups} onChange={setGroups} />
      <TextField
        label="Handsets with these tags"
        placeholder="Separate tags with commas"
        value={tags}
        onInput={setTags}
      />
    </FormDialog>
  );
}

export function AddGroupsDialog({ session, api, onClose }: DialogProps) {
  const [groups, setGroups] = useState<string[]>([]);
  const choices = useGroupNames(api)?.filter((group) => !session.groups?.includes(group)) ?? [];
  const addGroups = () => Promise.all(groups.map((group) => api.addMember(group, session.account.name)));
  return (
    <FormDialog
      title="Add groups"
      submitLabel="Add"
      isComplete={groups.length > 0}
      onSubmit={addGroups}
      onClose={onClose}
    >
      <p class="muted">Only members can listen, so this makes {session.account.name} a member.</p>
      <GroupPicker label="Groups" choices={choices} chosen={groups} onChange={setGroups} />
    </FormDialog>
  );
}

function useGroupNames(api: AdminApi): string[] | undefined {
  return usePolling(api.listGroups, GROUP_LIST_POLL_INTERVAL_MS)?.map((group) => group.name);
}

interface FormDialogProps {
  title: string;
  submitLabel: string;
  isComplete: boolean;
  onSubmit: () => Promise<unknown>;
  onClose: () => void;
  children: ComponentChildren;
}

function FormDialog({ title, submitLabel, isComplete, onSubmit, onClose, children }: FormDialogProps) {
  const dialog = useRef<HTMLDialogElement>(null);
  const [error, setError] = useState("");
  const [isPending, setPending] = useState(false);
  useEffect(() => dialog.current?.showModal(), []);
  const submitForm = (event: Event) => {
    event.preventDefault();
    setPending(true);
    void onSubmit()
      .then(onClose, (failure: unknown) => setError(describeError(failure)))
      .finally(() => setPending(false));
  };
  return (
    <dialog ref={dialog} aria-label={title} onClose={onClose}>
      <form onSubmit={submitForm}>
        <h1>{title}</h1>
        {children}
        {error && (
          <p class="error" role="alert">
            {error}
          </p>
        )}
        <footer>
          <button type="button" class="button" onClick={onClose}>
            Cancel
          </button>
          <button class="button primary" disabled={isPending || !isComplete}>
            {submitLabel}
          </button>
        </footer>
      </form>
    </dialog>
  );
}

function TextField(props: {
  label: string;
  placeholder: string;
  value: string;
  onInput: (value: string) => void;
}) {
  return (
    <label class="field">
      {props.label}
      <input
        placeholder={props.placeholder}
        value={props.value}
        onInput={(event) => props.onInput(event.currentTarget.value)}
      />
    </label>
  );
}

interface GroupPickerProps {
  label: string;
  choices: string[];
  chosen: string[];
  onChange: (chosen: string[]) => void;
}

function GroupPicker({ label, choices, chosen, onChange }: GroupPickerProps) {
  const [filter, setFilter] = useState("");
  const matches = choices.filter((group) => group.toLowerCase().includes(filter.toLowerCase()));
  const visibleGroups = [...new Set([...matches.slice(0, MAX_CHOICES), ...chosen])];
  const toggleGroup = (group: string) =>
    onChange(chosen.includes(group) ? chosen.filter((name) => name !== group) : [...chosen, group]);
  return (
    <>
      <TextField label={label} placeholder="Search" value={filter} onInput={setFilter} />
      <div class="choices">
        {visibleGroups.map((group) => (
          <button
            key={group}
            type="button"
            class="button small"
            aria-pressed={chosen.includes(group)}
            onClick={() => toggleGroup(group)}
          >
            {group}
          </button>
        ))}
        {visibleGroups.length === 0 && <p class="muted">No groups to choose from.</p>}
      </div>
    </>
  );
}
