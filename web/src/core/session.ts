import type { Microphone } from "../audio/microphone";
import type { Speaker } from "../audio/speaker";
import type { Tone } from "../audio/tones";
import { getBurstOwnerId, saveAccount } from "./account/account";
import type { Account } from "./account/account_format";
import { CertificateRenewal } from "./account/certificate_renewal";
import { MissingKeyError, signDelegation } from "./account/identity";
import { AlarmCenter } from "./alarm/alarm_center";
import { isOpen } from "./alarm/alarms";
import { readClock } from "./base/clock";
import { OtherTabs } from "./base/other_tabs";
import { PrivateCalls } from "./call/private_calls";
import type { Connection, ConnectionListener } from "./connection/connection";
import { ConnectionPool } from "./connection/connection_pool";
import { BurstOutcomes } from "./floor/burst_outcomes";
import { BurstStore, MESSAGE_DATABASE } from "./floor/burst_store";
import { HeadsetButton } from "./floor/headset_button";
import type { Press } from "./floor/press";
import { Transmitter } from "./floor/transmitter";
import { isCallGroup } from "./group/call_groups";
import { DisplayNames } from "./group/display_names";
import { FloorWatch } from "./group/floor_watch";
import { Membership, type MembershipListener } from "./group/membership";
import type { HeardBurst } from "./group/talk_group";
import { GivenOrders } from "./order/given_orders";
import { HeardOrders } from "./order/heard_orders";
import {
  FALLBACK_PREFIX,
  Priority,
  type Floor,
  type Frame,
  type GatewayMessage,
  type OutputState,
  type Profile,
  type Rejection,
} from "./protocol/protocol";
import { Reception } from "./reception/reception";

/** A shorter outage is a failover, which is not announced. */
const OFFLINE_DELAY_MS = 1000;
/** How long a new page tries before it reports that it is offline, or that its groups are unconfirmed. */
const STARTUP_TIMEOUT_MS = 4000;
/** Parts of the state change with time alone, so the views are rendered at least this often. */
const REFRESH_INTERVAL_MS = 250;

/** The state of a signed-in page. src/view derives what is shown from it, after each onChange call. */
export class Session implements ConnectionListener, MembershipListener {
  readonly pool: ConnectionPool;
  readonly membership: Membership;
  readonly transmitter: Transmitter;
  readonly headsetButton: HeadsetButton;
  readonly reception: Reception;
  readonly alarms: AlarmCenter;
  readonly names: DisplayNames;
  readonly outcomes: BurstOutcomes;
  readonly heardOrders: HeardOrders;
  readonly givenOrders: GivenOrders;
  readonly privateCalls: PrivateCalls;
  status: "connecting" | "online" | "offline" = "connecting";
  /** True from an outage until a press could be granted again. A connection alone does not show that. */
  isRecovering = false;
  /** Why the servers refuse this page, if they do. */
  rejection: Rejection | undefined;
  onChange: (() => void) | undefined;
  /** Identifies this page load to the floor controllers, through whichever gateway. */
  private readonly instance = String(crypto.getRandomValues(new BigUint64Array(1))[0]);
  private readonly otherTabs: OtherTabs;
  private readonly floors: FloorWatch;
  private readonly renewal: CertificateRenewal;
  private readonly ticker = new Worker("/assets/ticker.js");
  private readonly lifetime = new AbortController();
  private readonly startedAt = readClock();
  private lastOnlineAt = this.startedAt;
  private nextRefreshAt = 0;
  private isFrozen = false;
  /** The latest press, and the order that it reads back. */
  private transmission: { press: Press; order: HeardBurst | undefined } | undefined;
  /** The user's latest choice of an audience, if beginSelection has not applied it yet. */
  private pendingSelection: { group?: string } | undefined;

