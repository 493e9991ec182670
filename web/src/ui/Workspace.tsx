import type { ComponentChildren } from "preact";
import { useContext, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Session } from "../core/session";
import { DialogHost } from "./Dialog";
import { Display } from "./Display";
import { ErrorBoundary } from "./ErrorBoundary";
import { Notices } from "./Notices";
import { Tabs } from "./Tabs";
import { TalkControls } from "./TalkControls";

interface WorkspaceProps {
  session: Session;
  /** The content of each tab, by its name. */
  panels: Record<string, ComponentChildren>;
  /** Stays visible above the notices, the tabs and any dialog. */
  alarms?: ComponentChildren;
  /** On a large screen: under the talk controls, and in a third column. */
  details?: ComponentChildren;
  aside?: ComponentChildren;
}

/** The layout of handset and console. The failure of one of its parts does not affect the others. */
export function Workspace({ session, panels, alarms, details, aside }: WorkspaceProps) {
  const names = Object.keys(panels);
  const [chosenName, setChosenName] = useState("");
  const name = names.includes(chosenName) ? chosenName : (names[0] ?? "");
  const dialogHost = useContext(DialogHost);
  const panelArea = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => panelArea.current?.append(dialogHost), [dialogHost]);
  return (
    <main class="workspace" data-role={session.membership.isDispatcher ? "console" : "handset"}>
      <div class="talk-column">
        <ErrorBoundary name="The display">
          <Display session={session} />
        </ErrorBoundary>
        <ErrorBoundary name="The talk controls">
          <TalkControls session={session} />
        </ErrorBoundary>
        {details && (
          <div class="details">
            <ErrorBoundary name="Details">{details}</ErrorBoundary>
          </div>
        )}
      </div>
      <div class="main-column">
        <ErrorBoundary name="Alarms">{alarms}</ErrorBoundary>
        <ErrorBoundary name="Notices">
          <Notices session={session} />
        </ErrorBoundary>
        <div ref={panelArea} class="panels">
          <Tabs names={names} current={name} onSelect={setChosenName} />
          <div key={name} class="panel" role="tabpanel">
            <ErrorBoundary name={name}>{panels[name]}</ErrorBoundary>
          </div>
        </div>
      </div>
      {aside && (
        <div class="aside">
          <ErrorBoundary name="Network">{aside}</ErrorBoundary>
        </div>
      )}
    </main>
  );
}
