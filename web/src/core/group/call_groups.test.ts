import { expect, test } from "vitest";
import { CallGroups } from "./call_groups";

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
