import { render } from "preact";
import { createAudioDevices } from "./audio/devices";
import { App } from "./ui/App";
import { installServiceWorker } from "./ui/installation";
import { Unsupported } from "./ui/SignIn";
import { describeError } from "./view/text";

installServiceWorker();
const root = document.getElementById("root") ?? document.body;
try {
  render(<App devices={await createAudioDevices()} />, root);
} catch (error) {
  render(<Unsupported reason={describeError(error)} />, root);
}
