import { X } from "lucide-preact";
import type { ComponentChild } from "preact";
import { formatBothNames } from "../core/group/display_names";
import { SearchList, type PageFetcher } from "../ui/SearchList";
import { formatCount } from "../view/text";
import type { AdminApi, NameKind, NameMatch } from "./admin_api";

interface NameSearchProps {
  api: AdminApi;
  kind: NameKind;
  acceptsAnyName?: boolean;
  renderItem: (match: NameMatch) => ComponentChild;
}

/** Searches all groups, tags or handsets of the overlay. */
function NameSearch({ api, kind, acceptsAnyName, renderItem }: NameSearchProps) {
  const fetchPage: PageFetcher<NameMatch> = async (text, cursor) => {
    const { matches, has_more, unanswered_range_count } = await api.searchNames(kind, text, cursor);
    const name = text.trim();
    const isUnlisted =
      acceptsAnyName && name && !cursor && !has_more && !matches.some((match) => match.name === name);
    return {
      items: isUnlisted ? [...matches, { name, handset_count: 0 }] : matches,
      nextCursor: has_more ? matches.at(-1)?.name : undefined,
      warning:
        unanswered_range_count > 0
          ? `Some servers did not answer, so ${kind}s may be missing here.`
          : undefined,
    };
  };
  return (
    <SearchList
      key={kind}
      label={`${kind}s`}
      source={fetchPage}
      emptyText={`There are no ${kind}s.`}
      renderItem={renderItem}
    />
  );
}

interface NamePickerProps {
  api: AdminApi;
  kind: NameKind;
  chosen: string[];
  onToggle: (name: string) => void;
  /** Names that cannot be chosen, because they are already in use. */
  existing?: string[];
  /** Also offers the typed name, since a closed incident or a deleted handset still has recordings. */
  acceptsAnyName?: boolean;
}

export function NamePicker({ api, kind, chosen, onToggle, existing = [], acceptsAnyName }: NamePickerProps) {
  const renderItem = ({ name, display_name, handset_count }: NameMatch) => (
    <button
      key={name}
      class="button choice"
      aria-label={name}
      aria-pressed={chosen.includes(name)}
      disabled={existing.includes(name)}
      onClick={() => onToggle(name)}
    >
      <span>{formatBothNames(name, display_name)}</span>
      {kind !== "handset" && <small>{formatCount(handset_count, "handset")}</small>}
    </button>
  );
  return <NameSearch api={api} kind={kind} acceptsAnyName={acceptsAnyName} renderItem={renderItem} />;
}

/** Shows what is chosen, whatever the search shows. */
export function ChosenNames({ names, onRemove }: { names: string[]; onRemove: (name: string) => void }) {
  return (
    <>
      {names.map((name) => (
        <button key={name} class="button" aria-label={`Remove ${name}`} onClick={() => onRemove(name)}>
          {name} <X />
        </button>
      ))}
    </>
  );
}

export function toggleName(names: string[], name: string): string[] {
  return names.includes(name) ? names.filter((other) => other !== name) : [...names, name];
}