  constructor(
    readonly account: Account,
    readonly speaker: Speaker,
    readonly microphone: Microphone,
  ) {
    const { signal } = this.lifetime;
    this.rejection = account.lostAccess;
    this.otherTabs = new OtherTabs(account.name, signal);
    this.pool = new ConnectionPool(
      { name: location.host, site: "", url: location.origin },
      account.servers,
      this,
      account.placement,
    );
    this.renewal = new CertificateRenewal(account, this.pool);
    this.names = new DisplayNames(this.pool);
    this.membership = new Membership(account, this);
    this.floors = new FloorWatch(this.pool, this.membership);
    this.outcomes = new BurstOutcomes(account);
    this.givenOrders = new GivenOrders(account, this.pool);
    this.membership.onChoice = () => {
      this.returnToSelection();
      this.followUserMove();
    };
    this.reception = new Reception(account, this.membership, speaker);
    this.privateCalls = new PrivateCalls(
      account,
      this.membership.calls,
      this.reception.catchUp.tokens,
      this.pool,
    );
    this.alarms = new AlarmCenter(account.name, this.pool, this, signal);
    const openAlarm = this.alarms.own.activeAlarms.at(-1);
    if (openAlarm) this.membership.resumeEmergency(openAlarm.group);
    this.heardOrders = new HeardOrders(account, this.membership, this.pool);
    this.transmitter = new Transmitter(
      microphone,
      (tone) => this.playTone(tone),
      (press) => this.handlePressChange(press),
    );
    this.headsetButton = new HeadsetButton(this.transmitter, (control) => this.pressTalk(control), signal);
    this.transmitter.bursts.onOutcome = (outcome) => this.outcomes.applyOutcome(outcome);
    this.transmitter.bursts.attachStore(new BurstStore(getBurstOwnerId(account), signal));
    const { recorder } = this.transmitter;
    recorder.messages.attachStore(new BurstStore(getBurstOwnerId(account), signal, MESSAGE_DATABASE));
    recorder.messages.onStored = (group, token) => this.reception.catchUp.tokens.closeToken(group, token);
    recorder.messages.findAudience = (group) => {
      const { incidents } = this.membership.selection;
      const replacedGroup = FALLBACK_PREFIX.test(group) ? this.membership.replacedGroup : undefined;
      const openedAtMs = incidents?.find(
        (incident) => incident.group === (replacedGroup ?? group),
      )?.openedAtMs;
      return { replacedGroup, incidentOpenedAt: openedAtMs ? new Date(openedAtMs).toISOString() : undefined };
    };
    recorder.mayTalkIn = (group) =>
      !this.hasLostAccess && !isCallGroup(group) && !this.membership.isReceiveOnly(group);
    for (const type of ["online", "offline"])
      addEventListener(type, () => this.pool.handleNetworkChange(), { signal });
    const handleFreezeChange = ({ type }: Event) => {
      this.isFrozen = type === "freeze";
      this.pool.connections.forEach((connection) => connection.sendPing());
    };
    for (const type of ["freeze", "resume"]) document.addEventListener(type, handleFreezeChange, { signal });
    addEventListener("resize", () => this.notifyChange(), { signal });
    addEventListener(
      "pagehide",
      ({ persisted }) => this.reception.handleUnload(this.pool.primary, !persisted),
      {
        signal,
      },
    );
    this.ticker.onmessage = () => this.handleTick();
    this.handleTick();
  }

  get isStarting(): boolean {
    return readClock() - this.startedAt < STARTUP_TIMEOUT_MS;
  }

  get isTransmitting(): boolean {
    return this.transmitter.isTransmitting;
  }

  get isUserWaiting(): boolean {
    const { activeAlarms } = this.alarms.own;
    return this.transmitter.isButtonDown || activeAlarms.some(({ state }) => state === "not_sent");
  }

  private get hasLostAccess(): boolean {
    return this.status !== "online" && (this.rejection === "revoked" || this.rejection === "expired");
  }

  get audioContext(): AudioContext {
    return this.speaker.analyser.context as AudioContext;
  }

  get outputState(): OutputState | undefined {
    if (this.isFrozen) return "suspended";
    return this.speaker.isBlocked ? "sound_off" : undefined;
  }

