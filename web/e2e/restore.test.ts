import path from "node:path";
import { test } from "vitest";
import { Fixture } from "./fixture";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("a restore ends a hold and a queued press with its own reason", async () => {
  await cluster.runCommand("group", "create", "North", "holder", "queued");
  const [holder, queued] = await Promise.all([fixture.signIn("holder"), fixture.signIn("queued")]);
  const file = path.join(cluster.directory, "ringtalk.backup");
  await cluster.runCommand("backup", file);
  await holder.pressTalkKey();
  await queued.pressTalkKey("Queued, position 1");
  await Promise.all([
    cluster.runCommand("restore", "--overwrite", file),
    holder.waitForText(".display", "An operator restored this group"),
    queued.waitForText(".display", "An operator restored this group"),
  ]);
});
