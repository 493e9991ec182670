import { Mic, MicOff, Siren } from "lucide-preact";
import { useEffect } from "preact/hooks";
import { Priority } from "../core/protocol";
import type { Session } from "../core/session";
import { describeFloor } from "./floor_view";

/** Makes the space bar the talk button, and releases the floor whenever the page could miss the key release. */
export function useTalkKeys(session: Session): void {
  useEffect(() => {
    const listeners = new AbortController();
    const options = { signal: listeners.signal };
    const releaseButton = () => void session.transmitter.releaseButton();
    const handleKey = (event: KeyboardEvent) => {
      if (event.code !== "Space") return;
      if (event.type === "keyup") releaseButton();
      if (event.target instanceof Element && event.target.closest("input, select, dialog")) return;
      event.preventDefault();
      if (event.type === "keydown" && !event.repeat) session.pressButton(getTalkPriority(session));
    };
    addEventListener("keydown", handleKey, options);
    addEventListener("keyup", handleKey, options);
    addEventListener("blur", releaseButton, options);
    document.addEventListener("visibilitychange", releaseButton, options);
    addEventListener("pagehide", () => session.transmitter.press?.end(), options);
    return () => listeners.abort();
  }, [session]);
}

/** A dispatcher queues ahead of crews. */
function getTalkPriority(session: Session): Priority {
  return session.isDispatcher ? Priority.high : Priority.normal;
}

/** Returns the handlers of a button that requests the floor while a pointer or the Enter key holds it. */
function createHoldHandlers(session: Session, priority: Priority) {
  const releaseButton = () => void session.transmitter.releaseButton();
  return {
    onPointerDown: (event: PointerEvent & { currentTarget: HTMLElement }) => {
      if (event.button !== 0) return;
      event.currentTarget.setPointerCapture(event.pointerId);
      session.pressButton(priority);
    },
    onPointerUp: releaseButton,
    onPointerCancel: releaseButton,
    // A pointer must not move the focus, because the blur of the other button would release this press.
    onMouseDown: (event: Event) => event.preventDefault(),
    onContextMenu: (event: Event) => event.preventDefault(),
    onKeyDown: (event: KeyboardEvent) => {
      if (event.key === "Enter" && !event.repeat) session.pressButton(priority);
    },
    onKeyUp: (event: KeyboardEvent) => {
      if (event.key === "Enter") releaseButton();
    },
    onBlur: releaseButton,
  };
}

export function TalkButton({ session, group }: { session: Session; group: string }) {
  const press = session.transmitter.press?.isOpen ? session.transmitter.press : undefined;
  const isReceiveOnly = session.receiveOnlyGroups.includes(group);
  const idleLabel = isReceiveOnly ? "Listen only" : "Hold to talk";
  const pressedLabel = press?.phase === "holding" ? "Talk now" : "Keep holding";
  const icon = isReceiveOnly ? <MicOff /> : <Mic />;
  return (
    <button
      class="talk-button"
      aria-label="Hold to talk"
      aria-pressed={press !== undefined}
      data-state={press ? describeFloor(session, group).state : "idle"}
      {...createHoldHandlers(session, getTalkPriority(session))}
    >
      {press?.phase === "queued" ? <span class="queue-position">{press.position}</span> : icon}
      <strong>{press ? pressedLabel : idleLabel}</strong>
      <kbd>Space</kbd>
    </button>
  );
}

export function EmergencyButton({ session }: { session: Session }) {
  return (
    <button
      class="button danger hold"
      title="Hold to take the floor from any talker and alert the dispatchers"
      {...createHoldHandlers(session, Priority.emergency)}
    >
      <Siren /> Emergency
    </button>
  );
}
