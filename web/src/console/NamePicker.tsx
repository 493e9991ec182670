import { X } from "lucide-preact";
import { searchItems } from "../core/base/search";
import { formatBothNames } from "../core/group/display_names";
import { FALLBACK_PREFIX } from "../core/protocol/protocol";
import { SearchList, type PageFetcher } from "../ui/SearchList";
import { formatGroupName } from "../view/fallback_view";
import { formatCount } from "../view/text";
import type { AdminApi, NameKind } from "./admin_api";
import type { SearchMatch } from "./api_types";

interface NamePickerProps {
  api: AdminApi;
  kind: NameKind;
  chosen: string[];
  onToggle: (name: string) => void;
  /** Names that cannot be chosen, because they are already in use. */
  existing?: string[];
  /** Also offers closed incidents, deleted groups, and revoked or deleted handsets, which may have recordings. */
  includesFormer?: boolean;
  /** Fallback groups, which are in no directory. A search offers those that match. */
  fallbackGroups?: string[];
}

/** Searches all groups, tags or handsets of the overlay. */
export function NamePicker({
  api,
  kind,
  chosen,
  onToggle,
  existing = [],
  includesFormer,
  fallbackGroups = [],
}: NamePickerProps) {
  const fetchPage: PageFetcher<SearchMatch> = async (text, cursor) => {
    const { matches, has_more, unanswered_range_count, includes_former } = await api.searchNames(
      kind,
      text,
      cursor,
      includesFormer,
    );
    const items = matches ?? [];
    const isPartial = unanswered_range_count > 0;
    // Recordings outlast the majority of their group's range, so a name that may be missing remains selectable.
    const mayLackFormer = includesFormer && (isPartial || !includes_former);
    const name = text.trim();
    const offersTypedName =
      mayLackFormer && name && !cursor && !has_more && !items.some((match) => match.name === name);
    const fallbackMatches = searchItems(
      name && !has_more ? fallbackGroups : [],
      (group) => [group, formatGroupName(group)],
      name,
    );
    // The name of a replaced server's group has a suffix.
    const isOtherFallback =
      fallbackGroups.length > 0 && fallbackMatches.length === 0 && FALLBACK_PREFIX.test(name);
    const otherNames = new Set([...fallbackMatches, ...(offersTypedName || isOtherFallback ? [name] : [])]);
    return {
      items: [...items, ...[...otherNames].map((other) => ({ name: other, handset_count: NaN }))],
      nextCursor: has_more ? items.at(-1)?.name : undefined,
      warning: isPartial ? `Some servers did not answer, so ${kind}s may be missing here.` : undefined,
    };
  };
  const renderItem = (match: SearchMatch) => (
    <button
      key={match.name}
      class="button choice"
      aria-label={match.name}
      aria-pressed={chosen.includes(match.name)}
      disabled={existing.includes(match.name)}
      onClick={() => onToggle(match.name)}
    >
      <span>{formatBothNames(match.name, match.display_name)}</span>
      <small>{describeMatch(kind, match)}</small>
    </button>
  );
  return (
    <SearchList
      key={kind}
      label={`${kind}s`}
      isTransient
      source={fetchPage}
      emptyText={`There are no ${kind}s.`}
      renderItem={renderItem}
    />
  );
}

function describeMatch(kind: NameKind, { name, handset_count, is_former }: SearchMatch): string {
  if (kind === "group" && FALLBACK_PREFIX.test(name)) return "fallback group";
  if (Number.isNaN(handset_count)) return "as typed; may not exist";
  if (is_former) return kind === "group" ? "closed" : "former";
  return kind === "handset" ? "" : formatCount(handset_count, "handset");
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
