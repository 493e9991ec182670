import { render } from "preact";
import { createAudioDevices } from "./audio/devices";
import { restoreSignIn } from "./core/sign_in_backup";
import { App } from "./ui/App";
import { installServiceWorker } from "./ui/installation";
import { Unsupported } from "./ui/SignIn";
import { describeError } from "./view/text";

installServiceWorker();
const root = document.getElementById("root") ?? document.body;
try {
  const [devices] = await Promise.all([createAudioDevices(), restoreSignIn()]);
  render(<App devices={devices} />, root);
} catch (error) {
  render(<Unsupported reason={describeError(error)} />, root);
}
