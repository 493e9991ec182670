import type { Tone } from "../../audio/tones";
import type { Account, TalkGroupChange } from "../account/account_format";
import { readClock } from "../base/clock";
import type { Assignment, FallbackState, Priority, Profile, Selection } from "../protocol/protocol";
import { CallGroups, isCallGroup } from "./call_groups";
import { Fallback } from "./fallback";
import { TalkGroupState } from "./talk_group";

/** Equals client.MaxScannedGroups. */
export const MAX_SCANNED_GROUPS = 200;
const MAX_RECENT_GROUPS = 8;
const MAX_FORMER_GROUPS = 32;
/** Once the handset's record changes again, it has this long to catch up with the groups' records. */
const PROFILE_CATCH_UP_MS = 30_000;

/** A membership of this handset that the page has changed through the admin API. */
export type MembershipChange = "added" | "added_to_incident" | "removed";

export interface MembershipListener {
  playTone(tone: Tone): void;
  /** Stores the account. If isLocal, the gateways do not have its selection yet. */
  handleSelectionChange(isLocal: boolean): void;
}

/** The handset's groups and which of them are selected and scanned. The state is in the account. */
export class Membership {
  /** False while the groups are those of an earlier page load, as when the handset's record has no majority. */
  isConfirmed = false;
  /** Has the groups in which an emergency is known not to pre-empt. */
  priorityLimits = new Map<string, Priority>();
  /** Called when the user has selected a group. */
  onChoice: (() => void) | undefined;
  readonly talk = new TalkGroupState();
  readonly fallback = new Fallback();
  readonly calls = new CallGroups(
    (tone) => this.listener.playTone(tone),
    this.talk,
    (group, burst) => this.setUnansweredCall(group, burst),
  );
  private profileVersion = "";
  private profileGroups: string[];
  /**
   * The changes that a group's record has confirmed and no profile has shown yet, by group. The handset's
   * record is in another range, which may have no majority.
   */
  private readonly pendingChanges = new Map<string, { change: MembershipChange; expiresAt: number }>();

  constructor(
    private readonly account: Account,
    private readonly listener: MembershipListener,
  ) {
    this.profileGroups = this.groups;
    this.talk.selectGroup(this.chosenGroup);
  }

  get selection(): Selection {
    return this.account.selection ?? {};
  }

  get assigned(): Assignment {
    return this.selection.assigned ?? {};
  }

  get groups(): string[] {
    const { group } = this.fallback.state;
    const { knownGroups = [] } = this.account;
    return group ? [group, ...knownGroups] : knownGroups;
  }

  /** The selected group, or the fallback group that replaces it. */
  get talkGroup(): string | undefined {
    return this.talk.applyFallback(this.chosenGroup) || undefined;
  }

  /** The group for which speech in the fallback group is meant. None if a user outside the cut has chosen that group. */
  get replacedGroup(): string | undefined {
    const { isChosen, state } = this.fallback;
    if (isChosen && !state.isActive) return undefined;
    const group = this.talk.replacedGroup;
    return group === "" || this.isFallback(group) ? this.selection.selected : group;
  }

  private get chosenGroup(): string {
    return (this.fallback.isChosen ? this.fallback.state.group : this.selection.selected) ?? "";
  }

  get formerGroups(): string[] {
    return this.account.formerGroups?.filter((group) => !this.groups.includes(group)) ?? [];
  }

  get isDispatcher(): boolean {
    return this.account.role !== "crew";
  }

  get isScanListFull(): boolean {
    return (this.selection.scanned?.length ?? 0) >= MAX_SCANNED_GROUPS;
  }

  isIncident(group: string): boolean {
    return this.isFollowedIncident(group) || this.pendingChanges.get(group)?.change === "added_to_incident";
  }

  isFallback(group: string): boolean {
    return group === this.fallback.state.group;
  }

  isBroadcast(group: string): boolean {
    return this.assigned.broadcastGroups?.includes(group) ?? false;
  }

  /** Returns whether the handset hears group whatever the user chooses. */
  isAssigned(group: string): boolean {
    const { homeGroup, scanGroups = [] } = this.assigned;
    return (
      group === homeGroup || scanGroups.includes(group) || this.isBroadcast(group) || this.isFallback(group)
    );
  }

