import { expect, onTestFinished, test } from "vitest";
import { Fixture } from "./fixture";
import type { User } from "./user";

const fixture = new Fixture(6);
const { cluster } = fixture;

async function listGateways({ page }: User): Promise<(string | null)[]> {
  const connection = page.locator(".connection");
  return [await connection.getAttribute("data-primary"), await connection.getAttribute("data-standby")];
}

test("a page loads onto its group's replicas, and uses its own server while those hang", async () => {
  await cluster.runCommand("group", "create", "Harbor", "Truck 1");
  const { voters } = (await cluster.showGroup("Harbor")).range;
  const origin = cluster.listServers().find((name) => !voters.includes(name));
  const user = await fixture.signIn("Truck 1", { server: origin });
  const reloadPage = async () => {
    await user.page.reload();
    await expect.poll(() => listGateways(user)).not.toContain(null);
    return listGateways(user);
  };
  // On a slow host a load may give up on its placement, or precede it.
  await expect
    .poll(reloadPage, { timeout: 90_000 })
    .toEqual([expect.toBeOneOf(voters), expect.toBeOneOf(voters)]);

  for (const name of voters) cluster.signalServer(name, "SIGSTOP");
  onTestFinished(() => voters.forEach((name) => cluster.signalServer(name, "SIGCONT")));
  await user.page.reload();
  await expect.poll(() => listGateways(user)).toContain(origin);
});
