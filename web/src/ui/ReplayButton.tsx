import { RotateCcw, Square } from "lucide-preact";
import type { Session } from "../core/session";

/** Plays the last burst that was heard in group, on this page only. */
export function ReplayButton(props: { session: Session; group: string; hasLabel?: boolean }) {
  const { speaker } = props.session;
  const { recording } = props.session.getReceiver(props.group);
  const isPlaying = recording !== undefined && speaker.replay?.burst === recording;
  const toggleReplay = () => {
    if (isPlaying) speaker.stopReplay();
    else if (recording) void speaker.startReplay(recording);
  };
  return (
    <button
      class={props.hasLabel ? "button" : "icon-button"}
      title={isPlaying ? "Stop the replay" : `Replay the last burst in ${props.group}`}
      disabled={!recording || recording.isActive}
      onClick={toggleReplay}
    >
      {isPlaying ? <Square /> : <RotateCcw />}
      {props.hasLabel && (isPlaying ? "Stop" : "Replay")}
    </button>
  );
}