  /** Equals client.Selection.MaySelect. */
  maySelect(group: string): boolean {
    const { isLocked, homeGroup, emergencyGroup } = this.assigned;
    return (
      !isLocked ||
      group === homeGroup ||
      group === emergencyGroup ||
      this.isIncident(group) ||
      this.isFallback(group)
    );
  }

  isReceiveOnly(group: string): boolean {
    return this.account.receiveOnlyGroups?.includes(group) ?? false;
  }

  isScanned(group: string): boolean {
    return this.selection.scanned?.includes(group) ?? false;
  }

  /** Returns whether the selection makes the gateways join group. */
  isMonitored(group: string): boolean {
    const isWorkingGroup = this.selection.incidents?.some(({ previous }) => previous === group) ?? false;
    return (
      group === this.selection.selected ||
      this.isScanned(group) ||
      this.isAssigned(group) ||
      this.isFollowedIncident(group) ||
      this.calls.isActive(group) ||
      group === this.talk.openEmergencyGroup ||
      isWorkingGroup
    );
  }

  selectGroup(group: string): void {
    this.talk.selectGroup(group);
    this.account.talkGroupChange = undefined;
    this.account.emergencyGroup = undefined;
    this.fallback.isChosen = this.isFallback(group);
    this.setSelection(this.fallback.isChosen ? this.selection : { ...this.selection, selected: group }, true);
    this.onChoice?.();
  }

  /** Applies the timeouts, the selection and the fallback to Talk, and announces a move unless hasPlayedTone. */
  updateTalkGroup(hasPlayedTone = false): void {
    const { talk, fallback, groups } = this;
    const { group: fallbackGroup = "", isActive } = fallback.state;
    talk.setSelected(this.chosenGroup);
    talk.setFallback(isActive ? fallbackGroup : "", fallback.listUnavailableGroups(groups));
    talk.removeGroups(
      (group) => !isCallGroup(group) && (!groups.includes(group) || this.isReceiveOnly(group)),
    );
    talk.expireClaims(readClock());
    const [previous, next] = [talk.group, talk.pendingMove];
    if (next === undefined) return;
    // A call has its own tone, and a tone would mask the first words of an order.
    const isAnnounced =
      hasPlayedTone || isCallGroup(next) || (next === talk.awaitedOrder?.group && !isCallGroup(previous));
    if (this.isFallback(next)) this.listener.playTone("fallback");
    else if (!isAnnounced && previous !== "")
      this.listener.playTone(isCallGroup(previous) ? "callEnded" : "groupChanged");
    talk.confirmMove(next);
  }

  /** Makes the move that the notice has promised for the next press, which can precede the end of the last one. */
  applyAnnouncedMove(): void {
    if (this.account.talkGroupChange?.previousGroup !== this.talk.group) return;
    this.talk.endTransmission(readClock());
    if (this.talk.pendingMove === this.selection.selected) this.updateTalkGroup();
  }

  /** Keeps burst as the unanswered call of group, or removes that call if burst is undefined. */
  setUnansweredCall(group: string, burst?: { talker: string; token: string }): void {
    const { unansweredCalls = [] } = this.account;
    const others = unansweredCalls.filter((call) => call.group !== group);
    if (!burst && others.length === unansweredCalls.length) return;
    this.account.unansweredCalls = burst
      ? [...others, { ...burst, group, startedAt: new Date().toISOString() }]
      : others;
    this.listener.handleSelectionChange(false);
  }

  applyFallback(state: FallbackState): void {
    if (!this.fallback.applyState(state)) return;
    this.updateTalkGroup();
    // The page may be closed when the fallback group ends.
    if (state.group) this.addFormerGroups([state.group]);
    this.listener.handleSelectionChange(false);
  }

  /** Equals client.Handset.SelectEmergencyGroup. */
  selectEmergencyGroup(): void {
    const { selected } = this.selection;
    const { emergencyGroup, broadcastGroups = [] } = this.assigned;
    const openGroup = this.talk.openEmergencyGroup;
    if (openGroup && openGroup === (emergencyGroup ?? openGroup)) {
      this.talk.continueEmergency(openGroup);
      return;
    }
    this.fallback.isChosen &&= !emergencyGroup;
    if (emergencyGroup) this.moveTalk(emergencyGroup, "emergency");
    else if (selected === undefined || this.isReceiveOnly(selected)) {
      const broadcastGroup = broadcastGroups.find((group) => this.mayTalk(group));
      this.moveTalk(this.findTalkGroup(this.selection, this.groups) ?? broadcastGroup, "receive_only");
    }
    this.talk.startEmergency(this.chosenGroup);
    this.account.emergencyGroup = this.selection.selected;
    this.listener.handleSelectionChange(false);
  }

