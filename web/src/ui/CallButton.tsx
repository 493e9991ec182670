import { Phone } from "lucide-preact";
import type { ComponentChildren } from "preact";
import type { Session } from "../core/session";
import { useReportOutcome } from "./Toast";

interface CallButtonProps {
  session: Session;
  handset: string | undefined;
  isEnabled?: boolean;
  /** A label beside the icon. */
  children?: ComponentChildren;
}

/** Starts a private call with handset, unless that is unknown or the page's own. */
export function CallButton({ session, handset, isEnabled = true, children }: CallButtonProps) {
  const reportOutcome = useReportOutcome();
  if (!handset || handset === session.account.name) return null;
  return (
    <button
      class={`${children ? "button" : "icon-button"} call-button`}
      title={`Call ${session.names.lookUp(handset)}`}
      disabled={!isEnabled}
      onClick={() => reportOutcome(session.startCall(handset))}
    >
      <Phone />
      {children}
    </button>
  );
}
