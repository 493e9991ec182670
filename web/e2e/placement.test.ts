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
  const names = Array.from({ length: 10 }, (_, index) => `Truck ${index}`);
  await cluster.runCommand("group", "create", "Harbor", ...names);
  const { voters } = (await cluster.showGroup("Harbor")).range;
  const origin = cluster.listServers().find((name) => !voters.includes(name));
  // Only a first load depends on "locate". On a slow host it may give up on its placement.
  const signInOnVoters = async () => {
    for (const name of names) {
      const user = await fixture.signIn(name, { server: origin });
      await expect.poll(() => listGateways(user)).not.toContain(null);
      if ((await listGateways(user)).every((gateway) => voters.includes(gateway ?? ""))) return user;
      await user.page.context().close();
    }
    throw new Error(`none of ${names.length} first loads from ${origin} used only ${voters.join(", ")}`);
  };
  const user = await signInOnVoters();

  for (const name of voters) cluster.signalServer(name, "SIGSTOP");
  onTestFinished(() => voters.forEach((name) => cluster.signalServer(name, "SIGCONT")));
  await user.page.reload();
  await expect.poll(() => listGateways(user)).toContain(origin);
});
