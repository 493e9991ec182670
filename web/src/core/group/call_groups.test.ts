import { expect, onTestFinished, test, vi } from "vitest";
import { readClock } from "../base/clock";
import { CallGroups } from "./call_groups";
import { TalkGroupState } from "./talk_group";

test("neither a second caller nor the rest of a burst after End call takes Talk", () => {
  const calls = new CallGroups(() => undefined);
  calls.noteHeardBurst("_call-Ann~Me", "Ann", 1n, true);
  calls.noteHeardBurst("_call-Bob~Me", "Bob", 1n, true);
  calls.noteHeardBurst("_call-Bob~Me", "Bob", 1n, true);
  expect([calls.current?.peer, ...calls.unanswered.map(({ peer }) => peer)]).toEqual(["Ann", "Bob"]);
  calls.endCall();
  calls.noteHeardBurst("_call-Ann~Me", "Ann", 1n, true);
  expect(calls.current).toBeUndefined();
  calls.noteHeardBurst("_call-Bob~Me", "Bob", 2n, true);
  expect([calls.current?.peer, calls.unanswered]).toEqual(["Bob", []]);
});

test.each([
  ["timeout", "Ann"],
  ["silence", undefined],
  ["answer", undefined],
  ["late answer", undefined],
  ["end", undefined],
])("only a call that times out after the caller's speech has no answer: %s", (outcome, expected) => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const [group, talk] = ["_call-Ann~Me", new TalkGroupState()];
  const calls = new CallGroups(() => undefined, talk);
  const advanceTime = (durationMs: number) => {
    vi.advanceTimersByTime(durationMs);
    talk.expireClaims(readClock());
    calls.checkTimeouts();
  };
  calls.startCall({ group, peer: "Ann" });
  if (outcome !== "silence") talk.beginTransmission(false);
  advanceTime(1000);
  talk.endTransmission(readClock());
  advanceTime(1000);
  if (outcome === "answer") calls.noteHeardBurst(group, "Ann", 2n, true);
  if (outcome === "end") calls.endCall();
  advanceTime(1000);
  advanceTime(30_000);
  if (outcome === "late answer") calls.noteHeardBurst(group, "Ann", 2n, true);
  expect(calls.withoutAnswer?.peer).toBe(expected);
});
