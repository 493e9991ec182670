# Decisions

Each entry records one decision: the problem, the options with their figures, and the failures. It describes the code of its
time; [docs/](../docs/architecture.md) describes today's. The last column names the later entry that replaced a decision.

Each file in [bugs/](bugs) records one bug: its finder, symptom, cause, fix, test and cost, or the attempts that failed.

## Overlay and replication

| Entry | Outcome | Replaced by |
|---|---|---|
| [overlay](overlay.md) | Every server knows all servers, so a lookup takes one hop; virtual nodes are computed, not stored | |
| [replica-elections](replica-elections.md) | Followers are never ticked: the overlay's failure detector starts an election | |
| [replica-recovery](replica-recovery.md) | A restarted voter checks its state with other voters first, so an old disk cannot repeat a token | |
| [raft-messages](raft-messages.md) | Omitting redundant messages cut a grant from 73 Raft messages to 43 | |
| [control-plane-scale](control-plane-scale.md) | At 1,000 simulated servers, a large incident's controller and the sessions between servers grow worst | |
| [stability](stability.md) | An overload must not feed itself: servers allow for their own lateness, and watch a bounded set of peers | |
| [capacity-weights](capacity-weights.md) | Listeners leave a slow server by published weights | [replica-choice](replica-choice.md) and [lateness-and-loss](lateness-and-loss.md), in part |
| [fallback-groups](fallback-groups.md) | A range can be pinned to a site, whose handsets use its group while it is cut off | |
| [drain-requests](drain-requests.md) | A drain request has its own version, and revoked servers are removed again | |
| [fallback-without-its-range](fallback-without-its-range.md) | A pinned range decides only the floor, so its loss costs no speech | |
| [detours](detours.md) | A third server carries the datagrams of a failed link | |

## Floor, alarms and overload

| Entry | Outcome | Replaced by |
|---|---|---|
| [floor-control](floor-control.md) | A Raft leader grants leases, and one idempotent message requests, polls, renews and releases | |
| [confirmed-end](confirmed-end.md) | The floor passes on once every listener has confirmed the end; the timer remains for a missing confirmation | |
| [alarms](alarms.md) | An alarm has a random ID, is stored on every server and merges without consensus | |
| [admission](admission.md) | The leader refuses a press from the load that the carrying servers report | [admission-budget](admission-budget.md), in part |
| [surge-onset](surge-onset.md) | The cost of starting a burst is counted for two samples | |
| [stalling-voters](stalling-voters.md) | Failed voters keep their votes, and elections follow the delays of the voters that they need | |
| [stalling-servers](stalling-servers.md) | Audio leaves a stopped server in time, and short stalls move nobody | |
| [partial-reach](partial-reach.md) | A handset that reaches few sites keeps a backup, and registers through a proxy | |
| [recovery-phase](recovery-phase.md) | One long train outlasts a run of losses before its gap reaches 200 ms | |
| [repair-collapse](repair-collapse.md) | Repairs yield when they keep shared processors full | |
| [output-queue](output-queue.md) | A server's output passes one paced priority queue | |
| [mass-return](mass-return.md) | A site's return costs each stream one subscription, and servers on shared cores announce saturation early | |
| [replica-choice](replica-choice.md) | The grant names a replica that has room, and a ledger counts each burst | |
| [admission-budget](admission-budget.md) | Listener streams spend one budget, which also reflects packet limits, CPU quotas and busy neighbors | |
| [full-links](full-links.md) | A server says that its link is full, and handsets then repeat their requests less often | |
| [overload](overload.md) | Repairs lengthened the queues that caused them, so they are limited under congestion | [media-paths](media-paths.md), in part |
| [alarm-resolution](alarm-resolution.md) | An acknowledged alarm stays until it is resolved; each event is audited once | |

## Media

| Entry | Outcome | Replaced by |
|---|---|---|
| [media-topology](media-topology.md) | Batching saves 29% of the CPU time; a home server per handset costs 32% more | |
| [loss-repair](loss-repair.md) | NACKs instead of redundancy; talkers and listeners fail over without a failure detector | [media-paths](media-paths.md), in part |
| [media-paths](media-paths.md) | One estimate per server, and evidence against a server counts only if another one answers | [repair-policy](repair-policy.md), in part |
| [repair-policy](repair-policy.md) | One policy for links that drop and links that queue: many small probes, few copies | [noisy-hosts](noisy-hosts.md) and [stalling-links](stalling-links.md), in part |
| [noisy-hosts](noisy-hosts.md) | Delay and load are kept per server, and talkers avoid a host that stalls | |
| [stalling-links](stalling-links.md) | After a stall, repairs and downloads add fewer bytes to the link's queue | |
| [lateness-and-loss](lateness-and-loss.md) | Repair follows evidence of loss, and one component keeps the state of a link | |
| [batch-sizes](batch-sizes.md) | A burst starts with single frames, and no frame waits at a large group's talker | |
| [larger-batches](larger-batches.md) | Batches grow before a press is refused, and neither steal time nor one busy server refuses work that fits | |
| [playout](playout.md) | The delay follows the link's need, and catching up keeps the pitch | |
| [relay-nat](relay-nat.md) | The server tells relay and child each other's address, and each opens its own NAT | |
| [stale-replicas](stale-replicas.md) | A replica that is behind stops vouching for memberships | [removal-stamps](removal-stamps.md), in part |
| [removal-stamps](removal-stamps.md) | A frame states how recent a membership check must be; servers no longer infer it | |
| [fast-link-asymmetry](fast-link-asymmetry.md) | Wall clocks that may be right correct the age of frames on fast links too; a stricter bound cost audio | |

