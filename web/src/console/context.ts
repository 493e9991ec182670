import type { Session } from "../core/session";
import type { AdminApi } from "./admin_api";

/** The properties that all parts of the console receive. */
export interface ConsoleContext {
  session: Session;
  api: AdminApi;
}