  /** The group that gets the user's speech. */
  get talkGroup(): string | undefined {
    return this.membership.talk.group || undefined;
  }

  /** A dispatcher queues ahead of crews. */
  private get talkPriority(): Priority {
    return this.membership.isDispatcher ? Priority.high : Priority.normal;
  }

  isJoined(group: string): boolean {
    return (
      this.status === "online" && this.pool.connections.some(({ joinedGroups }) => joinedGroups.has(group))
    );
  }

  /** Returns undefined if the floor of group is unknown. */
  getFloor(group: string): Floor | undefined {
    return this.floors.getFloor(group);
  }

  /** Requests the floor of talkGroup while control, such as a key or a button, is down. */
  pressTalk(control: string): void {
    this.pressControl(control, this.talkPriority);
  }

  /**
   * Returns a function that selects the group of a choice whose result the servers must supply first. It waits for the
   * end of a press, and has no effect after a later choice of a group, a call or an emergency.
   */
  beginSelection(): (group: string) => void {
    const selection: Session["pendingSelection"] = (this.pendingSelection = {});
    return (group) => {
      selection.group = group;
      this.updateTalkGroup();
    };
  }

  /** Moves Talk to a private call with peer, or rejects with a text for the user. */
  async startCall(peer: string): Promise<void> {
    this.pendingSelection = undefined;
    this.transmitter.suspendPress(this.talkPriority);
    try {
      if (await this.privateCalls.startCall(peer)) this.playTone("privateCall");
    } catch (error) {
      if (!this.transmitter.waitingPress) this.playTone("refused");
      throw error;
    } finally {
      this.updateTalkGroup();
      this.notifyChange();
    }
  }

  /** A press in progress was meant for the call, and so ends too. */
  endCall(): void {
    this.transmitter.suspendPress(this.talkPriority);
    this.transmitter.refuseWaitingPress();
    this.privateCalls.endCall();
    this.updateTalkGroup();
  }

  /** Is pressTalk for an order. */
  pressOrder(control: string): void {
    this.pressControl(control, Priority.high, true);
  }

  /** Raises an alarm, which needs no group, connection or floor, and with a control pre-empts like pressTalk. */
  pressEmergency(control: string | undefined): void {
    this.returnToSelection();
    this.membership.selectEmergencyGroup();
    this.alarms.raiseAlarm(this.talkGroup ?? "");
    if (control === undefined) {
      this.followUserMove();
      return;
    }
    // A request that cannot pre-empt would only give up the hold, or the queue position, of the open one.
    const { press } = this.transmitter;
    const limit =
      press?.isOpen && press.group === this.talkGroup
        ? this.membership.priorityLimits.get(press.group)
        : undefined;
    const keepsPress = press && limit && (press.token !== 0n || limit <= press.priority);
    this.pressControl(control, keepsPress ? press.priority : Priority.emergency);
  }

  close(): void {
    this.transmitter.press?.end();
    this.transmitter.recorder.finish(true);
    this.speaker.replay.stop();
    this.ticker.terminate();
    this.pool.close();
    this.lifetime.abort();
  }

  notifyChange(): void {
    this.nextRefreshAt = readClock() + REFRESH_INTERVAL_MS;
    this.onChange?.();
  }

  playTone(tone: Tone): void {
    this.speaker.playTone(tone);
  }

  handleSelectionChange(isLocal: boolean): void {
    this.reception.monitoredTokens.handleSelectionChange(isLocal);
    saveAccount(this.account);
    if (isLocal)
      this.pool.connections.forEach((connection) => connection.sendSelection(this.membership.selection));
    this.notifyChange();
  }

  getHello() {
    return {
      instance: this.instance,
      hasOtherTabs: this.otherTabs.mayExist,
      selection: this.membership.selection,
      lastTokens: this.account.lastTokens?.filter(([group]) => this.membership.isMonitored(group)),
    };
  }

  listOpenRanges() {
    return this.reception.catchUp.tokens.ranges;
  }

