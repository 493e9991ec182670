// Runs a whole Session against a model of the servers, through random actions and faults.
import { afterEach, expect, test, vi } from "vitest";
import type { Microphone } from "../audio/microphone";
import type { Speaker } from "../audio/speaker";
import { addAccount, loadAccount } from "../core/account/account";
import { decodeBase64 } from "../core/base/bytes";
import { readClock } from "../core/base/clock";
import type { BurstChunk } from "../core/floor/burst_store";
import { isCallGroup } from "../core/group/call_groups";
import type { LinkListener } from "../core/link/link";
import { decodeFrame, encodeFrame, type PageMessage, type Selection } from "../core/protocol/protocol";
import { Session } from "../core/session";
import { listNotices } from "../ui/notice_list";
import { getTalkGroup } from "./group_view";

const SEED_COUNT = Number(process.env.SEED_COUNT ?? 40);
const STEP_COUNT = 120;
const TICK_MS = 20;
const FALLBACK_GROUP = "_fallback-north";
/** The page takes a shorter voice message for a reaction to its tone. */
const MIN_MESSAGE_FRAMES = 10;

vi.mock("../core/base/storage_mirror", () => ({
  setMirroredItem: (key: string, text: string) => localStorage.setItem(key, text),
}));
vi.mock("../core/base/durable_storage", () => ({
  readDurableValue: () => Promise.resolve(),
  writeDurableValue: () => Promise.resolve(),
}));
vi.mock("../core/account/identity", () => ({
  MissingKeyError: Error,
  signDelegation: () => Promise.resolve({}),
  renewIdentityIfDue: () => Promise.resolve({}),
}));
vi.mock("../core/connection/server_probe");
vi.mock("../core/link/link", () => ({
  Link: function (_url: string, _context: unknown, listener: LinkListener) {
    return new Gateway(listener);
  },
}));
vi.mock("../core/floor/burst_store", () => ({
  MESSAGE_DATABASE: "messages",
  BurstStore: function (_owner: string, _signal: AbortSignal, database = "bursts") {
    const bursts = world.databases.get(database) ?? new Map<string, BurstChunk>();
    world.databases.set(database, bursts);
    return {
      saveChunk(chunk: BurstChunk, firstSequence: number, onSaved: () => void) {
        const earlier = bursts.get(chunk.token)?.payloads.slice(0, firstSequence) ?? [];
        bursts.set(chunk.token, { ...chunk, payloads: [...earlier, ...chunk.payloads] });
        return Promise.resolve().then(onSaved);
      },
      listLastChunks: () => Promise.resolve([...bursts.values()]),
      deleteBurst: ({ token }: BurstChunk) => bursts.delete(token),
      restoreBursts: (onBurst: (chunk: BurstChunk) => void) =>
        queueMicrotask(() => [...bursts.values()].forEach((chunk) => onBurst(structuredClone(chunk)))),
    };
  },
}));

interface Recording {
  group: string;
  /** By sequence. */
  frameIds: number[];
  isEmergency: boolean;
  isMessage: boolean;
}

/** The state of the servers, and the device's IndexedDB. */
class World {
  hasCoverage = true;
  isCutOff = false;
  incident: string | undefined;
  profileVersion = 100_000;
  lastToken = 0;
  readonly gateways = new Set<Gateway>();
  readonly recordings = new Map<string, Recording>();
  /** By the ID of a request or a voice message. */
  readonly tokens = new Map<string, string>();
  readonly readBacks: { orderToken: string; token: string }[] = [];
  readonly databases = new Map<string, Map<string, BurstChunk>>();

  get groups(): string[] {
    return [...(this.incident ? [this.incident] : []), "north", "south", "control"];
  }

  /** "south" and "control" keep their majority in a cut. */
  get unavailableGroups(): string[] {
    return this.isCutOff ? this.groups.filter((group) => !["south", "control"].includes(group)) : [];
  }

  findRefusal(group: string): string | undefined {
    if (this.unavailableGroups.includes(group)) return "no_quorum";
    const exists = this.groups.includes(group) || isCallGroup(group) || group === FALLBACK_GROUP;
    return exists ? undefined : "no_such_group";
  }

  allocateToken(id: string, group: string, isEmergency: boolean, isMessage: boolean): string {
    const token = this.tokens.get(id) ?? String(++this.lastToken);
    this.tokens.set(id, token);
    if (!this.recordings.has(token))
      this.recordings.set(token, { group, frameIds: [], isEmergency, isMessage });
    return token;
  }

