import { expect, test, vi } from "vitest";
import { readClock } from "../base/clock";
import { GroupReceiver } from "./group_receiver";

function offerFrame(receiver: GroupReceiver, token: bigint, sequence: number, expiry = Infinity): boolean {
  const frame = { group: "north", token, sequence, time: 0, payload: Uint8Array.of(sequence) };
  return receiver.acceptFrame(frame, expiry) !== undefined;
}

test("two gateways' copies are played once and in order", () => {
  const receiver = new GroupReceiver(vi.fn());
  expect([0, 1, 0, 1, 3, 2, 3, 4].filter((sequence) => offerFrame(receiver, 7n, sequence))).toEqual([
    0, 1, 3, 4,
  ]);
});

test("superseded, own and expired frames are rejected", () => {
  const receiver = new GroupReceiver(vi.fn());
  expect(offerFrame(receiver, 8n, 0)).toBe(true);
  expect(offerFrame(receiver, 7n, 5)).toBe(false);
  receiver.fenceOwnToken(9n);
  expect(offerFrame(receiver, 8n, 1)).toBe(false);
  expect(offerFrame(receiver, 9n, 1)).toBe(false);
  expect(offerFrame(receiver, 10n, 0, readClock())).toBe(false);
  expect(offerFrame(receiver, 10n, 0)).toBe(true);
});

test("a burst closes only if no awaited frame is missing, and then accepts no frame", () => {
  const receiver = new GroupReceiver(vi.fn());
  offerFrame(receiver, 7n, 0);
  expect([receiver.tryCloseBurst(7n, 2), receiver.tryCloseBurst(6n, 0)]).toEqual([false, false]);
  expect(receiver.tryCloseBurst(7n, 0)).toBe(true);
  expect([offerFrame(receiver, 7n, 1), offerFrame(receiver, 8n, 0)]).toEqual([false, true]);
});