  signDelegation(request: string, gatewayUrl: string) {
    const hasAlarm = this.alarms.own.alarms.some(isOpen);
    return signDelegation(this.account, request, gatewayUrl, hasAlarm).catch((error: unknown) => {
      console.warn("Signing a delegation failed:", error);
      if (error instanceof MissingKeyError) this.rejection = "missing_key";
      if (error instanceof RangeError) this.rejection = "clock";
      return undefined;
    });
  }

  listGreetings() {
    return this.alarms.own.listMessages();
  }

  handleFrame(frame: Frame, expiry: number): void {
    this.reception.handleFrame(frame, expiry, this.transmitter.isTalking);
    if (isCallGroup(frame.group)) this.membership.updateTalkGroup();
  }

  handleMessage(connection: Connection, message: GatewayMessage): void {
    switch (message.type) {
      case "event": {
        const { event } = message;
        if (event.type === "connected" || event.rejection) this.setRejection(event.rejection);
        if (event.alarm) this.alarms.applyReports([event.alarm], false);
        this.transmitter.handleEvent(connection, event);
        if (event.type === "joined" && this.reception.getReceiver(event.group).refusalReason)
          this.requestMissedBursts(event.group);
        if (event.group) this.reception.handleEvent(event);
        if (event.requestsConfirmation)
          this.reception.handleEndRequest(connection, event, this.pool.connections);
        break;
      }
      case "floor":
        this.reception.monitoredTokens.handleFloor(message.floor);
        break;
      case "alarms":
        this.alarms.applyReports(message.alarms, true);
        break;
      case "acknowledgement_refused":
        this.alarms.board.discardAcknowledgement(message.alarm);
        break;
      case "servers":
        this.account.servers = this.pool.addServers(message.servers);
        saveAccount(this.account);
        break;
      case "placement":
        this.account.placement = this.pool.applyPlacement(message.servers, connection);
        saveAccount(this.account);
        break;
      case "renewal_due":
        this.renewal.handleNotice(connection, message.issuedAt);
        break;
      case "rejected":
        // Any other cause concerns only this connection, such as a hello that timed out.
        if (message.rejection === "version") this.rejection = message.rejection;
    }
    this.updatePrimary();
    this.nextRefreshAt = 0;
  }

  private setRejection(rejection: Rejection | undefined): void {
    this.rejection = rejection;
    const lostAccess = rejection === "revoked" || rejection === "expired" ? rejection : undefined;
    if (lostAccess === this.account.lostAccess) return;
    this.account.lostAccess = lostAccess;
    saveAccount(this.account);
  }

  private returnToSelection(): void {
    this.pendingSelection = undefined;
    this.privateCalls.endCall();
    this.heardOrders.skipReadBack();
  }

  private pressControl(control: string, priority: Priority, requestsOrder = false): void {
    if (!this.transmitter.isButtonDown) this.membership.applyAnnouncedMove();
    const group = this.privateCalls.attempt ? undefined : this.talkGroup;
    if (this.talkGroup) this.membership.talk.beginTransmission(priority === Priority.emergency);
    this.transmitter.pressButton(control, group, priority, requestsOrder);
    this.updateTalkGroup();
  }

  /** Continues a press in the group to which the user has just moved Talk, as a further burst. */
  private followUserMove(): void {
    if (this.transmitter.press?.group !== this.talkGroup) this.transmitter.suspendPress(this.talkPriority);
    this.updateTalkGroup();
  }

