import type { FallbackState } from "../protocol/protocol";

/** The fallback group of a site that is cut off. It is never stored, and never changes the selection. */
export class Fallback {
  state: FallbackState = {};
  /** Whether the user has chosen the fallback group although the selected one works. */
  isChosen = false;

  /** Returns whether state is a change. */
  applyState(state: FallbackState): boolean {
    if (JSON.stringify(state) === JSON.stringify(this.state)) return false;
    this.isChosen &&= state.group === this.state.group;
    this.state = state;
    return true;
  }

  /** Returns those of groups that the fallback group replaces. */
  listUnavailableGroups(groups: string[]): string[] {
    const { availableGroups = [], unavailableGroups } = this.state;
    if (unavailableGroups !== undefined) return unavailableGroups ?? [];
    return groups.filter((group) => !availableGroups.includes(group));
  }
}
