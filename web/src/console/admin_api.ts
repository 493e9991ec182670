// The part of the admin API that the console uses.
import { CallError } from "../core/connection/connection";
import type { Session } from "../core/session";
import type {
  AlarmInfo,
  ChangeResult,
  ClusterStatus,
  DeliveryList,
  GroupStatus,
  Handset,
  IncidentInfo,
  IncidentList,
  Profile,
  Recording,
  RecordingEntry,
  RecordingPage,
  RevokeResult,
  SearchResult,
} from "./api_types";

/** Keeps a message within the gateway's limit. */
const MAX_BATCH_SIZE = 200;

export type NameKind = "group" | "tag" | "handset";

/** The members of an incident are the union of the three lists. */
export interface IncidentSpec {
  name: string;
  groups: string[];
  tags: string[];
  handsets: string[];
}

/** An empty field selects all. Times are in RFC 3339. */
export type RecordingFilter = Record<"group" | "talker" | "from" | "to", string>;

type BurstName = Pick<RecordingEntry, "group" | "token">;
type AlarmName = Pick<AlarmInfo, "handset" | "id" | "sequence">;

/** A call that changes a membership of the console also applies it to the tiles. */
export class AdminApi {
  constructor(private readonly session: Pick<Session, "pool" | "account" | "membership">) {}

  fetchCluster = () => this.fetchPath<ClusterStatus>("/v1/status");
  fetchGroup = (group: string) =>
    this.fetchPath<GroupStatus>(`${formatGroupPath(group)}/status?omit_emergencies=true`);
  fetchHandset = (name: string) => this.fetchPath<Handset>(`/v1/handsets/${encodeURIComponent(name)}`);
  searchNames = (kind: NameKind, text: string, after: string, includesFormer = false) =>
    this.fetchPath<SearchResult>(
      `/v1/search${formatQuery({ kind, text, after, former: includesFormer ? "true" : "" })}`,
    );
  /** token makes sure that a later holder is not revoked by mistake. holder is empty if that hold was over. */
  revokeHolder = (group: string, token: string) =>
    this.sendChange<RevokeResult>("POST", `${formatGroupPath(group)}/revoke-holder`, { token });

  /** Changes only the fields in which edited differs from original, since another dispatcher may have changed others. */
  async updateProfile(handset: string, original: Profile, edited: Profile): Promise<void> {
    const formatField = (value: Profile[keyof Profile]) => JSON.stringify([value].flat().filter(Boolean));
    const names = Object.keys({ ...original, ...edited }) as (keyof Profile)[];
    const fields = names.filter((name) => formatField(original[name]) !== formatField(edited[name]));
    if (fields.length === 0) return;
    const path = `/v1/handsets/${encodeURIComponent(handset)}/profile`;
    await this.sendPreparedChange("POST", path, { ...edited, fields }).catch(async (error: unknown) => {
      // A gateway of the previous release replaces all fields.
      if (!String(error).includes('unknown field "fields"')) throw error;
      const changes = Object.fromEntries(fields.map((name) => [name, edited[name]]));
      await this.sendPreparedChange("POST", path, {
        ...(await this.fetchHandset(handset)).profile,
        ...changes,
      });
    });
  }

  setBroadcast = (group: string, isBroadcast: boolean) =>
    this.sendPreparedChange("POST", formatGroupPath(group), { mode: "update", is_broadcast: isBroadcast });

  /** A repetition with the same noteId adds no second note. */
  addAlarmNote = ({ handset, id }: AlarmName, noteId: string, text: string) =>
    this.sendChange<AlarmInfo>("POST", "/v1/alarms/notes", { handset, id, note_id: noteId, text });
  resolveAlarm = ({ handset, id, sequence }: AlarmName) =>
    this.sendChange<AlarmInfo>("POST", "/v1/alarms/resolve", { handset, id, sequence });

  listIncidents = () => this.fetchPath<IncidentList>("/v1/incidents");
  fetchIncident = (name: string) => this.fetchPath<IncidentInfo>(formatIncidentPath(name));

  searchRecordings = (filter: RecordingFilter, cursor: string) =>
    this.fetchPath<RecordingPage>(`/v1/recordings${formatQuery({ ...filter, cursor })}`);
  fetchRecording = (burst: BurstName) => this.fetchPath<Recording>(formatRecordingPath(burst));
  listDeliveries = (burst: BurstName) =>
    this.fetchPath<DeliveryList>(`${formatRecordingPath(burst)}/delivery`);

  downloadRecording = (burst: BurstName & { startedAt: string }) =>
    this.downloadMatches(`${formatRecordingPath(burst)}/audio`, {
      group: burst.group,
      talker: "",
      from: burst.startedAt,
      to: burst.startedAt,
    });
  exportRecordings = (filter: RecordingFilter) =>
    this.downloadMatches(`/v1/recordings/export${formatQuery(filter)}`, filter);

