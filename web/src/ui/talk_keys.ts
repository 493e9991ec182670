import { useEffect } from "preact/hooks";
import { identifyKey, loadTalkKey } from "../core/floor/talk_key";
import type { Session } from "../core/session";

/** Makes the space bar and the bound key talk buttons, and releases the floor whenever the page could miss a release. */
export function useTalkKeys(session: Session): void {
  useEffect(() => {
    const listeners = new AbortController();
    const options = { signal: listeners.signal };
    const releaseAll = () => session.transmitter.releaseButton();
    const handleKeyDown = (event: KeyboardEvent) => {
      if (!isTalkKey(event)) return;
      event.preventDefault();
      if (!event.repeat) session.pressTalk(identifyKey(event));
    };
    addEventListener("keydown", handleKeyDown, options);
    addEventListener(
      "keyup",
      (event) => session.transmitter.releaseButton(identifyKey(event), event.timeStamp),
      options,
    );
    addEventListener("mousedown", preventButtonFocus, options);
    watchFocusLoss(releaseAll, listeners.signal);
    addEventListener("pagehide", () => session.transmitter.handleUnload(), options);
    return () => listeners.abort();
  }, [session]);
}

/** Calls onLoss whenever the page could miss the release of a control, until signal aborts. */
export function watchFocusLoss(onLoss: () => void, signal: AbortSignal): void {
  addEventListener("blur", onLoss, { signal });
  document.addEventListener("visibilitychange", onLoss, { signal });
}

/** A key that types a character belongs to the focused text field, and the space bar to any focused control. */
function isTalkKey(event: KeyboardEvent): boolean {
  const isInside = (selector: string) =>
    event.target instanceof Element && event.target.closest(selector) !== null;
  if (event.code === "Space") return !isInside("input, select, dialog, a, button:not(.talk-button)");
  return identifyKey(event) === loadTalkKey() && !(event.key.length === 1 && isInside("input"));
}

/** Only the keyboard focuses a button, so after a click the space bar still talks. */
function preventButtonFocus(event: MouseEvent): void {
  if (!(event.target instanceof Element) || !event.target.closest("button")) return;
  event.preventDefault();
  const focused = document.activeElement;
  if (focused instanceof HTMLElement && !focused.closest("dialog, .sign-in")) focused.blur();
}
