import { LogOut, VolumeX, WifiOff } from "lucide-preact";
import type { Session } from "../core/session";

export function Brand() {
  return (
    <div class="brand">
      <img src="/assets/icon.svg" alt="" />
      <span>Ringtalk</span>
    </div>
  );
}

export function Header({ session, onSignOut }: { session: Session; onSignOut: () => void }) {
  const { primary, connections } = session.pool;
  const standby = connections.find((connection) => connection !== primary && connection.isUsable);
  const label = { connecting: "Connecting…", online: primary?.server.name, offline: "Offline" }[
    session.status
  ];
  return (
    <header class="header">
      <Brand />
      <span
        class="connection"
        data-status={session.status}
        data-primary={primary?.server.name}
        data-standby={standby?.server.name}
        title={standby ? `Also connected to ${standby.server.name}` : "No standby server"}
      >
        {label}
        {standby && <span class="muted">+1</span>}
      </span>
      <strong class="truncate">{session.account.name}</strong>
      <button class="icon-button" aria-label="Sign out" title="Sign out" onClick={onSignOut}>
        <LogOut />
      </button>
    </header>
  );
}

export function Banners({ session }: { session: Session }) {
  const offlineText = session.status === "offline" && "No server is reachable. Reconnecting…";
  const outageText = session.status !== "online" && (session.rejection ?? offlineText);
  return (
    <>
      {outageText && (
        <div class="banner" role="alert">
          <WifiOff /> {outageText}
        </div>
      )}
      {session.speaker.isBlocked && (
        <button class="toast sound">
          <VolumeX /> Sound is off. Tap to turn it on.
        </button>
      )}
    </>
  );
}
