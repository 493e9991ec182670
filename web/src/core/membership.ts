import type { Tone } from "../audio/tones";
import type { Account } from "./account";
import type { Profile, Selection } from "./protocol";

/** Equals client.MaxScannedGroups. */
export const MAX_SCANNED_GROUPS = 200;

export interface MembershipListener {
  playTone(tone: Tone): void;
  /** Stores the account. If isLocal, the gateways do not have its selection yet. */
  handleSelectionChange(isLocal: boolean): void;
}

/** The handset's groups and which of them are selected and scanned. The state is in the account. */
export class Membership {
  /** False while the groups are those of an earlier page load, as when the handset's record has no majority. */
  isConfirmed = false;
  private profileVersion = "";

  constructor(
    private readonly account: Account,
    private readonly listener: MembershipListener,
  ) {}

  get selection(): Selection {
    return this.account.selection ?? {};
  }

  get groups(): string[] {
    return this.account.knownGroups ?? [];
  }

  get isDispatcher(): boolean {
    return this.account.role !== "crew";
  }

  get isScanListFull(): boolean {
    return (this.selection.scanned?.length ?? 0) >= MAX_SCANNED_GROUPS;
  }

  isIncident(group: string): boolean {
    return this.selection.incidents?.some((incident) => incident.group === group) ?? false;
  }

  isScanned(group: string): boolean {
    return this.selection.scanned?.includes(group) ?? false;
  }

  /** Returns whether the selection makes the gateways join group. */
  isMonitored(group: string): boolean {
    const isWorkingGroup = this.selection.incidents?.some(({ previous }) => previous === group) ?? false;
    return (
      group === this.selection.selected || this.isScanned(group) || this.isIncident(group) || isWorkingGroup
    );
  }

  selectGroup(group: string): void {
    this.changeSelection({ selected: group });
  }

  toggleScan(group: string): void {
    const others = this.selection.scanned?.filter((name) => name !== group) ?? [];
    const scanned = this.isScanned(group) ? others : [...others, group];
    this.changeSelection({ scanned });
  }

  /** Shows text until it is dismissed, which undefined does. */
  showNotice(text: string | undefined): void {
    this.account.groupNotice = text;
    this.listener.handleSelectionChange(false);
  }

  /** Adopts a gateway's selection, and corrects it to match the profile. A console monitors each new group. */
  applyProfile({ role, groups, receiveOnly, selection, version }: Profile): void {
    if (version < this.profileVersion) return; // A new primary gateway can be behind the previous one.
    this.profileVersion = version;
    if (role) this.account.role = role;
    const newGroups = this.isDispatcher ? groups.filter((group) => !this.groups.includes(group)) : [];
    const retainedGroups = selection.scanned?.filter((group) => groups.includes(group)) ?? [];
    const scanned = [...new Set([...retainedGroups, ...newGroups])].slice(0, MAX_SCANNED_GROUPS);
    const selected = groups.find((group) => group === selection.selected) ?? groups[0];
    const isCorrect =
      selected === selection.selected &&
      scanned.join() === (selection.scanned ?? []).join() &&
      this.isDispatcher === (selection.mixesAudio ?? false);
    const corrected = { ...selection, selected, scanned, mixesAudio: this.isDispatcher };
    this.announceChange(corrected, groups);
    Object.assign(this.account, {
      knownGroups: groups,
      receiveOnlyGroups: receiveOnly,
      selection: corrected,
    });
    this.isConfirmed = true;
    this.listener.handleSelectionChange(!isCorrect);
  }

  private changeSelection(change: Selection): void {
    this.account.selection = { ...this.selection, ...change };
    this.listener.handleSelectionChange(true);
  }

  /** Tells the user about a new incident, and whenever the talk button is about to reach other people. */
  private announceChange(next: Selection, groups: string[]): void {
    const previous = this.selection.selected;
    const hasMoved = previous !== undefined && previous !== next.selected;
    const hasNewIncident = next.incidents?.some(({ group }) => !this.isIncident(group)) ?? false;
    if (hasNewIncident || hasMoved) this.listener.playTone(hasNewIncident ? "incident" : "groupChanged");
    if (!hasMoved) return;
    const lossText = this.isIncident(previous)
      ? `Incident ${previous} has ended for you.`
      : `You are no longer in ${previous}.`;
    this.account.groupNotice = groups.includes(previous) ? "A dispatcher opened an incident." : lossText;
  }
}
