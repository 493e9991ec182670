import { Mic, MicOff, RotateCcw, Siren, Square } from "lucide-preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { readUptime } from "../core/base/clock";
import { loadTalkKey } from "../core/floor/talk_key";
import { isCallGroup } from "../core/group/call_groups";
import { replayLatestRecording } from "../core/replay";
import type { Session } from "../core/session";
import { describeGroupName } from "../view/call_view";
import { getDisplayedGroup, getTalkGroup, viewGroup } from "../view/group_view";
import { getRejection } from "../view/page_view";
import { useReportOutcome } from "./Toast";
import { watchFocusLoss } from "./talk_keys";

/** A shorter touch of the Emergency button, or one that slides further, is taken for an accident. */
const EMERGENCY_HOLD_MS = 600;
const MAX_SLIDE_PIXELS = 40;
const HINT_DURATION_MS = 2500;

export function TalkControls({ session }: { session: Session }) {
  const { isDispatcher } = session.membership;
  return (
    <div class="controls">
      <TalkButton session={session} />
      <ReplayButton
        session={session}
        group={(isDispatcher ? undefined : session.reception.lastHeard?.group) ?? getTalkGroup(session)}
      />
      {isDispatcher && <OrderButton session={session} />}
      <EmergencyButton session={session} />
    </div>
  );
}

/**
 * Returns the handlers of a button that a pointer or a key holds. Each of them is a control of its own.
 * eventTime is the readUptime() of the input, which a stalled page handles much later.
 */
function useHoldHandlers(
  name: string,
  keys: string[],
  onPress: (control: string, eventTime: number) => void,
  onRelease: (control: string, eventTime: number) => void,
) {
  const [heldControls] = useState(() => new Set<string>());
  const pressControl = (control: string, eventTime: number) => {
    heldControls.add(control);
    onPress(control, eventTime);
  };
  const releaseControl = (control: string, eventTime: number) => {
    heldControls.delete(control);
    onRelease(control, eventTime);
  };
  // A button that is removed, as by a change of role, gets no release event.
  useLayoutEffect(() => () => heldControls.forEach((control) => releaseControl(control, readUptime())), []);
  const releasePointer = (event: PointerEvent) =>
    releaseControl(`${name} pointer ${event.pointerId}`, event.timeStamp);
  const releaseKey = (event: Event) => releaseControl(`${name} key`, event.timeStamp);
  return {
    onPointerDown: (event: PointerEvent & { currentTarget: HTMLElement }) => {
      if (event.button !== 0) return;
      event.currentTarget.setPointerCapture(event.pointerId);
      pressControl(`${name} pointer ${event.pointerId}`, event.timeStamp);
    },
    onPointerUp: releasePointer,
    onPointerCancel: releasePointer,
    onContextMenu: (event: Event) => event.preventDefault(),
    onKeyDown: (event: KeyboardEvent) => {
      if (keys.includes(event.key) && !event.repeat) pressControl(`${name} key`, event.timeStamp);
    },
    onKeyUp: (event: KeyboardEvent) => {
      if (keys.includes(event.key)) releaseKey(event);
    },
    onBlur: releaseKey,
  };
}

function TalkButton({ session }: { session: Session }) {
  const group = getTalkGroup(session);
  const view = group === undefined ? undefined : viewGroup(session, group);
  const { press } = session.transmitter;
  const isReceiveOnly = group === undefined || session.membership.isReceiveOnly(group);
  const isRefused = getRejection(session) !== undefined;
  const icon = isReceiveOnly || isRefused ? <MicOff /> : <Mic />;
  const restriction = group === undefined ? "No group" : "Listen only";
  const isPrivate = isCallGroup(group ?? "");
  const groupPurpose =
    session.heardOrders.findAwaitedReadBack()?.group === group ? "Hold to read back" : "Hold to talk";
  const { attempt } = session.privateCalls;
  const attemptLabel = attempt && (attempt.failure ? "No call" : "Calling…");
  const purpose = isPrivate ? "Hold to talk privately" : groupPurpose;
  const memberLabel = isReceiveOnly ? restriction : purpose;
  const idleLabel = isRefused ? "No access" : memberLabel;
  return (
    <button
      class="talk-button"
      aria-label="Hold to talk"
      aria-pressed={view?.prompt !== undefined}
      data-state={view?.prompt ? view.state : "idle"}
      data-private={isPrivate || undefined}
      {...useHoldHandlers(
        "talk",
        ["Enter"],
        (control) => session.pressTalk(control),
        (control, eventTime) => session.transmitter.releaseButton(control, eventTime),
      )}
    >
      {press?.phase === "queued" && view?.state === "waiting" ? (
        <span class="queue-position">{press.position}</span>
      ) : (
        icon
      )}
      <strong>
        {view?.prompt ?? (session.transmitter.waitingPress ? "Keep holding" : (attemptLabel ?? idleLabel))}
      </strong>
      {group !== undefined && !attempt && group !== getDisplayedGroup(session) ? (
        <span class="truncate">in {describeGroupName(session, group)}</span>
      ) : (
        <kbd>{loadTalkKey() ?? "Space"}</kbd>
      )}
    </button>
  );
}

