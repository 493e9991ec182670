import type { LucideIcon } from "lucide-preact";
import type { GivenOrder } from "../core/account/account_format";
import type { Alarm } from "../core/protocol/protocol";

/** Stays on the screen until its cause is over or the user has dealt with it. */
export interface Notice {
  id: string;
  kind: "danger" | "warning" | "success" | "call";
  /** Whether the user must say or do something because of it. It then precedes all but the dangers. */
  needsAction?: boolean;
  Icon: LucideIcon;
  text: string;
  detail?: string;
  action?: { label: string; run: () => void };
}

export interface NoticeHandlers {
  reportOutcome: (action: Promise<unknown>) => void;
  confirmWithdrawal: (alarm: Alarm) => void;
  showOrder: (order: GivenOrder) => void;
}