## Recording

| Entry | Outcome | Replaced by |
|---|---|---|
| [recording-storage](recording-storage.md) | A burst stays on the servers of its time, and is copied to a second site once, after its end | [recording-location](recording-location.md), in part |
| [recording-catch-up](recording-catch-up.md) | A listener downloads a missed burst whole; prefetching is an option | [recording-location](recording-location.md), in part |
| [recording-location](recording-location.md) | A ticket from the grant defines a burst, and a replicated index locates it | |
| [heard-receipts](heard-receipts.md) | Receipts state the tokens of each join | |
| [heard-covering-reports](heard-covering-reports.md) | An answer about who heard rests on a report that covers the burst | |
| [export-completeness](export-completeness.md) | What an export's status 0 means | |

## Directory and security

| Entry | Outcome | Replaced by |
|---|---|---|
| [incident-delivery](incident-delivery.md) | A group's range copies versioned assignments to the handsets' ranges, and alone decides access | |
| [incidents](incidents.md) | An incident inherits its members' permissions; "reached" means subscribed | |
| [roster-import](roster-import.md) | The command computes the difference and sends batches of 1,000 changes | |
| [background-administration](background-administration.md) | Scans are paged and run in the background, so they cause no election | |
| [directory-history](directory-history.md) | The directory keeps past memberships and names for recordings, behind one flag per range | |
| [revocation](revocation.md) | Range 0 pushes the revocation list, and every server stores a copy | |
| [revocation-stamps](revocation-stamps.md) | Every datagram between servers states the revocation list that its receiver must have | |
| [access-after-restore](access-after-restore.md) | Revocations survive a restore or a forced recovery | |
| [ca-key-custody](ca-key-custody.md) | Each site stores one share of the CA key, which exists whole only in servers' memory | |
| [audit-archive](audit-archive.md) | The audit log is an archive outside the ranges, whose copies merge in any order | |
| [incident-permissions](incident-permissions.md) | An incident's permissions are a function of inputs | |
| [request-preconditions](request-preconditions.md) | The client holds a request's precondition | |
| [large-restore](large-restore.md) | A restore's repair waits for its other ranges, and large bodies travel in parts | |
| [lost-ranges](lost-ranges.md) | No change precedes a restore, and a recovery keeps the state that it replaces | |
| [presence](presence.md) | Who is listening is merged from subscriptions and registrations for each query | |
| [dispatch](dispatch.md) | Profiles, broadcast groups and orders | |
| [private-calls](private-calls.md) | A call is a group of two, whose state expires | |
| [call-memory](call-memory.md) | What an idle private call keeps in memory | |
| [talk-group](talk-group.md) | Speech goes to the group that its user has been told | |
| [page-talk-group](page-talk-group.md) | The page follows the same rule, and passes the same vectors | |
| [voice-messages](voice-messages.md) | A message takes the next number of its group without a grant, and is then uploaded like a burst | |

## Transport and CPU cost

| Entry | Outcome | Replaced by |
|---|---|---|
| [transport-sessions](transport-sessions.md) | Noise XX over our own datagrams, with clock offsets as intervals | |
| [reply-source-address](reply-source-address.md) | A server replies from the address that the peer used, learned from `IP_PKTINFO` | |
| [reachability](reachability.md) | One selector below the protocol chooses IPv4, IPv6 or a WebSocket tunnel | |
| [wake-up-cost](wake-up-cost.md) | Wake-ups dominate at low load, so the event loop coalesces them and has two ways to wait | |
| [cpu-time](cpu-time.md) | Sparse heartbeats, and fewer wake-ups and system calls | |
| [idle-traffic](idle-traffic.md) | One exchange renews all subscriptions at a peer, and confirms the free floors | |
| [cost-reduction](cost-reduction.md) | Datagrams that can wait go to a second socket, which does not wake the loop | |
| [cores](cores.md) | Workers seal and send, which at most doubles a server's load; a loop per shard was not built | |
| [busy-core](busy-core.md) | Early collections and a prioritized loop keep a busy core on time. The send workers stay, and 75 datagrams per burst would cost repair | |

## Browser and SIP

