import { expect, test } from "vitest";
import { checkControls, checkLayout, Fixture } from "./fixture";
import { computeSimilarity, MIN_SIMILARITY, trimSilence } from "./speech";

const fixture = new Fixture(3);
const { cluster } = fixture;

test("a browser without WebCodecs and with the output latency of Bluetooth talks and hears", async () => {
  const [talker, listener] = await fixture.signInPair("Headset", "Truck 1", "Truck 2");
  for (const user of [talker, listener]) {
    await user.page.addInitScript(() => {
      for (const name of ["AudioEncoder", "AudioDecoder"]) Reflect.deleteProperty(window, name);
      Object.defineProperty(AudioContext.prototype, "outputLatency", { value: 0.5 });
    });
    await user.page.reload();
    await user.waitUntilReady();
  }
  await talker.pressTalkKey();
  await talker.keepTalking(150);
  await talker.releaseTalkKey();
  const levels = trimSilence((await listener.waitForSilence()).outputLevels);
  expect(computeSimilarity(levels, fixture.speechLevels)).toBeGreaterThan(MIN_SIMILARITY);
});

test("a slow microphone permission shows the true state on both sides, and does not block the group", async () => {
  const [talker, listener] = await fixture.signInPair("Prompt", "Truck 3", "Truck 4");
  await talker.page.evaluate(() => {
    const devices = navigator.mediaDevices;
    const openDevice = devices.getUserMedia.bind(devices);
    devices.getUserMedia = (constraints) =>
      new Promise((resolve) => addEventListener("allow", resolve)).then(() => openDevice(constraints));
  });
  await Promise.all([
    talker.pressTalkKey("Opening the microphone"),
    listener.waitForText(".display", "Truck 3holds the floor"),
  ]);
  await talker.waitForText(".display", "The microphone did not open");
  await listener.waitForText(".display", "Floor is free");
  await talker.releaseTalkKey();
  await talker.pressTalkKey("Opening the microphone");
  await talker.page.evaluate(() => dispatchEvent(new Event("allow")));
  await talker.waitForText(".talk-button", "Talk now");
  expect(await listener.listAudibleGroups()).toEqual(["Prompt"]);
});

test("a bound key talks, also after a reload and from a text field", async () => {
  await cluster.runCommand("group", "create", "Pedal", "Dispatch 1");
  const user = await fixture.signIn("Dispatch 1", { role: "dispatcher" });
  await user.clickButton("Settings");
  await user.clickButton("Bind a key");
  await user.waitForText("dialog", "Press the side key");
  await user.page.keyboard.press("F9");
  await user.waitForText("dialog", "Space and F9");
  await user.page.reload();
  await user.waitUntilReady();
  await user.clickButton("New incident");
  await user.page.getByLabel("Incident name").focus();
  await user.page.keyboard.down("F9");
  await user.waitForText(".display", "You are talking");
  await user.page.keyboard.up("F9");
  await user.waitForText(".display", "Floor is free");
});

test("Talk and Emergency stay visible and large on every screen, and the sound button keeps its tap", async () => {
  const longName = "Transmission and distribution northern region night shift 12";
  await cluster.runCommand("group", "create", longName, "Truck 5", "Dispatch 2");
  const users = await Promise.all([
    fixture.signIn("Truck 5"),
    fixture.signIn("Dispatch 2", { role: "dispatcher" }),
  ]);
  await users[0].raiseAlarm();
  await users[1].waitForText(".alarm-row", "Truck 5");
  for (const [index, { page }] of users.entries())
    await checkControls(page, index === 0 ? "handset" : "console");

  const [user] = users;
  await user.page.addInitScript(() => {
    window.AudioContext = class extends AudioContext {
      constructor(options?: AudioContextOptions) {
        super(options);
        void this.suspend();
      }
    };
  });
  await user.page.reload();
  await user.page.locator(".sound-button").waitFor();
  await checkLayout(user.page, "handset-sound-off");
  const settings = await user.page.getByTitle("Settings").boundingBox();
  await user.page.mouse.click((settings?.x ?? 0) + 20, (settings?.y ?? 0) + 20, { delay: 600 });
  await user.page.locator(".sound-button").waitFor({ state: "detached" });
  expect(await user.page.locator("dialog").count()).toBe(0);
});

test("both ends of a call continue after a change of network", async () => {
  const [talker, listener] = await fixture.signInPair("Roaming", "Truck 6", "Truck 7");
  await talker.pressTalkKey();
  await listener.page.evaluate(() => window.changeNetwork());
  await talker.keepTalking(25);
  expect(await listener.listAudibleGroups()).toEqual(["Roaming"]);
  await talker.page.evaluate(() => window.changeNetwork());
  await talker.keepTalking(200);
  expect(await listener.listAudibleGroups()).toEqual(["Roaming"]);
  expect((await talker.readProbe()).microphoneOpenCount).toBe(1);
});

test("a talker and a listener are told when their link is too slow for live audio", async () => {
  const [slow, fast] = await fixture.signInPair("Satellite", "Truck 8", "Truck 9");
  await slow.page.addInitScript(() => window.setRoundTrip(600));
  await slow.page.reload();
  await slow.waitUntilReady();
  await slow.pressTalkKey("Not going out live");
  await checkLayout(slow.page, "handset-not-live");
  await slow.releaseTalkKey();
  await slow.waitForText(".display", "Your burst may not all have gone out live");
  await fast.pressTalkKey();
  await slow.waitForText(".display", "Truck 9is talking, but you cannot hear it");
});
