import { readClock, type ClockOffset } from "../base/clock";

/** "unknown": the lease is over if the wall clock's latest jumps were a suspend, and valid if they were steps. */
export type LeaseState = "valid" | "unknown" | "expired";

/** The lease of one press. Each expiry stays on its gateway's clock, so that a later clock sample corrects it. */
export class Lease {
  private readonly expiries = new Map<ClockOffset, number>();

  /** Records that the lease lasts at least until gatewayTime, on the clock that offset describes. */
  extendExpiry(offset: ClockOffset, gatewayTime: number): void {
    this.expiries.set(offset, Math.max(gatewayTime, this.expiries.get(offset) ?? -Infinity));
  }

  getState(): LeaseState {
    const now = readClock();
    let state: LeaseState = "expired";
    for (const [offset, gatewayTime] of this.expiries) {
      const earliestExpiry = offset.convertToLocal(gatewayTime);
      if (now < earliestExpiry) return "valid";
      if (now < earliestExpiry + offset.unmeasuredJump) state = "unknown";
    }
    return state;
  }
}