  storeFrame(group: string, token: string, sequence: number, payload: Uint8Array): void {
    const recording = this.recordings.get(token);
    expect(recording?.group).toBe(group);
    if (recording) recording.frameIds[sequence] = readFrameId(payload);
  }
}

/** Replaces a Link, and answers as its gateway would, one tick later. */
class Gateway {
  usesDatagrams = false;
  private readonly outbox: (string | ArrayBuffer)[] = [];
  private instance = "";
  private selection: Selection = {};
  private revision = 0;
  private fragments = "";
  private hold: { group: string; token: string; request: number } | undefined;

  constructor(private readonly listener: LinkListener) {
    if (world.hasCoverage) world.gateways.add(this);
    this.reply({ type: "delegation_request", request: "" });
  }

  advance = vi.fn();

  close(): void {
    world.gateways.delete(this);
  }

  send(data: string | Uint8Array<ArrayBuffer>): void {
    if (!world.gateways.has(this)) return;
    if (typeof data === "string") {
      this.handleMessage(JSON.parse(data) as PageMessage);
      return;
    }
    const { group, token, sequence, payload } = decodeFrame(data.buffer);
    world.storeFrame(group, String(token), sequence, payload);
    this.emitEvent({ type: "frames_confirmed", group, token: String(token), frameCount: sequence + 1 });
  }

  deliverMessages(): void {
    for (const message of this.outbox.splice(0)) this.listener.handleMessage(message);
  }

  /** Sends a burst of one frame. */
  playBurst(group: string, token: string, talker: string, isOrder: boolean): void {
    this.emitEvent({ type: "burst_started", group, token, talker, isOrder });
    const frame = { group, token: BigInt(token), sequence: 0, payload: new Uint8Array(1) };
    this.outbox.push(encodeFrame({ ...frame, time: readClock() + 385 }).buffer);
    setTimeout(() => this.emitEvent({ type: "burst_ended", group, token, frameCount: 1 }), 5 * TICK_MS);
  }

  reportState(): void {
    const { groups, incident, isCutOff, unavailableGroups } = world;
    const isNew = incident && !this.selection.incidents?.some(({ group }) => group === incident);
    const incidents = incident ? [{ group: incident }] : [];
    const selected = isNew ? incident : this.selection.selected;
    this.selection = { ...this.selection, selected, incidents, assigned: { emergencyGroup: "control" } };
    const { selection, revision } = this;
    const version = String(world.profileVersion);
    this.reply({ type: "profile", role: "crew", groups, receiveOnly: [], version, selection, revision });
    const fallback = isCutOff ? { group: FALLBACK_GROUP, isActive: true, unavailableGroups } : {};
    this.reply({ type: "fallback", fallback });
  }

  private reply(message: object): void {
    this.outbox.push(JSON.stringify(message));
  }

  private emitEvent(event: object): void {
    this.reply({ type: "event", event: { group: "", token: "0", ...event } });
  }

  private reportStorage(group: string, token: string): void {
    const frameCount = Object.keys(world.recordings.get(token)?.frameIds ?? []).length;
    this.emitEvent({ type: "burst_stored", group, token, frameCount });
  }

  private handleMessage(message: PageMessage): void {
    switch (message.type) {
      case "hello":
        [this.instance, this.selection] = [message.instance, message.selection];
        this.reply({ type: "pong", sentAt: message.sentAt, now: readClock() });
        this.emitEvent({ type: "connected" });
        this.reportState();
        break;
      case "ping":
        this.reply({ type: "pong", sentAt: message.sentAt, now: readClock() });
        if (this.hold)
          this.emitEvent({ type: "lease_renewed", ...this.hold, leaseExpiry: readClock() + 3000 });
        break;
      case "selection":
        [this.selection, this.revision] = [message.selection, message.revision];
        this.reportState();
        break;
      case "press": {
        const { group, request, priority } = message;
        const reason = world.findRefusal(group);
        const token = reason
          ? "0"
          : world.allocateToken(`${this.instance} ${request}`, group, priority === 3, false);
        this.hold = reason ? undefined : { group, token, request };
        const leaseExpiry = reason ? undefined : readClock() + 3000;
        this.emitEvent({ type: reason ? "refused" : "granted", group, token, request, reason, leaseExpiry });
        break;
      }
      case "release":
        if (this.hold?.group !== message.group) break;
        this.emitEvent({ type: "floor_ended", ...this.hold });
        this.reportStorage(this.hold.group, this.hold.token);
        this.hold = undefined;
        break;
      case "fragment": {
        this.reply({ type: "reply", id: message.id });
        this.fragments += message.text;
        if (!message.isLast) break;
        this.handleMessage(JSON.parse(this.fragments) as PageMessage);
        this.fragments = "";
        break;
      }
      case "upload": {
        const { group, token, nextSequence, frames } = message;
        if (world.findRefusal(group) === "no_such_group") {
          this.emitEvent({ type: "burst_not_stored", group, token, reason: "upload_refused" });
          break;
        }
        frames.forEach((frame, index) =>
          world.storeFrame(group, token, nextSequence + index, decodeBase64(frame)),
        );
        this.reportStorage(group, token);
        break;
      }
      case "answer_order":
        if (message.readBackToken)
          world.readBacks.push({ orderToken: message.token, token: message.readBackToken });
        this.reply({ type: "reply", id: message.id });
        break;
      case "call":
        this.reply({ type: "reply", id: message.id, ...this.executeCall(message.path, message.body) });
    }
  }

