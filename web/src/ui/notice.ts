import type { LucideIcon } from "lucide-preact";
import type { GivenOrder } from "../core/account/account_format";
import type { Alarm } from "../core/protocol/protocol";

/** Stays on the screen until its cause is over or the user has dealt with it. */
export interface Notice {
  id: string;
  kind: "danger" | "warning" | "success" | "call";
  /** Whether it is about the user's own alarm. */
  isOwnAlarm?: boolean;
  /** Whether the user must say or do something because of it. */
  needsAction?: boolean;
  Icon: LucideIcon;
  text: string;
  detail?: string;
  action?: NoticeAction;
  /** Precedes action. */
  secondaryAction?: NoticeAction;
}

export interface NoticeAction {
  label: string;
  run: () => void;
}

export interface NoticeHandlers {
  reportOutcome: (action: Promise<unknown>) => void;
  confirmWithdrawal: (alarm: Alarm) => void;
  showOrder: (order: GivenOrder) => void;
}
