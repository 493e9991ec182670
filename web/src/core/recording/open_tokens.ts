import type { Account } from "../account/account_format";
import type { OpenRange } from "../protocol/protocol";

/** Equals maxOpenRanges of the gateway. A hold without frames stays open, so the oldest ranges are dropped. */
const MAX_OPEN_RANGES = 128;
const MAX_TOKEN = String(2n ** 64n - 1n);

/**
 * The tokens whose bursts the page has not accounted for: those after a group's last token, and those in the open
 * ranges. Reports arrive in any order and a burst can be uploaded late, so each token is closed by itself.
 */
export class OpenTokens {
  constructor(private readonly account: Pick<Account, "lastTokens" | "openRanges">) {
    this.setRanges(this.ranges); // Those of several tabs can exceed the limit.
  }

  get ranges(): OpenRange[] {
    return this.account.openRanges ?? [];
  }

  /** Returns the groups that have a last token. */
  listGroups(): string[] {
    return this.account.lastTokens?.map(([group]) => group) ?? [];
  }

  getLastToken(group: string): string | undefined {
    return this.account.lastTokens?.find(([name]) => name === group)?.[1];
  }

  isOpen(group: string, token: bigint): boolean {
    const lastToken = this.getLastToken(group);
    const isAfterLast = lastToken !== undefined && token > BigInt(lastToken);
    return isAfterLast || this.ranges.some((range) => containsToken(range, group, token));
  }

  /**
   * Opens the tokens of group after token, unless it has a last token. A group that has ended continues where it
   * did, because its tokens go on when its name is used again.
   */
  startGroup(group: string, token: bigint): void {
    if (this.getLastToken(group) !== undefined) return;
    const isEnded = ([name, , last]: OpenRange) => name === group && last === MAX_TOKEN;
    const endedRange = this.ranges.find(isEnded);
    this.setRanges(this.ranges.filter((range) => !isEnded(range)));
    this.setLastToken(group, endedRange ? BigInt(endedRange[1]) : token);
  }

  /** Keeps the tokens after lastToken open, of a group that can no longer be joined. Returns their range. */
  endGroup(group: string, lastToken: string): OpenRange {
    return this.addRange(group, lastToken, MAX_TOKEN);
  }

  addRange(...range: OpenRange): OpenRange {
    this.setRanges([...this.ranges, range]);
    return range;
  }

  /** Forgets the last tokens of the other groups, whose further bursts are not missed. */
  retainGroups(isRetained: (group: string) => boolean): void {
    this.account.lastTokens = this.account.lastTokens?.filter(([group]) => isRetained(group));
  }

  /** Records that token has been granted, so that it stays open if the user leaves group. */
  observeToken(group: string, token: bigint): void {
    const lastToken = this.getLastToken(group);
    if (lastToken === undefined || token <= BigInt(lastToken)) return;
    this.addRange(group, lastToken, String(token));
    this.setLastToken(group, token);
  }

  closeToken(group: string, token: bigint): void {
    const lastToken = this.getLastToken(group);
    if (lastToken !== undefined && token > BigInt(lastToken)) {
      this.observeToken(group, token - 1n);
      this.setLastToken(group, token);
    }
    const splitRange = (range: OpenRange): OpenRange[] => {
      if (!containsToken(range, group, token)) return [range];
      const parts: OpenRange[] = [
        [group, range[1], String(token - 1n)],
        [group, String(token), range[2]],
      ];
      return parts.filter(([, after, last]) => after !== last);
    };
    if (this.isOpen(group, token)) this.setRanges(this.ranges.flatMap(splitRange));
  }

  private setLastToken(group: string, token: bigint): void {
    this.account.lastTokens = [...new Map(this.account.lastTokens).set(group, String(token))];
  }

  private setRanges(ranges: OpenRange[]): void {
    this.account.openRanges = ranges.slice(-MAX_OPEN_RANGES);
  }
}

function containsToken([name, after, last]: OpenRange, group: string, token: bigint): boolean {
  return name === group && BigInt(after) < token && token <= BigInt(last);
}
