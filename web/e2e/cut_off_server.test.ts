import { setTimeout } from "node:timers/promises";
import { expect, test } from "vitest";
import { Fixture } from "./fixture";

/** Exceeds the time for which a closed page's handset still reports its alarm to the hubs. */
const HANDSET_CLOSE_TIME_MS = 4000;

const fixture = new Fixture(3, { hasFallbackGroups: false });
const { cluster } = fixture;

test("a console shows and acknowledges an alarm that only a cut-off server has", async () => {
  const [isolated, gateways] = ["west-1", ["north-1", "south-1"]];
  const dispatcher = await fixture.signIn("Dispatch 1", { role: "dispatcher" });
  const { page } = dispatcher;
  await page.goto(`${cluster.getUrl()}/readyz`);
  const sender = await fixture.signIn("Truck 1", { server: isolated });
  await cluster.setIsolation(isolated, true);
  await Promise.all(gateways.map((server) => cluster.stopServer(server, "SIGKILL")));
  await sender.raiseAlarm();
  await sender.waitForText(".notice", "Alarm sent. No dispatcher has seen it yet");
  await sender.page.context().close();
  await setTimeout(HANDSET_CLOSE_TIME_MS);
  cluster.spawnServers(gateways);

  // The console reaches the isolated server only after it has chosen the others as its gateways.
  let isReachable = false;
  await page.routeWebSocket(
    (url) => url.host === new URL(cluster.getUrl(isolated)).host,
    (socket) => (isReachable ? socket.connectToServer() : socket.close()),
  );
  await expect.poll(() => page.goto(cluster.getUrl(gateways[0]))).toBeTruthy();
  await dispatcher.findPrimaryServer();
  expect(await page.locator(".alarm-row").count()).toBe(0);
  isReachable = true;
  await page.locator(".alarm-row", { hasText: "Truck 1" }).waitFor({ timeout: 60_000 });
  await dispatcher.clickButton("Acknowledge");
  await expect.poll(() => page.locator(".alarm-row").count()).toBe(0);
  const listAlarms = async () => JSON.stringify(await cluster.runCommand("alarm", "list", "--all"));
  await cluster.setIsolation(isolated, false);
  await expect.poll(listAlarms).toContain("Dispatch 1");
});
