import { LogOut, Settings, VolumeX } from "lucide-preact";
import { useState } from "preact/hooks";
import { isWithdrawalUnsent } from "../core/alarm/alarms";
import type { Session } from "../core/session";
import { viewConnection } from "../view/page_view";
import { Confirmation } from "./Dialog";
import { SettingsDialog } from "./SettingsDialog";

export function Brand() {
  return (
    <div class="brand">
      <img src="/assets/icon.svg" alt="" />
      <span>Ringtalk</span>
    </div>
  );
}

export function UnstoredSpeechWarning({ name }: { name: string }) {
  return (
    <p class="error">
      Some of your speech is NOT stored yet. This device keeps it, and sends it only when {name} is signed in
      here.
    </p>
  );
}

export function Header({ session, onSignOut }: { session: Session; onSignOut: () => void }) {
  const [dialog, setDialog] = useState<"settings" | "sign_out">();
  const closeDialog = () => setDialog(undefined);
  const hasUnsentAlarm = session.alarms.own.activeAlarms.some(({ state }) => state === "not_sent");
  const { primary, connections } = session.pool;
  const standby = connections.find((connection) => connection !== primary && connection.isUsable);
  const { status, label } = viewConnection(session);
  return (
    <header class="header">
      <Brand />
      <span
        class="connection"
        data-status={status}
        data-primary={primary?.server.name}
        data-standby={standby?.server.name}
        title={standby ? `Also connected to ${standby.server.name}` : "No standby server"}
      >
        {label}
        {standby && <span class="muted">+1</span>}
      </span>
      <strong class="truncate">{session.names.lookUp(session.account.name)}</strong>
      <button class="icon-button" title="Settings" onClick={() => setDialog("settings")}>
        <Settings />
      </button>
      <button class="icon-button" title="Sign out" onClick={() => setDialog("sign_out")}>
        <LogOut />
      </button>
      <SoundButton isBlocked={session.speaker.isBlocked} />
      {dialog === "settings" && (
        <SettingsDialog headsetButton={session.headsetButton} onClose={closeDialog} />
      )}
      {dialog === "sign_out" && (
        <Confirmation
          title={`Sign out ${session.account.name}?`}
          label="Yes, sign out"
          onConfirm={onSignOut}
          onClose={closeDialog}
        >
          {hasUnsentAlarm && <p class="error">Your alarm has NOT been sent.</p>}
          {session.alarms.own.alarms.some(isWithdrawalUnsent) && (
            <p class="error">Your withdrawal has NOT been sent.</p>
          )}
          {session.transmitter.bursts.kept.length + session.transmitter.recorder.messages.unstoredCount >
            0 && <UnstoredSpeechWarning name={session.account.name} />}
          <p>Signing in again requires a new enrollment code.</p>
        </Confirmation>
      )}
    </header>
  );
}

/** Any touch turns the sound on. The button stays until that touch has ended, so that nothing under it gets the click. */
function SoundButton({ isBlocked }: { isBlocked: boolean }) {
  const [isPressed, setPressed] = useState(false);
  if (!isBlocked && !isPressed) return null;
  const endPress = () => setPressed(false);
  return (
    <button
      class="sound-button"
      onPointerDown={(event) => {
        event.currentTarget.setPointerCapture(event.pointerId);
        setPressed(true);
      }}
      onPointerCancel={endPress}
      onClick={endPress}
    >
      <VolumeX /> Sound is off. Tap to turn it on.
    </button>
  );
}
