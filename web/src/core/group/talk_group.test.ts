import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { TalkGroupState } from "./talk_group";

const VECTOR_URL = new URL("../../../../internal/handset/talkgroup/testdata/vectors.json", import.meta.url);

interface Step {
  atMs: number;
  input: string;
  group?: string;
  token?: number;
  isReplay?: boolean;
  isEmergency?: boolean;
  unavailableGroups?: string[];
  expected: { group?: string; pendingGroup?: string; readBackToken?: number };
}

/** Returns the token of the order that the step's transmission reads back, if any. */
function applyStep(state: TalkGroupState, step: Step): number | undefined {
  const { atMs, group = "", token = 0, isReplay, isEmergency = false, unavailableGroups = [] } = step;
  const burst = { group, token: String(token), isReplay };
  state.expireClaims(atMs);
  if (step.input === "beginTransmission")
    return Number(state.beginTransmission(isEmergency)?.token) || undefined;
  const inputs: Record<string, () => void> = {
    expire: () => undefined,
    select: () => state.selectGroup(group),
    startCall: () => state.startCall(atMs, group),
    endCall: () => state.endCall(),
    startEmergency: () => state.startEmergency(group),
    continueEmergency: () => state.continueEmergency(group),
    acknowledgeEmergency: () => state.acknowledgeEmergency(atMs),
    withdrawEmergency: () => state.withdrawEmergency(),
    moveEmergency: () => state.moveEmergency(group),
    setSelected: () => state.setSelected(group),
    setFallback: () => state.setFallback(group, unavailableGroups),
    removeGroups: () => state.removeGroups((other) => other === group),
    hearCall: () => state.hearCall(atMs, burst),
    hearOrder: () => state.hearOrder(atMs, burst),
    endTransmission: () => state.endTransmission(atMs),
    completeReadBack: () => state.completeReadBack(burst),
    confirmMove: () => state.confirmMove(group),
  };
  expect(inputs).toHaveProperty(step.input);
  inputs[step.input]?.();
  return undefined;
}

test.each(JSON.parse(readFileSync(VECTOR_URL, "utf8")) as { name: string; steps: Step[] }[])(
  "$name",
  ({ steps }) => {
    const state = new TalkGroupState();
    for (const [index, step] of steps.entries()) {
      const readBackToken = applyStep(state, step);
      const actual = { group: state.group, pendingGroup: state.pendingMove ?? "", readBackToken };
      expect(actual, `step ${index}`).toEqual({ group: "", pendingGroup: "", ...step.expected });
    }
  },
);