function OrderButton({ session }: { session: Session }) {
  const { press } = session.transmitter;
  return (
    <button
      class="button order-button"
      title="Hold to give an order. It outranks other speech, and you see who heard it."
      aria-pressed={press?.isOpen && press.requestsOrder ? true : undefined}
      {...useHoldHandlers(
        "order",
        ["Enter", " "],
        (control) => session.pressOrder(control),
        (control, eventTime) => session.transmitter.releaseButton(control, eventTime),
      )}
    >
      Order
    </button>
  );
}

function EmergencyButton({ session }: { session: Session }) {
  const [phase, setPhase] = useState<"idle" | "arming" | "hint">("idle");
  const hold = useRef<{ control: string; startedAt: number; timer: number; hasLostFocus?: boolean }>(
    undefined,
  );
  const raiseAlarm = (heldControl: string | undefined) => {
    hold.current = undefined;
    setPhase("idle");
    session.pressEmergency(heldControl);
  };
  const stopArming = (eventTime: number) => {
    if (!hold.current) return;
    clearTimeout(hold.current.timer);
    // After a stall, a browser delivers input before the timers that are overdue.
    if (eventTime - hold.current.startedAt >= EMERGENCY_HOLD_MS) {
      raiseAlarm(undefined);
      return;
    }
    hold.current = undefined;
    setPhase("hint");
  };
  const startHold = (control: string, startedAt: number) => {
    if (hold.current) return;
    const timer = window.setTimeout(
      () => raiseAlarm(hold.current?.hasLostFocus ? undefined : control),
      EMERGENCY_HOLD_MS,
    );
    hold.current = { control, startedAt, timer };
    setPhase("arming");
  };
  const endHold = (control: string, eventTime: number) => {
    if (hold.current?.control === control) stopArming(eventTime);
    session.transmitter.releaseButton(control, eventTime);
  };
  useEffect(() => {
    if (phase !== "hint") return;
    const timer = setTimeout(() => setPhase("idle"), HINT_DURATION_MS);
    return () => clearTimeout(timer);
  }, [phase]);
  useEffect(() => {
    const listeners = new AbortController();
    watchFocusLoss(() => {
      if (hold.current) hold.current.hasLostFocus = true;
    }, listeners.signal);
    return () => listeners.abort();
  }, []);
  const handlers = useHoldHandlers("emergency", ["Enter", " "], startHold, endHold);
  const origin = useRef({ x: 0, y: 0 });
  return (
    <button
      class="button danger emergency-button"
      aria-label="Emergency"
      title="Hold to alert every dispatcher and take the floor"
      data-phase={phase}
      style={{ "--hold-duration": `${EMERGENCY_HOLD_MS}ms` }}
      {...handlers}
      onPointerDown={(event) => {
        origin.current = { x: event.clientX, y: event.clientY };
        handlers.onPointerDown(event);
      }}
      onPointerMove={({ clientX, clientY, pointerId, timeStamp }) => {
        const hasSlid = Math.hypot(clientX - origin.current.x, clientY - origin.current.y) > MAX_SLIDE_PIXELS;
        if (hasSlid && hold.current?.control.endsWith(`pointer ${pointerId}`)) stopArming(timeStamp);
      }}
    >
      <Siren /> {{ idle: "Emergency", arming: "Keep holding", hint: "Hold for alarm" }[phase]}
    </button>
  );
}

/** Replays the latest recording of group, or stops any replay. */
function ReplayButton({ session, group }: { session: Session; group: string | undefined }) {
  const reportOutcome = useReportOutcome();
  const { replay } = session.speaker;
  const toggleReplay = () => {
    if (replay.current) replay.stop();
    else if (group) reportOutcome(replayLatestRecording(session, group));
  };
  const label = replay.current ? "Stop" : "Replay";
  const namedGroup = replay.current?.recording.group ?? group;
  return (
    <button
      class="button replay-button"
      aria-label={label}
      aria-description={namedGroup}
      disabled={namedGroup === undefined}
      onClick={toggleReplay}
    >
      {replay.current ? <Square /> : <RotateCcw />}
      <span>
        {label}
        <small class="truncate">{namedGroup && describeGroupName(session, namedGroup)}</small>
      </span>
    </button>
  );
}
