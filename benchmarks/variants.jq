# Workload variants by name. Each is a filter on the file of workloads/ that precedes the dot.
def set_actions($action): .faults[].action = $action;
def set_relays($churn; $silent):
  .relay_fraction = 0.1 | .relay_churn = {percent_per_min: $churn, silent_fraction: $silent};
def set_members($count): .handsets = $count | .groups.count = $count * 0.15 | .incidents[0].members = $count;
def shorten_run: .duration_s = 30 | .finish_s = 2;
def scale_load($factor):
  shorten_run | .handsets *= $factor | .groups.count *= $factor | .talk.requests_per_s *= $factor;
def reduce_ring: scale_load(0.3) | .servers = 9;
# Each server gets the sessions, subscriptions and requests of one in a 30-server ring under the full storm.
def concentrate_load:
  .servers = 3 | .handsets = 8000 | .groups.per_handset = 1 | .incidents[0].members = 200 | .finish_s = 10
  | .faults = [{at_s: 30, action: "isolate", target: "site", count: 1, duration_s: 10}];
def use_lte_trace:
  (env.TRACE_DIRECTORY // error("TRACE_DIRECTORY is unset, expected the absolute path of Mahimahi's traces directory"))
    as $directory
  | .servers = 9 | .handsets = 1000 | .groups.count = 150 | .talk.requests_per_s = 20 | .catch_up = true
  | .network = {handset_delay_ms: 20, site_delay_ms: 15, handset_trace: {
      uplink: "\($directory)/Verizon-LTE-short.up", downlink: "\($directory)/Verizon-LTE-short.down"}};

def apply_variant($name):
  if $name == .name then .
  elif $name | endswith(".lossless") then apply_variant($name | rtrimstr(".lossless")) | .network.handset_loss_percent = 0
  elif $name == "failover.pause" then set_actions("pause")
  elif $name == "failover.majority" then .faults[].target = "majority" | .faults[1, 3].action = "pause"
  elif $name == "handoff.short" then .duration_s = 26 | .finish_s = 10 | .faults |= .[:2]
  elif $name == "handoff.minute" then .duration_s = 60 | .faults |= .[:4]
  elif $name == "join_surge.1s" then .incidents[0].join_window_s = 1
  elif $name == "incident.relays" then set_relays(0; 0)
  elif $name == "incident.churn_5" then set_relays(5; 0.8)
  elif $name == "incident.churn_50" then set_relays(50; 0.8)
  elif $name == "incident.churn_50_planned" then set_relays(50; 0)
  elif $name == "incident.members_200" then set_members(200)
  elif $name == "incident.members_20000" then set_members(20000)
  elif $name == "site_isolation.no_fault" then del(.faults)
  elif $name == "storm_small.long_idle" then .idle_s = 12 | .finish_s = 10
  elif $name == "storm_small.servers_3" then concentrate_load
  elif $name == "steady.lte" then use_lte_trace
  elif $name == "steady.lte_with_loss" then
    use_lte_trace | .network += {handset_loss_percent: 0.5, handset_loss_burst: 2}
  elif $name == "steady.short" then shorten_run
  elif $name == "steady.small" then reduce_ring
  elif $name == "steady.one_frame" then reduce_ring | .frames_per_datagram = 1
  elif $name == "steady.home_server" then reduce_ring | .home_server = true
  elif $name | startswith("steady.handsets_") then scale_load(($name | ltrimstr("steady.handsets_") | tonumber) / .handsets)
  elif $name | startswith("steady.servers_") then shorten_run | .servers = ($name | ltrimstr("steady.servers_") | tonumber)
  else error("unknown variant \($name)")
  end | .name = $name;

apply_variant($name)
