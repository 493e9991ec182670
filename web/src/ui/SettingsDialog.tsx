import { useEffect, useState } from "preact/hooks";
import { requestPersistentStorage } from "../core/base/storage";
import { HeadsetButton } from "../core/floor/headset_button";
import { identifyKey, loadTalkKey, saveTalkKey } from "../core/floor/talk_key";
import { Dialog } from "./Dialog";

/** These keys operate the page, and Space already talks. */
const RESERVED_KEYS = ["Escape", "Tab", "Enter", "Space"];

export function SettingsDialog({
  headsetButton,
  onClose,
}: {
  headsetButton: HeadsetButton;
  onClose: () => void;
}) {
  return (
    <Dialog title="Settings" onClose={onClose}>
      <TalkKeySetting />
      {HeadsetButton.isSupported() && <HeadsetSetting button={headsetButton} />}
      <PermissionSetting
        name="geolocation"
        label="Location in alarms"
        request={() => navigator.geolocation.getCurrentPosition(() => undefined)}
      />
      {"Notification" in window && (
        <PermissionSetting
          name="notifications"
          label="Alarm notifications, for a console"
          request={() => void Notification.requestPermission()}
        />
      )}
      <StorageSetting />
    </Dialog>
  );
}

function StorageSetting() {
  const [isPersistent, setPersistent] = useState<boolean>();
  useEffect(() => void requestPersistentStorage().then(setPersistent), []);
  return (
    <div>
      <strong>Sign-in on this device</strong>
      {isPersistent && <small>Kept until you sign out</small>}
      {isPersistent === false && (
        <small class="warning">
          The browser may erase it when space is low. Install this page as an app to keep it.
        </small>
      )}
    </div>
  );
}

function TalkKeySetting() {
  const [key, setKey] = useState(loadTalkKey);
  const [isListening, setListening] = useState(false);
  const bindKey = (name: string | undefined) => {
    saveTalkKey(name);
    setKey(name);
  };
  useEffect(() => {
    if (!isListening) return;
    const captureKey = (event: KeyboardEvent) => {
      event.preventDefault();
      event.stopImmediatePropagation();
      if (!RESERVED_KEYS.includes(identifyKey(event))) bindKey(identifyKey(event));
      setListening(false);
    };
    addEventListener("keydown", captureKey, true);
    return () => removeEventListener("keydown", captureKey, true);
  }, [isListening]);
  return (
    <div class="row">
      <div class="row-text">
        <strong>Talk key</strong>
        <small>
          {isListening ? "Press the side key, pedal or key now…" : `Space${key ? ` and ${key}` : ""}`}
        </small>
      </div>
      <button class="button" onClick={() => (key ? bindKey(undefined) : setListening(true))}>
        {key ? "Unbind" : "Bind a key"}
      </button>
    </div>
  );
}

function HeadsetSetting({ button }: { button: HeadsetButton }) {
  const [isEnabled, setEnabled] = useState(button.isEnabled);
  const toggleSetting = () => {
    button.setEnabled(!isEnabled);
    setEnabled(!isEnabled);
  };
  return (
    <div class="row">
      <div class="row-text">
        <strong>Headset button</strong>
        <small>{isEnabled ? "Click Play to talk, and again to stop" : "Off"}</small>
      </div>
      <button class="button" onClick={toggleSetting}>
        {isEnabled ? "Turn off" : "Use for Talk"}
      </button>
    </div>
  );
}

function PermissionSetting({
  name,
  label,
  request,
}: {
  name: PermissionName;
  label: string;
  request: () => void;
}) {
  const [state, setState] = useState<PermissionState>("prompt");
  useEffect(() => {
    void navigator.permissions.query({ name }).then((permission) => {
      permission.onchange = () => setState(permission.state);
      setState(permission.state);
    });
  }, [name]);
  return (
    <div class="row">
      <div class="row-text">
        <strong>{label}</strong>
        <small>
          {
            {
              granted: "Allowed",
              denied: "Blocked in the browser's site settings",
              prompt: "Not allowed yet",
            }[state]
          }
        </small>
      </div>
      {state === "prompt" && (
        <button class="button" onClick={request}>
          Allow
        </button>
      )}
    </div>
  );
}
