import { Priority } from "../core/protocol";
import type { Session } from "../core/session";
import { describeReason } from "./text";

/** A group's floor as this handset experiences it. state selects the colour. */
export interface FloorView {
  state: "idle" | "unavailable" | "receiving" | "emergency" | "requesting" | "queued" | "talking";
  text: string;
}

/** Describes what can be heard in group, regardless of this handset's own press. */
export function describeReception(session: Session, group: string): FloorView {
  const { activeBurst, refusalReason } = session.getReceiver(group);
  if (!session.isMonitored(group)) return { state: "unavailable", text: "Not listening" };
  if (!session.isJoined(group)) {
    return { state: "unavailable", text: refusalReason ? describeReason(refusalReason) : "Connecting…" };
  }
  if (!activeBurst) return { state: "idle", text: "Floor is free" };
  return { state: activeBurst.isEmergency ? "emergency" : "receiving", text: activeBurst.talker };
}

export function describeFloor(session: Session, group: string): FloorView {
  const press = session.transmitter.press;
  const reception = describeReception(session, group);
  if (press?.group !== group) return reception;
  if (session.transmitter.recentFailure && reception.state === "idle") {
    return { state: "unavailable", text: press.token === 0n ? "Refused" : "Floor lost" };
  }
  if (!press.isOpen) return reception;
  if (press.phase === "requesting") return { state: "requesting", text: "Requesting…" };
  if (press.phase === "queued") return { state: "queued", text: `Queued, position ${press.position}` };
  return { state: press.priority === Priority.emergency ? "emergency" : "talking", text: "You are talking" };
}

/** Returns the group of the open press, which a new incident does not interrupt, or else the selected group. */
export function getTalkGroup(session: Session): string | undefined {
  const press = session.transmitter.press;
  return press?.isOpen ? press.group : session.selection.selected;
}
