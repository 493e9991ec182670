import { useLayoutEffect, useState } from "preact/hooks";

const SETTLE_TIME_MS = 700;

/**
 * Returns whether position has been unchanged for SETTLE_TIME_MS. A click on a control that has appeared or
 * moved more recently was meant for another control.
 */
export function useSettled(position = ""): boolean {
  const [settledPosition, setSettledPosition] = useState<string>();
  useLayoutEffect(() => {
    const timer = setTimeout(() => setSettledPosition(position), SETTLE_TIME_MS);
    return () => clearTimeout(timer);
  }, [position]);
  return settledPosition === position;
}
