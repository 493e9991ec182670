// The part of the admin API that the console uses. Go encodes an empty list as null.
import type { Session } from "../core/session";

export interface FloorRequest {
  handset: string;
  priority: number;
}

export interface GroupStatus {
  has_majority: boolean;
  controller: string;
  member_count: number;
  members?: { name: string }[];
  token: string;
  holder: FloorRequest | null;
  queue: FloorRequest[] | null;
  emergencies: string[] | null;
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
}

export interface IncidentSpec {
  name: string;
  groups: string[];
  tags: string[];
  handsets: string[];
}

export interface IncidentStatus {
  member_count: number;
  reached_count: number;
  not_reached: string[] | null;
}

/** Sends each call through the session's primary gateway. */
export class AdminApi {
  constructor(private readonly session: Session) {}

  fetchCluster = () => this.call<ClusterStatus>("GET", "/v1/status");
  listGroups = () => this.call<{ name: string }[] | null>("GET", "/v1/groups");
  fetchGroup = (group: string) => this.call<GroupStatus>("GET", `${formatGroupPath(group)}/status`);
  addMember = (group: string, name: string) =>
    this.call("POST", formatGroupPath(group), { mode: "update", members: [{ name }] });
  /** token makes sure that a later holder is not revoked by mistake. */
  revokeHolder = (group: string, token: string) =>
    this.call("POST", `${formatGroupPath(group)}/revoke-holder`, { token: JSON.rawJSON(token) });
  acknowledgeEmergency = (group: string) =>
    this.call("POST", `${formatGroupPath(group)}/acknowledge-emergency`);
  openIncident = (spec: IncidentSpec) => this.call("POST", "/v1/incidents", spec);
  fetchIncident = (name: string) => this.call<IncidentStatus>("GET", formatIncidentPath(name));
  closeIncident = (name: string) => this.call("DELETE", formatIncidentPath(name));

  private async call<Result>(method: string, path: string, body?: unknown): Promise<Result> {
    const connection = this.session.pool.primary;
    if (!connection?.isUsable) throw new Error("no server is reachable");
    return (await connection.callAdmin(method, path, body)) as Result;
  }
}

function formatGroupPath(group: string): string {
  return `/v1/groups/${encodeURIComponent(group)}`;
}

function formatIncidentPath(name: string): string {
  return `/v1/incidents/${encodeURIComponent(name)}`;
}
