import { render } from "preact";
import { createAudioDevices } from "./audio/devices";
import { restoreSignIn } from "./core/account/sign_in_backup";
import { restoreMirroredItems } from "./core/base/storage_mirror";
import { App } from "./App";
import { Unsupported } from "./ui/SignIn";
import { installServiceWorker } from "./ui/installation";
import { describeError } from "./view/text";

installServiceWorker();
const root = document.getElementById("root") ?? document.body;
try {
  const [devices] = await Promise.all([createAudioDevices(), restoreMirroredItems().then(restoreSignIn)]);
  render(<App devices={devices} />, root);
} catch (error) {
  render(<Unsupported reason={describeError(error)} />, root);
}