  private executeCall(path: string, body: unknown): object {
    if (path === "/browser/private-call") {
      const peer = body as string;
      return {
        body: peer === "Revoked" ? { refusal: "no_such_handset" } : { group: `_call-${peer}~Me`, peer },
      };
    }
    if (path !== "/browser/voice-message-ticket") return { body: {} };
    const { id, group, priority } = body as { id: string; group: string; priority: number };
    const refusal = world.findRefusal(group);
    if (refusal === "no_quorum") return { error: refusal };
    return { body: refusal ? { refusal } : { token: world.allocateToken(id, group, priority === 3, true) } };
  }
}

let world: World;

function readFrameId(payload: Uint8Array): number {
  return new DataView(payload.buffer, payload.byteOffset).getUint32(0);
}

function createRandom(seed: number): () => number {
  let state = Math.imul(seed + 1, 2654435761);
  return () => {
    state = Math.imul(state ^ (state >>> 15), 2246822519) + 374761393;
    return ((state ^ (state >>> 13)) >>> 0) / 2 ** 32;
  };
}

function createStorage(): Partial<Storage> {
  const items = new Map<string, string>();
  return { getItem: (key) => items.get(key) ?? null, setItem: items.set.bind(items) };
}

/** A page and its user, who keeps track of the audience that it has been told of. */
class User {
  session: Session;
  /** By frame ID. captureId is equal for the frames of one opening of the microphone. */
  readonly frames: {
    audience: string | undefined;
    selected: string | undefined;
    captureId: number;
    lastOrderToken: string;
  }[] = [];
  readonly heldControls = new Set<string>();
  /** Undefined while the user waits for a call. */
  private audience: string | undefined;
  /** The user expects Talk to stay in the call of audience until then. */
  private callEndsAt = 0;
  private hasHeardSignal = false;
  private lastOrderToken = "";
  private orderTokenAtPress = "";
  private captureId = 0;
  private selectedAtCapture: string | undefined;
  private onPacket: ((packet: Uint8Array, capturedAt: number) => void) | undefined;
  private readonly ticker: { onmessage?: () => void; terminate(): void } = { terminate: vi.fn() };

  constructor() {
    const { ticker } = this;
    vi.stubGlobal("Worker", function () {
      return ticker;
    });
    this.session = this.loadPage();
  }

  /** The user looks at the page after each action that chooses an audience. */
  chooseAudience(action: () => void): void {
    action();
    this.readAudience();
    this.callEndsAt = 0;
    this.orderTokenAtPress = this.lastOrderToken;
  }

  pressTalk(control: string): void {
    if (this.heldControls.has(control)) return;
    if (!this.session.transmitter.isPressInUse || this.heldControls.size === 0)
      this.orderTokenAtPress = this.lastOrderToken;
    this.heldControls.add(control);
    this.session.pressTalk(control);
  }

  releaseControls(): void {
    for (const control of this.heldControls) this.session.transmitter.releaseButton(control);
    this.heldControls.clear();
  }

  reloadPage(): void {
    this.session.transmitter.handleUnload();
    this.session.close();
    this.heldControls.clear();
    this.chooseAudience(() => (this.session = this.loadPage()));
  }