  /** Continues the emergency of an earlier page load, whose alarm is open in alarmGroup, unless the user has left it. */
  resumeEmergency(alarmGroup: string): void {
    const group = this.account.emergencyGroup ?? (alarmGroup === this.selection.selected ? alarmGroup : "");
    if (group !== "") this.talk.continueEmergency(group);
  }

  toggleScan(group: string): void {
    const others = this.selection.scanned?.filter((name) => name !== group) ?? [];
    const scanned = this.isScanned(group) ? others : [...others, group];
    this.setSelection({ ...this.selection, scanned }, true);
  }

  dismissTalkGroupChange(): void {
    this.account.talkGroupChange = undefined;
    this.listener.handleSelectionChange(false);
  }

  /** Shows text until it is dismissed, which undefined does. */
  showNotice(text: string | undefined): void {
    this.account.groupNotice = text;
    this.listener.handleSelectionChange(false);
  }

  /** A new primary gateway can be behind the previous one. */
  isOutdated({ version }: Profile): boolean {
    return version < this.profileVersion;
  }

  applyProfile(profile: Profile): void {
    const { role, groups, receiveOnly, priorityLimits, selection, version, endedGroups = [] } = profile;
    if (this.isOutdated(profile)) return;
    const hasRecordChanged = this.isConfirmed && version > this.profileVersion;
    for (const [group, pending] of this.pendingChanges) {
      if (hasRecordChanged)
        pending.expiresAt = Math.min(pending.expiresAt, readClock() + PROFILE_CATCH_UP_MS);
      if (groups.includes(group) === (pending.change !== "removed")) this.pendingChanges.delete(group);
    }
    this.profileVersion = version;
    this.profileGroups = groups;
    this.isConfirmed = true;
    this.priorityLimits = new Map(priorityLimits);
    if (role) this.account.role = role;
    this.addFormerGroups(endedGroups.map(([group]) => group));
    // A roster adds a handset to its groups in any order, so its first group may be a receive-only one.
    const hadNoTalkGroup = this.groups.length > 0 && this.groups.every((group) => this.isReceiveOnly(group));
    this.account.receiveOnlyGroups = receiveOnly;
    this.updateGroups(selection);
    const { selected = "" } = this.selection;
    if (!hadNoTalkGroup || !this.isReceiveOnly(selected) || selected === this.assigned.homeGroup) return;
    this.moveTalk(this.findTalkGroup(this.selection, this.groups), "receive_only");
    this.updateTalkGroup();
  }

  /** Applies a change that the admin API has confirmed, without waiting for the profile. */
  applyChange(groups: string[], change: MembershipChange): void {
    for (const group of groups) {
      const isInProfile = this.isConfirmed && this.profileGroups.includes(group) === (change !== "removed");
      if (isInProfile) this.pendingChanges.delete(group);
      else this.pendingChanges.set(group, { change, expiresAt: Infinity });
    }
    this.updateGroups(this.selection);
  }

  /** Drops the changes that the profile will never show, because someone else has reverted them. */
  expireChanges(): void {
    const expired = [...this.pendingChanges].filter(([, { expiresAt }]) => readClock() >= expiresAt);
    for (const [group] of expired) this.pendingChanges.delete(group);
    if (expired.length > 0) this.updateGroups(this.selection);
  }

  private addFormerGroups(groups: string[]): void {
    const { formerGroups = [], knownGroups = [] } = this.account;
    const earlier = formerGroups.filter((group) => !knownGroups.includes(group));
    this.account.formerGroups = [...new Set([...groups, ...earlier])].slice(0, MAX_FORMER_GROUPS);
  }

