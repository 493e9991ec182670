import { expect, onTestFinished, test } from "vitest";
import { Fixture } from "./fixture";

const fixture = new Fixture(3, { hasFallbackGroups: false });
const { cluster } = fixture;

const SLOW_POLLING = { timeout: 60_000, interval: 500 };

test.each([
  ["Refused", true],
  ["Offline", false],
])(
  "%s console: an acknowledgement that was made after the access expired does not apply when that is extended",
  async (name, seesRefusal) => {
    const setExpiry = (delayMs: number) =>
      cluster.runCommand("handset", "set", name, `--expires=${new Date(Date.now() + delayMs).toISOString()}`);
    const [sender, dispatcher] = await Promise.all([
      fixture.signIn(`Truck ${name}`),
      fixture.signIn(name, { role: "dispatcher" }),
    ]);
    await sender.raiseAlarm();
    await dispatcher.waitForText(".alarm-row", `Truck ${name}`);
    await dispatcher.setCoverage(false);
    await setExpiry(5000);
    await dispatcher.page.waitForTimeout(5000);
    await dispatcher.clickButton("Acknowledge");
    if (seesRefusal) {
      await dispatcher.setCoverage(true);
      await expect
        .poll(() => dispatcher.page.locator(".talk-button").textContent(), SLOW_POLLING)
        .toContain("No access");
    }
    await setExpiry(3600_000);
    if (!seesRefusal) {
      await dispatcher.page.waitForTimeout(5000); // Every server learns of the extension.
      await dispatcher.setCoverage(true);
    }
    await dispatcher.findPrimaryServer();
    const button = dispatcher.page.getByRole("button", { name: "Acknowledge", exact: true, disabled: false });
    await button.waitFor();
    expect(await cluster.runCommand("alarm", "list")).toHaveLength(1);
    await button.click();
    await sender.waitForText(".notice", "acknowledged by");
  },
);

test("a burst that was missed before a reload is reported as missed", async () => {
  /** Exceeds the time after a burst in which the page could still have played it. */
  const RELOAD_DELAY_MS = 4000;

  const [talker, listener] = await fixture.signInPair("North", "Truck 2", "Truck 3");
  await listener.enterDeadZone();
  await talker.talkAndStore(25);
  await listener.page.waitForTimeout(RELOAD_DELAY_MS);
  await listener.page.reload();
  await listener.waitForText(".notice", "You missed 1 burst.");
  const fetchAnswer = async () =>
    JSON.stringify(await cluster.runCommand("recording", "heard", "North", "1", "Truck 3"));
  await expect.poll(fetchAnswer, SLOW_POLLING).toContain('"outcome":"offline"');
});

test("a page stops dialing servers that are down, because browsers delay a WebSocket after failed ones", async () => {
  const ATTEMPT_COUNT = 15;

  const user = await fixture.signIn("Truck 4");
  let [socketCount, probeCount] = [0, 0];
  user.page.on("websocket", () => socketCount++);
  user.page.on("request", (request) => (probeCount += Number(request.method() === "HEAD")));
  const servers = cluster.listServers();
  onTestFinished(() =>
    cluster.startServers(...servers.filter((name) => !cluster.listServers().includes(name))),
  );
  await Promise.all(servers.map((server) => cluster.stopServer(server, "SIGKILL")));
  await user.raiseAlarm();
  await expect.poll(() => socketCount + probeCount, SLOW_POLLING).toBeGreaterThanOrEqual(ATTEMPT_COUNT);
  expect(socketCount).toBeLessThanOrEqual(3 * servers.length);
  await cluster.startServers(...servers);
  await user.waitForText(".notice", "Alarm sent");
});

test("a page keeps dialing in a dead zone, where a probe would wait for TCP's backoff", async () => {
  const user = await fixture.signIn("Truck 5");
  let [socketCount, probeCount] = [0, 0];
  user.page.on("websocket", () => socketCount++);
  user.page.on("request", (request) => (probeCount += Number(request.method() === "HEAD")));
  await user.setCoverage(false);
  await expect
    .poll(() => socketCount + probeCount, SLOW_POLLING)
    .toBeGreaterThan(4 * cluster.listServers().length);
  expect(probeCount).toBe(0);
});
