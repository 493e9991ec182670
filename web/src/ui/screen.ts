/** Equals the query in styles/workspace.css. */
const TWO_COLUMN_QUERY = "(min-width: 700px), (min-width: 520px) and (orientation: landscape)";
const ROW_HEIGHT = 70;
/** The pixels for the header, the tabs and a usable list and, in one column, for the display and the controls. */
const RESERVED_HEIGHTS = { oneColumn: 600, twoColumns: 400 };

/** Returns how many notices or alarms fit above the tabs. It may be zero or negative. */
export function countSpareRows(): number {
  const layout = matchMedia(TWO_COLUMN_QUERY).matches ? "twoColumns" : "oneColumn";
  return Math.floor((innerHeight - RESERVED_HEIGHTS[layout]) / ROW_HEIGHT);
}