  async runTicks(tickCount: number): Promise<void> {
    for (let index = 0; index < tickCount; index++) {
      vi.advanceTimersByTime(TICK_MS);
      for (const gateway of world.gateways) gateway.deliverMessages();
      this.ticker.onmessage?.();
      for (let count = 0; count < 8; count++) await Promise.resolve();
      this.checkAudience();
      if (!this.onPacket) continue;
      const packet = new Uint8Array(4);
      new DataView(packet.buffer).setUint32(0, this.frames.length);
      this.frames.push({
        audience: this.audience,
        selected: this.selectedAtCapture,
        captureId: this.captureId,
        lastOrderToken: this.orderTokenAtPress,
      });
      if (isCallGroup(this.audience ?? "")) this.callEndsAt = readClock() + 9000;
      this.onPacket(packet, readClock() - TICK_MS);
    }
  }

  private readAudience(): void {
    this.audience = this.session.privateCalls.attempt ? undefined : this.session.talkGroup;
  }

  /** Talk moves by itself only with a signal, not during a press, and not out of a call that is in use. */
  private checkAudience(): void {
    const { audience: previous, hasHeardSignal } = this;
    this.readAudience();
    this.hasHeardSignal = false;
    if (this.onPacket && getTalkGroup(this.session) !== this.audience)
      throw new Error("the display names another group");
    if (this.audience === previous) return;
    if (previous === undefined) {
      this.orderTokenAtPress = this.lastOrderToken;
      return;
    }
    const move = `Talk has moved from ${previous} to ${this.audience}`;
    expect(this.heldControls.size, `${move} during a press`).toBe(0);
    expect(readClock(), `${move} during the call`).toBeGreaterThan(this.callEndsAt);
    const isForOrder = this.audience === this.session.heardOrders.findAwaitedReadBack()?.group;
    expect(hasHeardSignal || isForOrder || isCallGroup(this.audience ?? ""), `${move} without a tone`).toBe(
      true,
    );
  }

  private loadPage(): Session {
    const stopCapture = () => (this.onPacket = undefined);
    const microphone: Partial<Microphone> = {
      acquireDevice: () => {
        if (!this.onPacket) this.selectedAtCapture = this.session.membership.selection.selected;
        return Promise.resolve();
      },
      startCapture: (onPacket) => ([this.onPacket, this.captureId] = [onPacket, this.captureId + 1]),
      flushCapture: (onFlushed) => {
        stopCapture();
        onFlushed();
      },
      pauseCapture: stopCapture,
      stopCapture,
    };
    const speaker = {
      analyser: {},
      replay: { advance: () => undefined, stop: () => undefined },
      playTone: () => (this.hasHeardSignal = true),
      playFrame: ({ group, token }: { group: string; token: bigint }) => {
        if (!isCallGroup(group)) this.lastOrderToken = String(token);
        else if (group === this.audience) this.callEndsAt = readClock() + 9000;
      },
    };
    const account = loadAccount();
    if (!account) throw new Error("the account is not stored");
    return new Session(account, speaker as unknown as Speaker, microphone as Microphone);
  }
}

function listActions(user: User, choose: <Item>(items: Item[]) => Item): (() => void)[] {
  const changeWorld = (change: () => unknown) => () => {
    change();
    world.profileVersion++;
    world.gateways.forEach((gateway) => gateway.reportState());
  };
  const playBurst = (group: string, talker: string, isOrder: boolean) => {
    const token = String(++world.lastToken);
    world.gateways.forEach((gateway) => gateway.playBurst(group, token, talker, isOrder));
  };
  const pressTalk = () => user.pressTalk(choose(["key", "key", "pedal"]));
  const releaseControls = () => user.releaseControls();
  const restoreCoverage = () => (world.hasCoverage = true);
  return [
    ...[pressTalk, pressTalk, pressTalk, releaseControls, releaseControls, releaseControls],
    ...[restoreCoverage, restoreCoverage],
    () => {
      world.hasCoverage = false;
      world.gateways.clear();
    },
    () =>
      user.chooseAudience(() => user.session.membership.selectGroup(choose(user.session.membership.groups))),
    () =>
      user.chooseAudience(
        () => void user.session.startCall(choose(["Ann", "Revoked"])).catch(() => undefined),
      ),
    () => user.chooseAudience(() => user.session.endCall()),
    () => {
      user.heldControls.add("emergency");
      user.chooseAudience(() => user.session.pressEmergency("emergency"));
    },
    () => user.session.alarms.own.activeAlarms.forEach(({ id }) => user.session.alarms.own.withdrawAlarm(id)),
    () => user.reloadPage(),
    () => playBurst(choose(["north", "south"]), "Dana", true),
    () =>
      choose([
        () => playBurst("_call-Ann~Me", "Ann", false),
        () => playBurst("_call-Bob~Me", "Bob", false),
      ])(),
    changeWorld(() => (world.incident = world.incident ? undefined : `storm ${world.profileVersion}`)),
    changeWorld(() => (world.isCutOff = !world.isCutOff)),
  ];
}

