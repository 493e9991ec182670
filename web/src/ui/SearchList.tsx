import type { ComponentChild } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { searchItems, sortByName } from "../core/base/search";
import { describeError } from "../view/text";
import { useStoredFields } from "./stored_fields";

/** A local list grows by this many rows as it is scrolled. */
const PAGE_SIZE = 120;
/** A shorter local list needs no search box. */
const MIN_SEARCHED_LENGTH = 9;
const TYPING_DELAY_MS = 120;

export interface Page<Item> {
  items: Item[];
  /** Undefined on the last page. */
  nextCursor?: string;
  /** Why items may be missing. */
  warning?: string;
}

/** Returns the matches of text from cursor onward. The first page has the empty cursor. */
export type PageFetcher<Item> = (text: string, cursor: string) => Promise<Page<Item>>;

interface Refresh<Item> {
  /** Each change fetches the first page again. */
  revision: unknown;
  getKey: (item: Item) => string;
}

interface SearchListProps<Item> {
  /** A plural noun. */
  label: string;
  /** All items, or a function that fetches them. Give the list a new key to make it use another function. */
  source: Item[] | PageFetcher<Item>;
  /** Returns the names in which the page searches. Without it, the search is left to source. */
  getText?: (item: Item) => string | string[];
  /** Without it, items that match equally well keep the order of source. */
  getSortName?: (item: Item) => string;
  /** The search outlasts the list, as when the user changes tabs, unless this is set. */
  isTransient?: boolean;
  /** Must return an element with a key. */
  renderItem: (item: Item, index: number) => ComponentChild;
  /** Hides the search box, because the caller's own fields select the items. */
  hasOwnFilters?: boolean;
  emptyText: string;
  /** Replaces "No match.", where that would claim too much. */
  noMatchText?: string;
  /** Keeps a fetched list current, if new items appear at its start. */
  refresh?: Refresh<Item>;
  class?: string;
}

/** The one list component: searchable, complete at any length, and explicit about what it could not load. */
export function SearchList<Item>(props: SearchListProps<Item>) {
  const { label, source, getText, getSortName } = props;
  const [{ text }, setFields] = useStoredFields(props.isTransient ? undefined : `search ${label}`, {
    text: "",
  });
  const [limit, setLimit] = useState(PAGE_SIZE);
  const remote = useRemotePages(
    Array.isArray(source) ? undefined : source,
    getText ? "" : text,
    props.refresh,
  );
  const unsorted = Array.isArray(source) ? source : remote.items;
  const items = useMemo(() => (getSortName ? sortByName(unsorted, getSortName) : unsorted), [unsorted]);
  const matches = useMemo(() => (getText ? searchItems(items, getText, text) : items), [items, text]);
  const hasHiddenRows = matches.length > limit;
  const isFinal = !remote.isLoading && !remote.error && remote.nextCursor === undefined;
  const canShowMore =
    hasHiddenRows || (remote.nextCursor !== undefined && !remote.isLoading && !remote.error);
  const isSearchUseful = !getText || items.length >= MIN_SEARCHED_LENGTH || text !== "";
  const showMore = () => (hasHiddenRows ? setLimit(limit + PAGE_SIZE) : remote.fetchNextPage());
  return (
    <div class="search-list">
      {isSearchUseful && !props.hasOwnFilters && (
        <input
          type="search"
          aria-label={`Search ${label}`}
          placeholder={`Search ${label}`}
          value={text}
          onInput={(event) => {
            setFields({ text: event.currentTarget.value });
            setLimit(PAGE_SIZE);
          }}
          onKeyDown={(event) => {
            if (event.key === "Enter") event.preventDefault(); // It would submit the surrounding form.
          }}
        />
      )}
      {remote.warning && <p class="warning">{remote.warning}</p>}
      <div class="search-results" aria-busy={remote.isLoading}>
        <div class={props.class ?? "rows"}>{matches.slice(0, limit).map(props.renderItem)}</div>
        {isFinal && matches.length === 0 && !remote.warning && (
          <p class="muted">{text ? (props.noMatchText ?? "No match.") : props.emptyText}</p>
        )}
        {remote.isLoading && matches.length === 0 && <p class="muted">Loading…</p>}
        {remote.error && (
          <p class="error" role="alert">
            {remote.error}{" "}
            <button type="button" class="button" onClick={remote.fetchNextPage}>
              Try again
            </button>
          </p>
        )}
        {canShowMore && <MoreButton key={`${limit} ${remote.nextCursor ?? ""}`} onClick={showMore} />}
      </div>
    </div>
  );
}

interface RemoteState<Item> extends Page<Item> {
  isLoading: boolean;
  error?: string;
}

function useRemotePages<Item>(
  fetchPage: PageFetcher<Item> | undefined,
  text: string,
  refresh?: Refresh<Item>,
) {
  const [state, setState] = useState<RemoteState<Item>>({ items: [], isLoading: fetchPage !== undefined });
  const latestRequest = useRef(0);
  const appendPage = async (previous: Page<Item>) => {
    if (!fetchPage) return;
    const request = ++latestRequest.current;
    setState((current) => ({ ...current, isLoading: true, error: undefined }));
    const next = await fetchPage(text, previous.nextCursor ?? "").then(
      (page) => ({
        ...page,
        items: [...previous.items, ...page.items],
        warning: page.warning ?? previous.warning,
      }),
      (error: unknown) => ({ ...previous, error: describeError(error) }),
    );
    if (request === latestRequest.current) setState({ error: undefined, ...next, isLoading: false });
  };
  useEffect(() => {
    const timer = setTimeout(() => void appendPage({ items: [] }), text ? TYPING_DELAY_MS : 0);
    return () => clearTimeout(timer);
  }, [text]);
  const fetchedRevision = useRef(refresh?.revision);
  useEffect(() => {
    if (!refresh || state.isLoading || refresh.revision === fetchedRevision.current) return;
    fetchedRevision.current = refresh.revision;
    const request = ++latestRequest.current;
    const updateState = (update: (current: RemoteState<Item>) => RemoteState<Item>) => {
      if (request === latestRequest.current) setState(update);
    };
    fetchPage?.(text, "").then(
      (page) =>
        updateState((current) => ({ ...mergeFirstPage(page, current, refresh.getKey), isLoading: false })),
      () => updateState((current) => ({ ...current, warning: "This list may be out of date." })),
    );
  }, [refresh?.revision, state.isLoading]);
  return { ...state, fetchNextPage: () => void appendPage(state) };
}

/** Returns first and, if known continues where that ends, the rest of known. */
function mergeFirstPage<Item>(
  first: Page<Item>,
  known: Page<Item>,
  getKey: (item: Item) => string,
): Page<Item> {
  const lastKey = first.items.map(getKey).at(-1);
  const index = known.items.findIndex((item) => getKey(item) === lastKey);
  if (first.nextCursor === undefined || index < 0) return first;
  return { ...first, items: [...first.items, ...known.items.slice(index + 1)], nextCursor: known.nextCursor };
}

/** Also acts when it is scrolled into view. */
function MoreButton({ onClick }: { onClick: () => void }) {
  const button = useRef<HTMLButtonElement>(null);
  useEffect(() => {
    const observer = new IntersectionObserver((entries) => {
      // On a busy page, the initial entry and that of the scrolling arrive together.
      if (entries.at(-1)?.isIntersecting) button.current?.click();
    });
    if (button.current) observer.observe(button.current);
    return () => observer.disconnect();
  }, []);
  return (
    <button ref={button} type="button" class="button" onClick={onClick}>
      Show more
    </button>
  );
}
