// Every place that shows the state of a group takes it from describeGroup, which says only what is known.
import { Priority, type Floor } from "../core/protocol/protocol";
import type { Session } from "../core/session";
import { getRejection } from "./page_view";
import { describeReason } from "./text";

/** What the page knows about one group. */
export interface GroupFacts {
  isOnline: boolean;
  /** Whether the servers refuse this handset altogether. */
  isRefused?: boolean;
  isMonitored: boolean;
  isJoined: boolean;
  refusalReason?: string;
  /** As the controller reported it. Undefined if it has not. */
  floor?: Pick<Floor, "isAvailable"> & { holder?: string };
  /** The burst that is arriving. */
  burst?: { talker: string; isEmergency: boolean; isAudible: boolean };
  /** This page's own open press. */
  press?: {
    phase: "requesting" | "queued" | "opening" | "live" | "delayed" | "message";
    position: number;
    isEmergency: boolean;
  };
}

export interface GroupView {
  /** Selects the color. */
  state:
    | "idle"
    | "unknown"
    | "unavailable"
    | "held"
    | "receiving"
    | "emergency"
    | "waiting"
    | "talking"
    | "delayed";
  text: string;
  detail?: string;
  /** The label of the talk button during a press. */
  prompt?: string;
}

export function viewGroup(session: Session, group: string): GroupView {
  return describeGroup(collectFacts(session, group));
}

export function describeGroup(facts: GroupFacts): GroupView {
  const { floor, burst, press } = facts;
  if (press?.phase === "queued" && (!facts.isOnline || floor?.isAvailable === false)) {
    // The request survives the outage, but its position is unknown and nobody can grant it.
    const detail = "Your request waits until the servers answer";
    return {
      state: "unavailable",
      text: facts.isOnline ? "No majority" : "Not connected",
      detail,
      prompt: "Waiting",
    };
  }
  if (facts.isRefused) return { state: "unavailable", text: "No access" };
  if (press) return describePress(press, burst?.talker);
  if (!facts.isOnline) return { state: "unknown", text: "Unknown", detail: "Not connected" };
  if (burst) {
    const detail = burst.isAudible ? "is talking" : "is talking, but you cannot hear it";
    return { state: burst.isEmergency ? "emergency" : "receiving", text: burst.talker, detail };
  }
  if (facts.isMonitored && facts.refusalReason) {
    return { state: "unavailable", text: "Cannot listen", detail: describeReason(facts.refusalReason) };
  }
  if (floor?.isAvailable === false)
    return { state: "unavailable", text: "No majority", detail: describeReason("no_quorum") };
  if (floor?.holder !== undefined) {
    return {
      state: "held",
      text: floor.holder,
      detail: facts.isMonitored ? "holds the floor" : "holds the floor (muted)",
    };
  }
  if (!facts.isMonitored) return { state: "unknown", text: "Not listening" };
  if (!facts.isJoined) return { state: "unknown", text: "Connecting…" };
  return floor
    ? { state: "idle", text: "Floor is free" }
    : { state: "unknown", text: "Listening", detail: "Floor unknown" };
}

function describePress(
  { phase, position, isEmergency }: NonNullable<GroupFacts["press"]>,
  talker?: string,
): GroupView {
  const waiting = {
    state: "waiting",
    prompt: "Keep holding",
    detail: talker && `${talker} is talking`,
  } as const;
  switch (phase) {
    case "requesting":
      return { ...waiting, text: "Requesting…" };
    case "queued":
      return { ...waiting, text: `Queued, position ${position}` };
    case "opening":
      return { ...waiting, text: "Opening the microphone…" };
    case "delayed":
      return {
        state: "delayed",
        text: "Not going out live",
        detail: "The connection is too slow",
        prompt: "Not live",
      };
    case "message":
      return { state: "delayed", text: "Recording a voice message", prompt: "Not live" };
    case "live":
      return {
        state: isEmergency ? "emergency" : "talking",
        text: "You are talking",
        detail: "Release to listen",
        prompt: "Talk now",
      };
  }
}

/** Returns the group of the open press, which a new incident does not interrupt, or else that of the next. */
export function getTalkGroup(session: Session): string | undefined {
  const { press, recorder } = session.transmitter;
  return press && (press.isOpen || recorder.isRecording) ? press.group : session.talkGroup;
}

/** A handset's display follows the scan while another group is audible. A console shows each group in its tile. */
export function getDisplayedGroup(session: Session): string | undefined {
  const { lastHeard } = session.reception;
  const { press, recorder } = session.transmitter;
  const followsScan = !session.membership.isDispatcher && !press?.isOpen && !recorder.isRecording;
  return followsScan && lastHeard?.burst.isAudible ? lastHeard.group : getTalkGroup(session);
}

function collectFacts(session: Session, group: string): GroupFacts {
  const { activeBurst: burst, refusalReason } = session.reception.getReceiver(group);
  const floor = session.getFloor(group);
  return {
    isOnline: session.status === "online",
    isRefused: getRejection(session) !== undefined,
    isMonitored: session.membership.isMonitored(group),
    isJoined: session.isJoined(group),
    refusalReason,
    floor: floor && {
      isAvailable: floor.isAvailable,
      holder: floor.holder && session.names.lookUp(floor.holder.handset),
    },
    burst: burst && {
      talker: session.names.lookUp(burst.talker),
      isEmergency: burst.isEmergency,
      isAudible: burst.isAudible,
    },
    press: collectPressFacts(session, group),
  };
}

function collectPressFacts({ transmitter }: Session, group: string): GroupFacts["press"] {
  const { press, isLive, recorder } = transmitter;
  if (press?.group === group && recorder.isRecording)
    return {
      phase: recorder.message?.payloads.length ? "message" : "opening",
      position: 0,
      isEmergency: false,
    };
  if (press?.group !== group || !press.isOpen) return undefined;
  const capturePhase = isLive ? "live" : "delayed";
  const holdPhase = press.frames.length > 0 ? capturePhase : "opening";
  const waitPhase = press.phase === "queued" ? "queued" : "requesting";
  const phase = press.phase === "holding" ? holdPhase : waitPhase;
  return { phase, position: press.position, isEmergency: press.grantedPriority === Priority.emergency };
}
