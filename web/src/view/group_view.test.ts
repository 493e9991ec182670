import { expect, test } from "vitest";
import { describeGroup, type GroupFacts } from "./group_view";

const BOOLEANS = [false, true];
const FLOORS = [
  undefined,
  { isAvailable: false },
  { isAvailable: true },
  { isAvailable: true, holder: "Ann" },
];
const BURSTS = [
  undefined,
  ...BOOLEANS.map((isAudible) => ({ talker: "Bob", isEmergency: false, isAudible })),
];
const PHASES = ["requesting", "queued", "opening", "live", "delayed"] as const;
const PRESSES = [undefined, ...PHASES.map((phase) => ({ phase, position: 1, isEmergency: false }))];

/** Returns every combination of the values. */
function combineFacts(values: { [Key in keyof GroupFacts]: readonly GroupFacts[Key][] }): GroupFacts[] {
  return Object.entries(values).reduce<object[]>(
    (combinations, [key, options]) =>
      combinations.flatMap((facts) => options.map((option) => ({ ...facts, [key]: option }))),
    [{}],
  ) as GroupFacts[];
}

const ALL_FACTS = combineFacts({
  isOnline: BOOLEANS,
  isMonitored: BOOLEANS,
  isJoined: BOOLEANS,
  refusalReason: [undefined, "not_member"],
  floor: FLOORS,
  burst: BURSTS,
  press: PRESSES,
});

test("the floor is shown as free only if everything says so", () => {
  expect(ALL_FACTS.filter((facts) => describeGroup(facts).text === "Floor is free")).toEqual([
    { isOnline: true, isMonitored: true, isJoined: true, floor: { isAvailable: true } },
  ]);
});

test("the user is told to talk exactly while the speech goes out live", () => {
  for (const facts of ALL_FACTS) {
    const { prompt, state } = describeGroup(facts);
    expect([prompt === "Talk now", state === "talking"]).toEqual(
      Array(2).fill(facts.press?.phase === "live"),
    );
  }
});

test("a burst that is not played is not shown as an ordinary one", () => {
  const inaudible = ALL_FACTS.filter((facts) => facts.burst?.isAudible === false);
  expect(inaudible.map((facts) => describeGroup(facts).detail)).not.toContain("is talking");
});
