import type { Session } from "../core/session";
import type { AdminApi, GroupStatus } from "./admin_api";

/** The properties that all parts of the console receive. */
export interface ConsoleContext {
  session: Session;
  api: AdminApi;
  statuses: Map<string, GroupStatus>;
  /** Shows successText or the error when action settles. */
  reportOutcome: (action: Promise<unknown>, successText: string) => void;
}
