import { expect, test, vi } from "vitest";
import type { Speaker } from "../../audio/speaker";
import { readClock } from "../base/clock";
import type { Membership } from "../group/membership";
import { Reception } from "./reception";

function createGateway(frameAge: number, usesDatagrams = true) {
  const frameAt = readClock() - frameAge;
  return { send: vi.fn(), activeGroups: new Set<string>(), frameAt, link: { usesDatagrams } };
}

test("the end of a burst is confirmed after its last sample, to each gateway that may wait for that", () => {
  const speaker = { endBurst: vi.fn() } as unknown as Speaker;
  const account = { id: "1", name: "truck", role: "crew" as const, servers: [] };
  const reception = new Reception(account, {} as unknown as Membership, speaker);
  const primary = createGateway(0, false);
  const gateways = [primary, createGateway(300), createGateway(2000), createGateway(300, false)];
  const countMessages = () => gateways.map(({ send }) => send.mock.calls.length);

  reception.getReceiver("north").fenceOwnToken(7n);
  reception.handleEndRequest(primary, { type: "burst_ended", group: "north", token: "7" }, gateways);
  expect(countMessages()).toEqual([0, 0, 0, 0]);
  speaker.onBurstEnded?.({ group: "north", token: 7n });
  expect(countMessages()).toEqual([1, 1, 0, 0]);
  expect(primary.send).toHaveBeenCalledWith({ type: "confirm_end", group: "north", token: "7" });
});
