import { Headset, Lock } from "lucide-preact";
import { useEffect, useState } from "preact/hooks";
import { Dialog } from "../ui/Dialog";
import { SearchList } from "../ui/SearchList";
import { describeError } from "../view/text";
import type { Profile } from "./api_types";
import type { ConsoleContext } from "./context";
import { toggleName } from "./NamePicker";

/** Edits what one handset hears and talks on. */
export function MemberDialog(props: ConsoleContext & { handset: string; onClose: () => void }) {
  const { session, api, handset, onClose } = props;
  const [answer, setAnswer] = useState<{ groups?: string[]; stored?: Profile; error?: string }>({});
  const [profile, setProfile] = useState<Profile>({});
  useEffect(() => {
    api.fetchHandset(handset).then(
      ({ groups, profile: stored = {} }) => {
        // A group that the handset has left stays in its profile until someone removes it.
        const named = [
          stored.home_group ?? [],
          stored.emergency_group ?? [],
          stored.scan_groups ?? [],
        ].flat();
        const standing = groups?.filter((group) => !session.membership.isIncident(group)) ?? [];
        setAnswer({ groups: [...new Set([...standing, ...named])], stored });
        setProfile(stored);
      },
      (error: unknown) => setAnswer({ error: describeError(error) }),
    );
  }, []);
  const ownName = session.account.name;
  const isLocked = profile.home_group !== undefined && (profile.is_selection_locked ?? false);
  const action = {
    label: "Save profile",
    isEnabled: answer.groups !== undefined,
    run: () => api.updateProfile(handset, answer.stored ?? {}, { ...profile, is_selection_locked: isLocked }),
  };
  return (
    <Dialog title={session.names.lookUpBoth(handset)} action={action} onClose={onClose}>
      <p class={answer.error ? "error" : "muted"}>
        {answer.error ?? "The handset selects its home group, and always hears that and its scan groups."}
      </p>
      {answer.groups && (
        <>
          <SearchList
            label="groups of the member"
            isTransient
            source={answer.groups}
            getText={String}
            emptyText="It is not a member of any standing group."
            renderItem={(group) => (
              <ProfileRow key={group} group={group} profile={profile} onChange={setProfile} />
            )}
          />
          <button
            class="button"
            aria-pressed={isLocked}
            disabled={profile.home_group === undefined}
            title="The user can then select only the home group, the emergency group and incidents."
            onClick={() => setProfile({ ...profile, is_selection_locked: !isLocked })}
          >
            <Lock /> Lock the selection
          </button>
          {handset !== ownName && (
            <button
              class="button"
              aria-pressed={profile.dispatcher === ownName}
              title={`Its Call button reaches ${profile.dispatcher ?? "nobody"}.`}
              onClick={() =>
                setProfile({ ...profile, dispatcher: profile.dispatcher === ownName ? undefined : ownName })
              }
            >
              <Headset /> I am its dispatcher
            </button>
          )}
        </>
      )}
    </Dialog>
  );
}

function ProfileRow(props: { group: string; profile: Profile; onChange: (profile: Profile) => void }) {
  const { group, profile, onChange } = props;
  const scanGroups = profile.scan_groups ?? [];
  const scanRank = scanGroups.indexOf(group) + 1;
  const renderChoice = (label: string, field: "home_group" | "emergency_group") => (
    <button
      class="button"
      aria-label={`${label} group ${group}`}
      aria-pressed={profile[field] === group}
      onClick={() => onChange({ ...profile, [field]: profile[field] === group ? undefined : group })}
    >
      {label}
    </button>
  );
  return (
    <div class="row card profile-row">
      <strong class="row-text">{group}</strong>
      {renderChoice("Home", "home_group")}
      <button
        class="button"
        aria-label={`Scan group ${group}`}
        aria-pressed={scanRank > 0}
        onClick={() => onChange({ ...profile, scan_groups: toggleName(scanGroups, group) })}
      >
        Scan {scanRank > 0 && scanRank}
      </button>
      {renderChoice("Emergency", "emergency_group")}
    </div>
  );
}
