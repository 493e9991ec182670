# Reduces a bench report to its main figures. Arguments: $commit and $core_count.
def select_keys($names): with_entries(select(.key | IN($names[])));

{name: .workload.name, seed: .workload.seed, commit: $commit, core_count: $core_count, server_count: .workload.servers}
+ select_keys([
    "valid", "invalid_reasons", "violations", "violations_by_rule", "expected_pairs", "missed_pairs",
    "admitted_missed_burst_rate", "missed_burst_bound", "lost_frame_rate", "lost_frame_bound", "lost_frames_by_fault",
    "unrecovered_pairs", "max_gap_ms", "refusals", "listener_frames_per_s", "grants_per_s",
    "server_cpu_ns_per_listener_frame", "server_cpu_cores", "generator_cpu_cores", "idle_server_cpu_percent",
    "max_server_rss_mb", "busiest_server_ratio", "relay_share", "migrated_group_fraction",
    "server_packets_per_listener_frame", "idle_handset_packets_per_min"])
+ with_entries(select((.key | endswith("_ms")) and .value.count > 0) | .value |= {p50, p99, max})
+ if .incidents then {
    incidents: (.incidents | map({max_server_frame_share, max_server_join_share, controller_cpu_percent})),
    relay_uplink_kbps}
  else {} end
| walk(if type == "number" then (if . < 10 then 1000000 else 10 end) as $scale | . * $scale | round / $scale else . end)
