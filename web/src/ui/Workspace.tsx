import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Session } from "../core/session";
import { Display } from "./Display";
import { Notices } from "./Notices";
import { Tabs } from "./Tabs";
import { TalkControls } from "./TalkControls";

interface WorkspaceProps {
  session: Session;
  /** The content of each tab, by its name. */
  panels: Record<string, ComponentChildren>;
  /** Stays visible above the tabs. */
  alarms?: ComponentChildren;
  /** On a large screen: under the talk controls, and in a third column. */
  details?: ComponentChildren;
  aside?: ComponentChildren;
}

/** The layout of handset and console. The display and the controls never scroll, and nothing covers them. */
export function Workspace({ session, panels, alarms, details, aside }: WorkspaceProps) {
  const names = Object.keys(panels);
  const [chosenName, setChosenName] = useState("");
  const name = names.includes(chosenName) ? chosenName : (names[0] ?? "");
  return (
    <main class="workspace" data-role={session.membership.isDispatcher ? "console" : "handset"}>
      <div class="talk-column">
        <Display session={session} />
        <TalkControls session={session} />
        {details && <div class="details">{details}</div>}
      </div>
      <div class="main-column">
        <div class="notices">
          <Notices session={session} alarms={alarms} />
        </div>
        <div class="panels">
          <Tabs names={names} current={name} onSelect={setChosenName} />
          <div key={name} class="panel" role="tabpanel">
            {panels[name]}
          </div>
        </div>
      </div>
      {aside && <div class="aside">{aside}</div>}
    </main>
  );
}