  /** Moves Talk while the user is not transmitting, and starts a press that has waited for its group. */
  private updateTalkGroup(): void {
    const { membership, transmitter, privateCalls } = this;
    const { talk } = membership;
    const { own } = this.alarms;
    if (own.activeAlarms.length === 0) {
      if (own.isWithdrawnIn(talk.group)) talk.withdrawEmergency();
      else talk.acknowledgeEmergency(readClock());
    }
    if (privateCalls.expireFailure(transmitter.isButtonDown)) this.playTone("callEnded");
    if (!transmitter.isButtonDown && !transmitter.isPressInUse) {
      talk.endTransmission(readClock());
      if (this.pendingSelection?.group) membership.selectGroup(this.pendingSelection.group);
    }
    membership.updateTalkGroup();
    membership.calls.checkTimeouts();
    if (!transmitter.waitingPress || (privateCalls.attempt && !privateCalls.attempt.failure)) return;
    // An emergency that precedes the first profile waits for its group.
    const isEmergency = transmitter.waitingPress.priority === Priority.emergency;
    if (isEmergency && !membership.isConfirmed && !this.talkGroup) return;
    if (isEmergency) membership.selectEmergencyGroup();
    if (privateCalls.attempt || !this.talkGroup) {
      transmitter.refuseWaitingPress();
      return;
    }
    talk.beginTransmission(isEmergency);
    transmitter.resumePress(this.talkGroup);
  }

  private handlePressChange(press: Press): void {
    if (press !== this.transmission?.press && press === this.transmitter.press) {
      const order = this.membership.talk.beginTransmission(press.priority === Priority.emergency);
      this.transmission = { press, order };
    }
    if (press.phase === "requesting") this.updatePrimary();
    if (this.status !== "online") this.transmitter.handleOffline();
    if (press.phase === "holding") this.reception.handleOwnHold(press.group, press.token);
    if (press.reason && !this.transmitter.recorder.isRecording) this.headsetButton.release();
    if (press === this.transmission?.press && this.transmission.order)
      this.heardOrders.handlePress(press, this.transmission.order);
    this.givenOrders.handlePress(press);
    this.notifyChange();
  }

  private updatePrimary(): void {
    const press = this.transmitter.press;
    this.pool.assignModes((press?.isOpen ? press.group : this.membership.selection.selected) ?? "");
    if (!this.pool.primary) return;
    press?.moveTo(this.pool.primary);
    press?.copyOverdueFrames(this.pool.findConnection(true));
    this.membership.applyFallback(this.pool.primary.fallback);
    // Only the primary's profile counts, because a standby that is cut off has an outdated one.
    const profile = this.pool.primary.takeProfile();
    if (profile) this.applyProfile(profile, this.pool.primary);
  }

  /**
   * The page may have missed the last bursts of an incident that has ended, and any burst of a group that is new
   * to it. A new gateway cannot know that.
   */
  private applyProfile(profile: Profile, primary: Connection): void {
    const { knownGroups } = this.account;
    const { tokens } = this.reception.catchUp;
    const lastTokens = new Map(this.account.lastTokens);
    const previousIncidents = this.membership.selection.incidents ?? [];
    if (profile.calls !== undefined && !this.membership.isOutdated(profile))
      for (const group of this.privateCalls.applyCalls(profile.calls ?? [])) this.requestMissedBursts(group);
    this.membership.applyProfile(profile);
    this.reception.monitoredTokens.handleProfile(profile);
    for (const { group } of previousIncidents) {
      const lastToken = lastTokens.get(group);
      if (lastToken === undefined || this.membership.isMonitored(group) || profile.groups.includes(group))
        continue;
      const openRanges = [tokens.endGroup(group, lastToken)];
      primary.send({ type: "mode", mode: "primary", openRanges });
    }
    if (!knownGroups) return;
    for (const group of this.membership.groups) {
      const isKnown = knownGroups.includes(group) || this.membership.isFallback(group);
      if (isKnown || !this.membership.isMonitored(group)) continue;
      tokens.startGroup(group, 0n);
      this.requestMissedBursts(group);
    }
  }

  /** A gateway reports only the bursts since it joined group, unless it is given the page's last token. */
  private requestMissedBursts(group: string): void {
    const lastToken = this.reception.catchUp.tokens.getLastToken(group);
    if (lastToken !== undefined)
      this.pool.primary?.send({ type: "mode", mode: "primary", lastTokens: [[group, lastToken]] });
  }

