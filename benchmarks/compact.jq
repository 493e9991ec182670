# Reduces a bench report to its main figures. Arguments: $commit, $core_count, and $history, whose
# records, if any, are summarized as fault_trace.
def select_keys($names): with_entries(select(.key | IN($names[])));

# One element per 100 ms around the start of the faults: the mean rate of played frames, and the
# longest wait for a first answer among the presses.
def build_fault_trace:
  100000 as $width
  | map(select(.type == "fault") | .t) as $faults
  | map(select(.type == "play") | .end_t += 20000) as $plays
  | (map(select(.type | IN("request", "queued", "granted", "refused"))) | group_by(.request)
     | map(map(.t) | sort | select(length > 1))) as $presses
  | [range(-10; 25) as $index | [$faults[] + $index * $width] as $starts | {
      t_s: ($index / 10),
      listener_frames_per_s: ([$starts[] as $start | $plays[] | select(.t < $start + $width and .end_t > $start)
        | (.last_seq - .first_seq + 1) * (([.end_t, $start + $width] | min) - ([.t, $start] | max)) / (.end_t - .t)]
        | add * 10 / ($faults | length)),
      max_answer_ms: ([0, ($starts[] as $start | $presses[] | select(.[0] >= $start and .[0] < $start + $width) | .[1] - .[0])]
        | max / 1000)}];

def summarize_minutes:
  .timeline | group_by((.t_s - 1) / 60 | floor) | map({
    t_s: .[-1].t_s,
    max_server_rss_mb: (map(.max_server_rss_mb) | max),
    mean_server_rss_mb: (map(.mean_server_rss_mb) | add / length),
    max_server_disk_mb: (map(.max_server_disk_mb) | max)});

{name: .workload.name, seed: .workload.seed, commit: $commit, core_count: $core_count, server_count: .workload.servers}
+ select_keys([
    "valid", "violations", "violations_by_rule", "expected_pairs", "missed_pairs", "lost_frames_by_fault", "max_gap_ms",
    "refusals", "listener_frames_per_s", "grants_per_s", "server_cpu_ns_per_listener_frame", "server_cpu_cores",
    "generator_cpu_cores", "idle_server_cpu_percent", "max_server_rss_mb", "busiest_server_ratio", "relay_share",
    "migrated_group_fraction", "server_packets_per_listener_frame", "idle_handset_packets_per_min"])
+ with_entries(select((.key | endswith("_ms")) and .value.count > 0) | .value |= {p50, p99, max})
+ if .incidents then {incidents: (.incidents | map({max_server_frame_share, max_server_join_share, controller_cpu_percent})), relay_uplink_kbps} else {} end
+ if .workload.name | IN("smoke", "steady", "storm_small") then {frame_delay_histogram} else {} end
+ if .workload.name == "soak" then {timeline: summarize_minutes} else {} end
+ if $history != [] then {fault_trace: ($history | build_fault_trace)} else {} end
| walk(if type == "number" then (if . < 10 then 1000 else 10 end) as $scale | . * $scale | round / $scale else . end)
