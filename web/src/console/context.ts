import type { ComponentChild } from "preact";
import type { Session } from "../core/session";
import type { AdminApi } from "./admin_api";

export type DialogRenderer = (onClose: () => void) => ComponentChild;

/** The properties that all parts of the console receive. */
export interface ConsoleContext {
  session: Session;
  api: AdminApi;
  /** Shows a dialog that outlasts the row that opened it, which a new alarm may move to another list. */
  showDialog: (renderDialog: DialogRenderer) => void;
}
