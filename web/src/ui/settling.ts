import type { RefObject } from "preact";
import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";

/** Exceeds the interval of a double click, whose second click must not activate a control that has just moved. */
const SETTLE_TIME_MS = 700;
/** Less than the gap between two controls. */
const MAX_SHIFT_PX = 4;

interface Geometry {
  /** The top right corner in the viewport, which a change of the label does not move. */
  x: number;
  y: number;
  /** The sums over all ancestors. */
  scrollOffset: number;
  scrollRange: number;
}

/**
 * Returns whether target, which names what a control acts on, and the position of control on the screen have been
 * unchanged for SETTLE_TIME_MS. An earlier click was meant for another control or target.
 */
export function useSettled(target = "", control?: RefObject<Element | null>): boolean {
  const [moveCount, setMoveCount] = useState(0);
  const geometry = useRef<Geometry | undefined>(undefined);
  useLayoutEffect(() => {
    const previous = geometry.current;
    geometry.current = control?.current ? measureGeometry(control.current) : undefined;
    if (previous && geometry.current && hasMoved(previous, geometry.current)) setMoveCount(moveCount + 1);
  });
  const revision = useMemo(() => Symbol(), [target, moveCount]);
  const [settledRevision, setSettledRevision] = useState<symbol>();
  useLayoutEffect(() => {
    const timer = setTimeout(() => setSettledRevision(revision), SETTLE_TIME_MS);
    return () => clearTimeout(timer);
  }, [revision]);
  return settledRevision === revision;
}

function measureGeometry(element: Element): Geometry {
  const { right, top } = element.getBoundingClientRect();
  const geometry = { x: right, y: top, scrollOffset: 0, scrollRange: 0 };
  for (let ancestor = element.parentElement; ancestor; ancestor = ancestor.parentElement) {
    geometry.scrollOffset += ancestor.scrollTop;
    geometry.scrollRange += ancestor.scrollHeight - ancestor.clientHeight;
  }
  return geometry;
}

/** The user's own scrolling is no move. A list that shrinks may scroll by itself, which is one. */
function hasMoved(previous: Geometry, current: Geometry): boolean {
  const scrollDistance =
    current.scrollRange === previous.scrollRange ? current.scrollOffset - previous.scrollOffset : 0;
  return Math.hypot(current.x - previous.x, current.y - previous.y + scrollDistance) > MAX_SHIFT_PX;
}
