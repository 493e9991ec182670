import { test } from "vitest";
import { checkLayout, Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("with an alarm open, the smallest screens show a group, and each dialog's buttons", async () => {
  for (const group of ["North", "South", "West"])
    await cluster.runCommand("group", "create", group, "Truck 1");
  const user = await fixture.signIn("Truck 1");
  await user.raiseAlarm();
  await cluster.runCommand("incident", "open", "Storm", "--group=North");
  for (const hasCoverage of [true, false]) {
    if (!hasCoverage) await user.enterDeadZone();
    for (const [width, height] of [
      [568, 320],
      [320, 454],
    ] as const) {
      const name = `${hasCoverage ? "online" : "offline"}-${width}x${height}`;
      await user.page.setViewportSize({ width, height });
      await checkLayout(user.page, `alarm-${name}`);
      for (const selector of [".notice", ".row.card", ".talk-button", ".emergency-button"])
        await user.waitUntilOnScreen(selector);
      for (const opener of ["Withdraw", "Sign out", "Settings"]) {
        await user.clickButton(opener);
        await checkLayout(user.page, `${opener}-${name}`);
        for (const selector of [".notice", "dialog h1", "dialog footer", ".emergency-button"])
          await user.waitUntilOnScreen(selector);
        await user.page.keyboard.press("Escape");
      }
    }
  }
});