  /** The console becomes a member too. */
  async openIncident(spec: IncidentSpec): Promise<IncidentInfo> {
    const body = { ...spec, handsets: [...spec.handsets, this.session.account.name], must_be_new: true };
    const result = await this.sendPreparedChange<IncidentInfo>("POST", "/v1/incidents", body);
    this.session.membership.applyChange([result.name], "added_to_incident");
    return result;
  }

  async extendIncident(spec: IncidentSpec): Promise<IncidentInfo> {
    const result = await this.sendPreparedChange<IncidentInfo>(
      "POST",
      `${formatIncidentPath(spec.name)}/members`,
      spec,
    );
    if (spec.handsets.includes(this.session.account.name))
      this.session.membership.applyChange([spec.name], "added_to_incident");
    return result;
  }

  async closeIncident(name: string): Promise<void> {
    await this.sendPreparedChange("DELETE", formatIncidentPath(name));
    this.session.membership.applyChange([name], "removed");
  }

  async leaveGroup(group: string): Promise<void> {
    const body = { mode: "update", removed_members: [this.session.account.name] };
    await this.sendPreparedChange("POST", formatGroupPath(group), body);
    this.session.membership.applyChange([group], "removed");
  }

  /** Makes the console a member of groups. The error names each that failed, and its cause is the first. */
  async joinGroups(groups: string[]): Promise<void> {
    const { name } = this.session.account;
    const failures: string[] = [];
    let cause: CallError | undefined;
    for (let start = 0; start < groups.length; start += MAX_BATCH_SIZE) {
      const batch = groups.slice(start, start + MAX_BATCH_SIZE);
      const changes = batch.map((group) => ({ mode: "update", name: group, members: [{ name }] }));
      const results = await this.sendPreparedChange<ChangeResult[]>("POST", "/v1/group-changes", changes);
      batch.forEach((group, index) => {
        const failure = results[index]?.failure;
        if (!failure) return;
        failures.push(`${group}: ${describeChangeFailure(failure.error, failure.status)}`);
        cause ??= new CallError(failure.error, failure.status);
      });
      this.session.membership.applyChange(
        batch.filter((_, index) => !results[index]?.failure),
        "added",
      );
    }
    if (failures.length > 0) throw new Error(failures.join("; "), { cause });
  }

  private fetchPath<Result>(path: string): Promise<Result> {
    return this.session.pool.sendCall({ type: "call", method: "GET", path });
  }

  /** The base of the first step keeps a change that is delayed in transit from undoing a later one. */
  private async sendPreparedChange<Result>(method: string, path: string, body?: unknown): Promise<Result> {
    const prepared = await this.sendChange<{ base?: unknown }>(method, `${path}?step=prepare`, body);
    // An overlay with a server of the previous release executes the first step.
    if (prepared.base === undefined) return prepared as Result;
    return this.sendChange<Result>(method, `${path}?step=commit`, { base: prepared.base, body });
  }

  private sendChange<Result>(method: string, path: string, body?: unknown): Promise<Result> {
    return this.session.pool
      .sendCall<Result>({ type: "call", method, path, body })
      .catch((cause: unknown) => {
        throw cause instanceof CallError
          ? new Error(describeChangeFailure(cause.message, cause.status), { cause })
          : cause;
      });
  }

  /** A browser shows a refused download as raw JSON, so a search that fails for the same reasons precedes it. */
  private async downloadMatches(path: string, filter: RecordingFilter): Promise<void> {
    const page = await this.fetchPath<RecordingPage>(
      `/v1/recordings${formatQuery({ ...filter, limit: "1" })}`,
    );
    if (!page.recordings?.length && !page.next_cursor) {
      const cause = page.unreachable_servers?.length ? ", but some servers did not answer" : "";
      throw new Error(`Nothing was downloaded: no recordings match${cause}.`);
    }
    await this.downloadFile(path);
  }

  /** A file may be larger than the page's memory, so the gateway streams it from a single-use URL. */
  private async downloadFile(path: string): Promise<void> {
    const connection = this.session.pool.selectConnection(false);
    const href = connection.server.url + ((await connection.sendCall({ type: "download", path })) as string);
    Object.assign(document.createElement("a"), { href, target: "_blank" }).click();
  }
}

/** Only a status below 500 says that nothing was changed. */
function describeChangeFailure(message: string, status = 0): string {
  return status < 500 ? message : `The outcome is unknown: the change may still take effect. (${message})`;
}

function formatQuery(parameters: Record<string, string>): string {
  return `?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== "")).toString()}`;
}

function formatGroupPath(group: string): string {
  return `/v1/groups/${encodeURIComponent(group)}`;
}

function formatIncidentPath(name: string): string {
  return `/v1/incidents/${encodeURIComponent(name)}`;
}

function formatRecordingPath({ group, token }: BurstName): string {
  return `${formatGroupPath(group)}/recordings/${token}`;
}