function checkOutcomes({ session, frames }: User): void {
  const storedIds = new Set<number>();
  for (const [token, { group, frameIds, isMessage }] of world.recordings) {
    frameIds.forEach((id) => {
      // Nobody listens to a fallback group after the cut, so its voice messages then go to the user's own group.
      const isRedirected =
        isMessage && frames[id]?.audience === FALLBACK_GROUP && frames[id].selected === group;
      if (frames[id]?.audience !== group && !isRedirected)
        throw new Error(`frame ${id} for ${frames[id]?.audience} is in burst ${token} of ${group}`);
      if (storedIds.has(id)) throw new Error(`frame ${id} is stored twice`);
      storedIds.add(id);
    });
  }
  const { bursts, recorder } = session.transmitter;
  const copies = [...bursts.kept, ...recorder.messages.all.filter(({ state }) => state !== "stored")];
  const keptIds = new Set(copies.flatMap(({ payloads }) => payloads.map(readFrameId)));
  const lostFrames = frames.filter((_, id) => !storedIds.has(id) && !keptIds.has(id));
  for (const captureId of new Set(lostFrames.map((frame) => frame.captureId))) {
    const frameCount = frames.filter((frame) => frame.captureId === captureId).length;
    expect(frameCount, `the frames of capture ${captureId}, of which some are lost`).toBeLessThan(
      MIN_MESSAGE_FRAMES,
    );
  }
  expect(copies.filter(({ refusal }) => refusal === undefined)).toEqual([]);
  const notices = listNotices(session, {
    reportOutcome: vi.fn(),
    confirmWithdrawal: vi.fn(),
    showOrder: vi.fn(),
  });
  expect(notices.some(({ secondaryAction }) => secondaryAction?.label === "Play")).toBe(copies.length > 0);
  for (const { orderToken, token } of world.readBacks) {
    const recording = world.recordings.get(token);
    expect(recording?.isEmergency).toBe(false);
    expect(frames[recording?.frameIds[0] ?? -1]?.lastOrderToken).toBe(orderToken);
  }
}

afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
  vi.unstubAllGlobals();
});

test.each(Array.from({ length: SEED_COUNT }, (_, seed) => seed))(
  "seed %d: each frame reaches only the audience that its user was told of, and is stored once or kept",
  { timeout: 60_000 },
  async (seed) => {
    const random = createRandom(seed);
    const choose = <Item>(items: Item[]) => items[Math.floor(random() * items.length)] as Item;
    vi.useFakeTimers({ toFake: ["Date", "performance", "setTimeout"] });
    vi.spyOn(Math, "random").mockImplementation(createRandom(-seed));
    const globals = {
      localStorage: createStorage(),
      sessionStorage: createStorage(),
      addEventListener: vi.fn(),
      location: { host: "north-1", origin: "http://north-1" },
      document: { addEventListener: vi.fn() },
      navigator: {
        locks: { request: () => Promise.resolve(), query: () => Promise.resolve({}) },
        geolocation: { watchPosition: () => 0, clearWatch: () => undefined },
      },
    };
    for (const [name, value] of Object.entries(globals)) vi.stubGlobal(name, value);
    world = new World();
    addAccount({
      id: "1",
      name: "Me",
      role: "crew",
      servers: [{ name: "south-1", site: "south", url: "http://south-1" }],
    });
    const user = new User();
    await user.runTicks(20);
    user.pressTalk("key");
    await user.runTicks(20);
    user.releaseControls();
    expect(user.frames.length).toBeGreaterThan(0);
    const actions = listActions(user, choose);
    // Each seed omits about half of the actions, which makes sequences of the others likelier.
    const subset = actions.filter(() => random() < 0.5);
    for (let step = 0; step < STEP_COUNT; step++) {
      choose(subset.length > 0 && random() < 0.8 ? subset : actions)();
      await user.runTicks(choose([1, 1, 3, 15, 15, 40, 40, 120, 300]));
    }
    user.releaseControls();
    [world.hasCoverage, world.isCutOff] = [true, false];
    await user.runTicks(3000);
    checkOutcomes(user);
  },
);
