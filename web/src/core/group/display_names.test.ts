import { expect, test, vi } from "vitest";
import * as clock from "../base/clock";
import { DisplayNames } from "./display_names";

test("a cut keeps the known display names, and those that it omitted are fetched after it", async () => {
  let now = 0;
  vi.spyOn(clock, "readClock").mockImplementation(() => now);
  const fallback = { isActive: false };
  let reply: Record<string, string> = { a: "Ann" };
  const names = new DisplayNames({
    primary: { fallback },
    sendCall: <Result>() => Promise.resolve(reply as Result),
  });
  const refreshNames = async (handsets: string[]) => {
    handsets.forEach((handset) => names.lookUp(handset));
    await names.fetchRequestedNames();
    return handsets.map((handset) => names.lookUp(handset));
  };
  expect(await refreshNames(["a"])).toEqual(["Ann"]);
  [now, fallback.isActive, reply] = [3600_000, true, {}];
  expect(await refreshNames(["a", "b"])).toEqual(["Ann", "b"]);
  [fallback.isActive, reply] = [false, { b: "Bob" }];
  expect(await refreshNames(["a", "b"])).toEqual(["a", "Bob"]);
});
