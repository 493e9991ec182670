import { readClock } from "../core/base/clock";
import { sortByName } from "../core/base/search";
import { CallButton } from "../ui/CallButton";
import { SearchList } from "../ui/SearchList";
import type { Member } from "./api_types";
import type { ConsoleContext } from "./context";
import { MemberDialog } from "./MemberDialog";

/** In the order of the list. A server of the previous release says only "connected", "offline" or "unconfirmed". */
const STATE_TEXTS: Record<string, string> = {
  listening: "listening",
  connected: "connected",
  other_group: "on another group",
  sound_off: "sound off",
  suspended: "page suspended",
  unknown: "not known",
  unconfirmed: "not confirmed",
  offline: "offline",
};
const STATE_ORDER = Object.keys(STATE_TEXTS);

/** contactAt is on the page's monotonic clock, and undefined if no server remembers a contact. */
export interface MemberPresence extends Member {
  contactAt?: number;
}

/** Orders presence by state and name. requestedAt is when it was requested, so that no age is understated. */
export function convertPresence(presence: Member[], requestedAt: number): MemberPresence[] {
  return sortByName(presence, ({ handset }) => handset)
    .sort((a, b) => STATE_ORDER.indexOf(a.state) - STATE_ORDER.indexOf(b.state))
    .map((member) => ({
      ...member,
      contactAt: member.contact_age_ms === undefined ? undefined : requestedAt - member.contact_age_ms,
    }));
}

/** Shows whether each member listens, and how old that knowledge is. A click opens its profile. */
export function MemberList(props: ConsoleContext & { label: string; members: MemberPresence[] }) {
  const { names } = props.session;
  const showMember = (handset: string) =>
    props.showDialog((onClose) => (
      <MemberDialog key={handset} {...props} handset={handset} onClose={onClose} />
    ));
  return (
    <SearchList
      label={props.label}
      class="chips"
      source={props.members}
      getText={({ handset }) => [handset, names.lookUp(handset)]}
      emptyText="No members."
      renderItem={({ handset, state, contactAt, is_sound_unknown }) => (
        <span key={handset} data-state={state}>
          <button onClick={() => showMember(handset)}>
            {names.lookUpBoth(handset)}
            <small>
              {STATE_TEXTS[state] ?? state}
              {is_sound_unknown && ", sound unknown"}
              {contactAt !== undefined && `, last contact ${formatAge(readClock() - contactAt)} ago`}
            </small>
          </button>
          <CallButton session={props.session} handset={handset} />
        </span>
      )}
    />
  );
}

function formatAge(ageMs: number): string {
  const seconds = Math.ceil(ageMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