  /** Selects group. The previous group stays audible. */
  private moveTalk(group: string | undefined, cause: TalkGroupChange["cause"]): void {
    const { selected: previousGroup, scanned = [] } = this.selection;
    if (group === undefined || group === previousGroup) return;
    const needsScan =
      previousGroup !== undefined &&
      !(this.isIncident(previousGroup) || this.isScanned(previousGroup) || this.isAssigned(previousGroup)) &&
      !this.isScanListFull;
    this.account.talkGroupChange = previousGroup === undefined ? undefined : { previousGroup, cause };
    this.setSelection(
      { ...this.selection, selected: group, scanned: needsScan ? [...scanned, previousGroup] : scanned },
      true,
    );
  }

  private mayTalk(group: string): boolean {
    return !this.isReceiveOnly(group) && this.maySelect(group);
  }

  private isFollowedIncident(group: string): boolean {
    return this.selection.incidents?.some((incident) => incident.group === group) ?? false;
  }

  private listGroups(): string[] {
    const listChanged = (change: MembershipChange) =>
      [...this.pendingChanges].filter(([, pending]) => pending.change === change).map(([group]) => group);
    const unchanged = this.profileGroups.filter((group) => !this.pendingChanges.has(group));
    return [...listChanged("added_to_incident"), ...unchanged, ...listChanged("added")];
  }

  /** Returns one of groups in which the handset may talk. */
  private findTalkGroup(selection: Selection, groups: string[]): string | undefined {
    return this.listCandidates(selection, groups).find((group) => this.mayTalk(group));
  }

  /** Returns those of groups that the page may select by itself. It prefers those that the user has worked in. */
  private listCandidates({ incidents = [], scanned = [], assigned }: Selection, groups: string[]): string[] {
    const displacedGroups = incidents.flatMap(({ previous }) => previous ?? []).reverse();
    const { recentGroups = [] } = this.account;
    const preferred = [...displacedGroups, assigned?.homeGroup ?? "", ...recentGroups, ...scanned, ...groups];
    const members = new Set(groups);
    return preferred.filter((group) => members.has(group) && !assigned?.broadcastGroups?.includes(group));
  }

  /** Adopts selection, and corrects it to match the groups. A console monitors each new group. */
  private updateGroups(selection: Selection): void {
    const groups = this.listGroups();
    const newGroups = this.isDispatcher ? groups.filter((group) => !this.groups.includes(group)) : [];
    const retainedGroups = selection.scanned?.filter((group) => groups.includes(group)) ?? [];
    const scanned = [...new Set([...retainedGroups, ...newGroups])].slice(0, MAX_SCANNED_GROUPS);
    const selected = groups.includes(selection.selected ?? "")
      ? selection.selected
      : (this.findTalkGroup(selection, groups) ?? this.listCandidates(selection, groups)[0]);
    const isCorrect =
      selected === selection.selected &&
      scanned.join() === (selection.scanned ?? []).join() &&
      this.isDispatcher === (selection.mixesAudio ?? false);
    const corrected = { ...selection, selected, scanned, mixesAudio: this.isDispatcher };
    const hasNewIncident = corrected.incidents?.some(({ group }) => !this.isIncident(group)) ?? false;
    if (hasNewIncident) this.listener.playTone("incident");
    this.noteChangeCause(corrected, groups);
    this.account.knownGroups = groups;
    this.setSelection(corrected, !isCorrect);
    this.updateTalkGroup(hasNewIncident);
  }

  private setSelection(selection: Selection, isLocal: boolean): void {
    const previous = this.selection.selected;
    if (previous !== undefined && previous !== selection.selected) {
      const recentGroups = new Set([previous, ...(this.account.recentGroups ?? [])]);
      this.account.recentGroups = [...recentGroups].slice(0, MAX_RECENT_GROUPS);
    }
    this.account.selection = selection;
    this.listener.handleSelectionChange(isLocal);
  }

  /** Keeps a notice whenever the talk button is about to reach other people. */
  private noteChangeCause(next: Selection, groups: string[]): void {
    const previous = this.selection.selected;
    if (previous === undefined || previous === next.selected) return;
    const lossCause = this.isIncident(previous) ? "incident_ended" : "removed";
    const isIncidentNext = next.incidents?.some(({ group }) => group === next.selected) ?? false;
    const changeCause = isIncidentNext ? "incident_opened" : "profile";
    const cause = groups.includes(previous) ? changeCause : lossCause;
    this.account.talkGroupChange = { previousGroup: previous, cause };
  }
}
