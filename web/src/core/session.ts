import type { Microphone } from "../audio/microphone";
import type { Speaker } from "../audio/speaker";
import { saveAccount, type Account } from "./account";
import { readClock } from "./clock";
import type { Connection, ConnectionListener } from "./connection";
import { ConnectionPool } from "./connection_pool";
import { GroupReceiver } from "./group_receiver";
import type { Press } from "./press";
import type { Frame, GatewayMessage, HandsetEvent, Priority, Profile, Selection } from "./protocol";
import { Transmitter } from "./transmitter";

/** Equals client.MaxScannedGroups. */
export const MAX_SCANNED_GROUPS = 32;
/** A shorter outage is a failover, which is not announced. */
const OFFLINE_DELAY_MS = 1000;
/** The volume of a console's unselected groups, relative to the selected one. */
const UNSELECTED_GAIN = 0.4;

/** The state of a signed-in page. The views read it and are rendered again on each onChange call. */
export class Session implements ConnectionListener {
  readonly pool: ConnectionPool;
  readonly transmitter: Transmitter;
  status: "connecting" | "online" | "offline" = "connecting";
  /** Why the servers refuse this handset, if they do. */
  rejection: string | undefined;
  /** The groups and incidents of the handset's profile, or undefined until it has arrived. */
  groups: string[] | undefined;
  receiveOnlyGroups: string[] = [];
  lastHeardGroup: string | undefined;
  onChange: (() => void) | undefined;
  /** Identifies this page load to the floor controllers, through whichever gateway. */
  private readonly instance = String(crypto.getRandomValues(new BigUint64Array(1))[0]);
  private readonly receivers = new Map<string, GroupReceiver>();
  private readonly ticker = new Worker("/assets/ticker.js");
  private lastOnlineAt = readClock();
  private lastSummary = "";

  constructor(
    readonly account: Account,
    readonly speaker: Speaker,
    readonly microphone: Microphone,
  ) {
    const origin = { name: location.host, site: "", url: location.origin };
    this.pool = new ConnectionPool(origin, account.servers, this);
    this.transmitter = new Transmitter(
      microphone,
      (tone) => speaker.playTone(tone),
      (press) => this.handlePressChange(press),
    );
    speaker.onChange = () => this.onChange?.();
    this.ticker.onmessage = () => this.handleTick();
    this.handleTick();
  }

  get selection(): Selection {
    return this.account.selection ?? {};
  }

  get isDispatcher(): boolean {
    return this.account.role !== "crew";
  }

  isIncident(group: string): boolean {
    return this.selection.incidents?.some((incident) => incident.group === group) ?? false;
  }

  isScanned(group: string): boolean {
    return this.selection.scanned?.includes(group) ?? false;
  }

  /** Returns whether the selection makes the gateways join group. */
  isMonitored(group: string): boolean {
    const isFollowed = this.isIncident(group) && !this.selection.ignoresIncidents;
    return group === this.selection.selected || this.isScanned(group) || isFollowed;
  }

  isJoined(group: string): boolean {
    return (
      this.status === "online" && this.pool.connections.some(({ joinedGroups }) => joinedGroups.has(group))
    );
  }

  getReceiver(group: string): GroupReceiver {
    const receiver = this.receivers.get(group) ?? new GroupReceiver();
    this.receivers.set(group, receiver);
    return receiver;
  }

  changeSelection(change: Selection): void {
    const selection = { ...this.selection, ...change };
    this.storeSelection(selection);
    for (const connection of this.pool.connections) connection.sendSelection(selection);
  }

  toggleScan(group: string): void {
    const others = this.selection.scanned?.filter((name) => name !== group) ?? [];
    const scanned = this.isScanned(group) ? others : [...others, group];
    this.changeSelection({ scanned: scanned.slice(0, MAX_SCANNED_GROUPS) });
  }

  pressButton(priority: Priority): void {
    if (!this.selection.selected) return;
    this.speaker.stopReplay();
    this.transmitter.pressButton(this.selection.selected, priority);
  }

  close(): void {
    this.transmitter.press?.end();
    this.ticker.terminate();
    this.pool.close();
  }

  getHello() {
    return { credentials: this.account.credentials, instance: this.instance, selection: this.selection };
  }

  handleFrame(frame: Frame, expiry: number): void {
    const receiver = this.getReceiver(frame.group);
    if (!receiver.acceptFrame(frame, expiry)) return;
    if (frame.group !== this.lastHeardGroup && !this.selection.mixesAudio) this.onChange?.();
    this.lastHeardGroup = frame.group;
    const hasPriority = frame.group === this.selection.selected || receiver.activeBurst?.isEmergency;
    // A handset is half-duplex: scanned groups must not reach the open microphone.
    const scanGain = this.transmitter.press?.phase === "holding" ? 0 : 1;
    const gain = this.selection.mixesAudio ? UNSELECTED_GAIN : scanGain;
    this.speaker.playFrame(frame, expiry, hasPriority ? 1 : gain);
  }