| Entry | Outcome | Replaced by |
|---|---|---|
| [browser-failover](browser-failover.md) | A page keeps two gateways, numbers its own presses and alone releases the floor | [browser-gateway](browser-gateway.md), in part |
| [page-repair](page-repair.md) | A page's link repairs in time on slow, lossy links | |
| [page-placement](page-placement.md) | A page learns its group's servers before its handshakes, which saves a third of all datagrams | |
| [page-link](page-link.md) | Of five transports, pages use an ordered stream over SRTP with fast repair | |
| [page-playout](page-playout.md) | A page plays at the delay that its arrivals need | |
| [browser-gateway](browser-gateway.md) | The gateway is the fan-out server of its own pages, and in a large ring pages move to their group's servers | [page-placement](page-placement.md), in part |
| [browser-state](browser-state.md) | One pure function derives what the page claims about a group | [page-visibility-and-notices](page-visibility-and-notices.md), in part |
| [page-visibility-and-notices](page-visibility-and-notices.md) | An alarm counts as shown only when it is visible; notices store facts, not sentences | |
| [sip-gateway](sip-gateway.md) | A separate process runs one handset per SIP account | |
| [sip-negotiation](sip-negotiation.md) | The RTP source port follows the SSRC, and each SDP stream is parsed alone | |
| [floor-proxy](floor-proxy.md) | One queue of bursts serves every endpoint that knows no floor | |
| [headless-radio](headless-radio.md) | The headless handset: half duplex by replay, one proxy per group, device failures | |
| [mumble-gateway](mumble-gateway.md) | Mumble accounts are handsets, and their voice stays inside TLS | |
| [gateway-audience](gateway-audience.md) | Delayed Mumble speech goes to the channel that the app showed, or is refused | |
| [sip-signaling](sip-signaling.md) | SIP transports, transactions and dialogs are our own, on sipgo's parser | |
| [search](search.md) | Ranked search on the servers and the page; the console's API types are generated | |

## Operation and releases

| Entry | Outcome | Replaced by |
|---|---|---|
| [operations](operations.md) | Only `init` creates ranges, `status` asks every server, and HTTPS has its own CA | |
| [call-quality](call-quality.md) | Handsets report what they heard inside their registration refresh, which adds no datagram | |
| [packaging](packaging.md) | One script builds static binaries and Debian packages, which never start or restart the service | [hosts](hosts.md), in part |
| [hosts](hosts.md) | One command runs a host's servers, and their names tell placement which share a host | |
| [upgrade](upgrade.md) | A rolling upgrade is tested with real processes and handsets of both versions | [protocol-version](protocol-version.md) and [test-harness](test-harness.md), in part |
| [protocol-version](protocol-version.md) | One version number, in the handshake and the boot ID, replaces the detection of old peers | |
| [layout](layout.md) | 42 sibling packages became enforced layers, and `client` declares its own types | |
| [code-size](code-size.md) | No dead or copied code explains the growth; long lines were wrapped although that raises the count | |
| [slow-dependencies](slow-dependencies.md) | Name servers, paused servers and closed tunnels | |
| [release-compatibility](release-compatibility.md) | Each release has a fixture that it wrote itself; peers below version 3 are rejected with a reason | |

## Testing

| Entry | Outcome | Replaced by |
|---|---|---|
| [simulator](simulator.md) | Seeded fault scenarios run the production code, and removed safety mechanisms prove that they can fail | |
| [stricter-checks](stricter-checks.md) | The checker excuses a loss only for a failure that is still pending | |
| [link-models](link-models.md) | Simulator and benchmark share one model of outages, traces, DRX and NAT, with an oracle's bound | |
| [audit](audit.md) | A second checker, written from the documentation alone, runs under faults on separate machines | |
| [audit-recordings](audit-recordings.md) | The audit judges recordings and overload only by what users receive | |
| [release-audit](release-audit.md) | The audit now keeps its deadlines during failures; what it and fresh seeds found before the second release | |
| [fault-tests](fault-tests.md) | Each fault of e83e423, its test, and whether that failed there | |
| [promise-audit](promise-audit.md) | Each promise, how an independent driver checked it on real processes, and its finds | |
| [independent-testing](independent-testing.md) | Attempts to break the fixes on real processes, by someone who did not write them | |
| [test-review](test-review.md) | An independent review of changed test limits, with the values behind each | |
| [test-harness](test-harness.md) | One port reservation and one simulated user; the audit also tests upgrades; three excuses of the checker are gone | |

## Measurement

| Entry | Outcome | Replaced by |
|---|---|---|
| [load-generator](load-generator.md) | Real `client` handsets share event loops and follow an open-loop plan | |
| [multi-host-benchmark](multi-host-benchmark.md) | Each host derives its part from the workload and a start time, without a coordinator | |
| [peer-benchmark](peer-benchmark.md) | Cost is compared with Mumble and NATS only within one run | |
| [baseline](baseline.md) | The tag `baseline`, and the first comparison with it | |
| [measurements](measurements.md) | Every series of runs on one machine, and the defects that each found | |
| [full-scale](full-scale.md) | Every series of storm runs on separate machines, and what each taught | |
| [time-breakdown](time-breakdown.md) | Where the time of the target, the storm and the largest ring goes, and what stands in the way | |
| [storm-runs](storm-runs.md) | The storm and the target after the work at the limits, and where their time goes | |
| [target-runs](target-runs.md) | The target with fewer datagrams, on generator hosts that a probe selected | |
