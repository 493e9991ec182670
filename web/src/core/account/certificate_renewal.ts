import { readClock } from "../base/clock";
import type { Connection } from "../connection/connection";
import type { ConnectionPool } from "../connection/connection_pool";
import type { Account } from "./account_format";
import { renewIdentityIfDue, type CertificateResponse } from "./identity";

const CHECK_INTERVAL_MS = 30_000;

/** Renews the page's certificate by its age, after a change of role, and at each step of a CA key rotation. */
export class CertificateRenewal {
  private check = { nextAt: 0, role: "" };
  /** The gateways that have reported a certificate as outdated, each with its issue time. */
  private readonly notices = new Map<Connection, number>();
  private isRunning = false;

  constructor(
    private readonly account: Account,
    private readonly pool: ConnectionPool,
  ) {}

  handleNotice(connection: Connection, issuedAt: number): void {
    this.notices.set(connection, issuedAt);
  }

  /** Not every server issues certificates, so each connection is tried. A failure is retried at the next check or notice. */
  async renewIfDue(): Promise<void> {
    const isDue =
      readClock() >= this.check.nextAt || this.check.role !== this.account.role || this.notices.size > 0;
    if (this.isRunning || !isDue) return;
    this.check = { nextAt: readClock() + CHECK_INTERVAL_MS, role: this.account.role };
    const notices = new Map(this.notices);
    this.notices.clear();
    this.isRunning = true;
    const { hasRoleChanged } = await renewIdentityIfDue(
      this.account,
      [...notices.values()],
      (bearerToken, content) => {
        const call = { type: "renew", bearerToken, content } as const;
        return this.pool.sendCall<CertificateResponse>(call).catch(() => this.pool.sendCall(call, true));
      },
    ).finally(() => (this.isRunning = false));
    if (hasRoleChanged) this.pool.close(); // The next tick dials again, with the new certificate.
    for (const connection of notices.keys()) connection.send({ type: "renewed" });
  }
}