  handleMessage(connection: Connection, message: GatewayMessage): void {
    switch (message.type) {
      case "event":
        this.transmitter.press?.handleEvent(connection, message.event);
        this.handleEvent(message.event);
        break;
      case "servers":
        this.pool.servers = this.account.servers = message.servers;
        saveAccount(this.account);
        break;
      case "credentials":
        this.account.credentials = message.credentials;
        saveAccount(this.account);
        break;
      case "rejected":
        this.rejection = message.error;
    }
    this.updatePrimary();
    this.onChange?.();
  }

  /** Adopts a gateway's selection, and corrects it to match the profile. A console monitors each new group. */
  private applyProfile({ role, groups, receiveOnly, selection }: Profile): void {
    this.groups = groups;
    this.receiveOnlyGroups = receiveOnly;
    if (role) this.account.role = role;
    const newGroups = groups.filter((group) => !this.account.knownGroups?.includes(group));
    const retainedGroups = selection.scanned?.filter((group) => groups.includes(group)) ?? [];
    const scanned = [...new Set([...retainedGroups, ...(this.isDispatcher ? newGroups : [])])].slice(
      0,
      MAX_SCANNED_GROUPS,
    );
    const selected = groups.find((group) => group === selection.selected) ?? groups[0];
    this.account.knownGroups = groups;
    this.storeSelection(selection);
    const isCorrect =
      selected === selection.selected &&
      scanned.join() === (selection.scanned ?? []).join() &&
      this.isDispatcher === (selection.mixesAudio ?? false);
    if (!isCorrect) this.changeSelection({ selected, scanned, mixesAudio: this.isDispatcher });
  }

  private storeSelection(selection: Selection): void {
    if (selection.incidents?.some(({ group }) => !this.isIncident(group))) this.speaker.playTone("incident");
    this.account.selection = selection;
    saveAccount(this.account);
    this.onChange?.();
  }

  private handleEvent(event: HandsetEvent): void {
    if (event.type === "connected" || event.error) this.rejection = event.error;
    if (!event.group) return;
    const receiver = this.getReceiver(event.group);
    if (event.type === "joined" || event.type === "join_refused") receiver.refusalReason = event.reason;
    if (event.type === "burst_ended") receiver.endBurst(BigInt(event.token));
    const burst = event.type === "burst_started" ? receiver.startBurst(event) : undefined;
    if (burst?.isEmergency) this.speaker.playTone("emergency");
    if (burst && (burst.isEmergency || event.group === this.selection.selected)) this.speaker.stopReplay();
  }

  private handlePressChange(press: Press): void {
    if (press.phase === "requesting") this.updatePrimary();
    if (press.phase === "holding") this.getReceiver(press.group).fenceOwnToken(press.token);
    this.onChange?.();
  }

  private updatePrimary(): void {
    const press = this.transmitter.press;
    this.pool.choosePrimary((press?.isOpen ? press.group : this.selection.selected) ?? "");
    if (!this.pool.primary) return;
    press?.moveTo(this.pool.primary);
    // Only the primary's profile counts, because a standby that is cut off has an outdated one.
    const profile = this.pool.primary.takeProfile();
    if (profile) this.applyProfile(profile);
  }

  private handleTick(): void {
    const press = this.transmitter.press;
    press?.checkDeadlines();
    this.pool.maintainConnections((connection) => press?.usesConnection(connection) ?? false);
    this.updatePrimary();
    this.updateStatus();
    for (const [group, receiver] of this.receivers) {
      if (!this.isJoined(group)) receiver.endBurst();
    }
  }

  private updateStatus(): void {
    const usableCount = this.pool.connections.filter((connection) => connection.isUsable).length;
    if (usableCount > 0) {
      if (this.status === "offline") this.speaker.playTone("reconnected");
      this.status = "online";
      this.lastOnlineAt = readClock();
    } else if (this.status === "online" && readClock() - this.lastOnlineAt > OFFLINE_DELAY_MS) {
      this.speaker.playTone("disconnected");
      this.status = "offline";
    }
    const summary = [
      this.status,
      usableCount,
      this.pool.primary?.server.name,
      this.transmitter.recentFailure,
    ].join();
    if (summary !== this.lastSummary) this.onChange?.();
    this.lastSummary = summary;
  }
}
