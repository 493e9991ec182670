// The part of the admin API that the console uses. Go encodes an empty list as null.
import { CallError } from "../core/connection/connection";
import type { Priority } from "../core/protocol/protocol";
import type { RecordedFrames } from "../core/recording/recordings";
import type { Session } from "../core/session";

/** Keeps a message within the gateway's limit. */
const MAX_BATCH_SIZE = 200;

export interface GroupStatus {
  has_majority: boolean;
  members?: { name: string }[];
  connected: string[] | null;
}

export interface ServerStatus {
  name: string;
  site: string;
  state: string;
  is_reachable: boolean;
  is_disk_stalled: boolean;
  leader_count: number;
  subscription_count: number;
  datagrams_per_second: number;
}

export interface ClusterStatus {
  range_count: number;
  sites: string[];
  /** In ring order. */
  servers: ServerStatus[];
  handoffs: { leader: string; from?: string[]; to?: string[] }[] | null;
  under_replicated: unknown[] | null;
  without_majority: unknown[] | null;
  groups_without_majority: string[] | null;
  /** The number of ranges of which no replica answered, and whose groups are therefore not listed. */
  unlisted_range_count?: number;
}

export type NameKind = "group" | "tag" | "handset";

export interface NameMatch {
  name: string;
  display_name?: string;
  handset_count: number;
}

/** The members of an incident are the union of the three lists. */
export interface IncidentSpec {
  name: string;
  groups: string[];
  tags: string[];
  handsets: string[];
}

export interface IncidentResult {
  /** Differs from the requested name if the range of that has no majority. */
  name: string;
  /** Says who could not be selected. */
  warning?: string;
  /** The handsets that were removed by name, which a group or tag does not add again. */
  excluded?: string[];
}

export interface IncidentEntry {
  name: string;
  created_by: string;
  created_at: string;
  member_count: number;
}

export interface IncidentStatus {
  member_count: number;
  reached_count: number;
  not_reached: string[] | null;
}

/** An empty field selects all. Times are in RFC 3339. */
export type RecordingFilter = Record<"group" | "talker" | "from" | "to", string>;

export interface RecordingEntry {
  group: string;
  token: string;
  talker: string;
  /** At the time of the burst. */
  talker_display_name?: string;
  priority: Priority;
  started_at: string;
  frame_count: number;
  is_complete: boolean;
}

export interface Delivery {
  handset: string;
  /** At the time of the burst. */
  display_name?: string;
  outcome: string;
  explanation: string;
  /** When the handset was closed or left the group, if the outcome follows from that. */
  since?: string;
}

type BurstName = Pick<RecordingEntry, "group" | "token">;

/** A call that changes a membership of the console also applies it to the tiles. */
export class AdminApi {
  constructor(private readonly session: Pick<Session, "pool" | "account" | "membership">) {}

  fetchCluster = () => this.fetchPath<ClusterStatus>("/v1/status");
  fetchGroup = (group: string) =>
    this.fetchPath<GroupStatus>(`${formatGroupPath(group)}/status?omit_emergencies=true`);
  searchNames = (kind: NameKind, text: string, after: string) =>
    this.fetchPath<{ matches: NameMatch[]; has_more: boolean; unanswered_range_count: number }>(
      `/v1/search${formatQuery({ kind, text, after })}`,
    );
  /** token makes sure that a later holder is not revoked by mistake. holder is empty if that hold was over. */
  revokeHolder = (group: string, token: string) =>
    this.sendChange<{ holder: string }>("POST", `${formatGroupPath(group)}/revoke-holder`, { token });

  listIncidents = () =>
    this.fetchPath<{ incidents: IncidentEntry[] | null; unanswered_range_count: number }>("/v1/incidents");
  fetchIncident = (name: string) => this.fetchPath<IncidentStatus>(formatIncidentPath(name));

  searchRecordings = (filter: RecordingFilter, cursor: string) =>
    this.fetchPath<{
      recordings: RecordingEntry[] | null;
      next_cursor?: string;
      unreachable_servers?: string[] | null;
    }>(`/v1/recordings${formatQuery({ ...filter, cursor })}`);
  fetchRecording = (burst: BurstName) => this.fetchPath<RecordedFrames>(formatRecordingPath(burst));
  listDeliveries = (burst: BurstName) =>
    this.fetchPath<{ deliveries: Delivery[] | null; is_membership_unknown?: boolean }>(
      `${formatRecordingPath(burst)}/delivery`,
    );
  downloadRecording = (burst: BurstName) => this.downloadFile(`${formatRecordingPath(burst)}/audio`);
  exportRecordings = (filter: RecordingFilter) =>
    this.downloadFile(`/v1/recordings/export${formatQuery(filter)}`);

  /** The console becomes a member too. */
  async openIncident(spec: IncidentSpec): Promise<IncidentResult> {
    const body = { ...spec, handsets: [...spec.handsets, this.session.account.name], must_be_new: true };
    const result = await this.sendChange<IncidentResult>("POST", "/v1/incidents", body);
    this.session.membership.applyChange([result.name], "added_to_incident");
    return result;
  }

  async extendIncident(spec: IncidentSpec): Promise<IncidentResult> {
    const result = await this.sendChange<IncidentResult>(
      "POST",
      `${formatIncidentPath(spec.name)}/members`,
      spec,
    );
    if (spec.handsets.includes(this.session.account.name))
      this.session.membership.applyChange([spec.name], "added_to_incident");
    return result;
  }

  async closeIncident(name: string): Promise<void> {
    await this.sendChange("DELETE", formatIncidentPath(name));
    this.session.membership.applyChange([name], "removed");
  }

  async leaveGroup(group: string): Promise<void> {
    const body = { mode: "update", removed_members: [this.session.account.name] };
    await this.sendChange("POST", formatGroupPath(group), body);
    this.session.membership.applyChange([group], "removed");
  }

  /** Makes the console a member of groups. The error names each group that failed; the others are added. */
  async joinGroups(groups: string[]): Promise<void> {
    const { name } = this.session.account;
    const failures: string[] = [];
    for (let start = 0; start < groups.length; start += MAX_BATCH_SIZE) {
      const batch = groups.slice(start, start + MAX_BATCH_SIZE);
      const changes = batch.map((group) => ({ mode: "update", name: group, members: [{ name }] }));
      const results = await this.sendChange<{ failure?: { status: number; error: string } }[]>(
        "POST",
        "/v1/group-changes",
        changes,
      );
      batch.forEach((group, index) => {
        const failure = results[index]?.failure;
        if (failure) failures.push(`${group}: ${describeChangeFailure(failure.error, failure.status)}`);
      });
      this.session.membership.applyChange(
        batch.filter((_, index) => !results[index]?.failure),
        "added",
      );
    }
    if (failures.length > 0) throw new Error(failures.join("; "));
  }

  private fetchPath<Result>(path: string): Promise<Result> {
    return this.session.pool.sendCall({ type: "call", method: "GET", path });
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