  private handleTick(): void {
    const { press, isButtonDown, isTransmitting } = this.transmitter;
    this.pool.maintainConnections(press);
    this.updatePrimary();
    this.transmitter.checkDeadlines();
    this.updateStatus();
    if (this.status !== "online") this.transmitter.handleOffline();
    this.reception.handleTick(this.status === "online" ? this.pool.connections : [], this.pool.primary);
    this.alarms.handleTick(isTransmitting, this.membership.isDispatcher, this.hasLostAccess);
    const { messages } = this.transmitter.recorder;
    messages.withholdEmergencies((group) => this.alarms.own.isWithdrawnIn(group));
    const fallback = this.membership.fallback.state;
    if (this.status === "online")
      messages.sendMessages(this.pool, fallback.isActive ? fallback.group : undefined);
    for (const uploads of [this.transmitter.bursts, messages.uploads]) {
      const isUplinkBusy = isTransmitting || this.pool.connections.some(({ unsentUpload }) => unsentUpload);
      uploads.uploadNextBurst(isUplinkBusy ? undefined : this.pool.findConnection(true));
    }
    this.speaker.replay.advance(isButtonDown);
    this.followReplayedCall();
    this.updateOrders();
    this.updateTalkGroup();
    if (readClock() < this.nextRefreshAt) return;
    this.reception.catchUp.saveChanges(readClock());
    this.membership.expireChanges();
    const { monitoredTokens } = this.reception;
    if (this.pool.primary) monitoredTokens.applyFloors(this.pool.primary);
    if (this.pool.primary?.isUsable) void this.privateCalls.checkEndedCall(this.pool.primary);
    this.floors.updateWatches(monitoredTokens.listDepartedGroups());
    void this.otherTabs.queryLocks(() => this.reportOtherTabs());
    void this.names.fetchRequestedNames();
    if (this.membership.isConfirmed && this.pool.primary && !isButtonDown)
      this.renewal
        .renewIfDue()
        .catch((error: unknown) => console.warn("Renewing the certificate failed:", error));
    this.notifyChange();
  }

  /** Lets the user answer the private call that is being replayed. Nothing moves the talk button of a console. */
  private followReplayedCall(): void {
    const { calls, isDispatcher } = this.membership;
    const replay = this.speaker.replay.current;
    if (replay?.phase !== "playing") return;
    const peer = calls.noteReplay(replay.recording.group, replay.recording.token, !isDispatcher);
    if (peer !== undefined) this.privateCalls.resumeCall(peer);
  }

  private updateOrders(): void {
    const { lastHeard, catchUp } = this.reception;
    if (lastHeard?.burst.isOrder && lastHeard.burst.isAudible) {
      const { talker, token, startedAt } = lastHeard.burst;
      this.heardOrders.notePlaying(
        {
          group: lastHeard.group,
          token: String(token),
          talker,
          startedAt: startedAt.toISOString(),
        },
        false,
      );
    }
    // An order that the user plays from the history, and had not missed, asks for no answer.
    const replay = this.speaker.replay.current;
    if (replay?.phase === "playing" && replay.recording.isOrder && catchUp.isMissed(replay.recording))
      this.heardOrders.notePlaying(replay.recording, true);
    if (this.status !== "online") return;
    void this.heardOrders.sendAnswers();
    this.givenOrders.pollStatuses();
  }

  private reportOtherTabs(): void {
    for (const connection of this.pool.connections)
      connection.send({ type: "mode", mode: connection.mode, hasOtherTabs: this.otherTabs.mayExist });
  }

  private updateStatus(): void {
    const hasTimedOut =
      this.status === "online" ? readClock() - this.lastOnlineAt > OFFLINE_DELAY_MS : !this.isStarting;
    if (this.pool.connections.some((connection) => connection.isUsable)) {
      this.status = "online";
      this.lastOnlineAt = readClock();
    } else if (hasTimedOut && this.status !== "offline") {
      this.playTone("disconnected");
      this.status = "offline";
      this.isRecovering = true;
    }
    const { talkGroup } = this.membership;
    const hasService = this.status === "online" && (!talkGroup || this.getFloor(talkGroup)?.isAvailable);
    if (!this.isRecovering || !hasService) return;
    this.isRecovering = false;
    this.playTone("reconnected");
  }
}
