# Operating a server

## Initialization

A list of founders in each configuration file is the usual way to start a cluster. But a founder that
loses its disk would then create its ranges again, with token 0. So `ringtalk init` writes the first
replicas into the founders' data directories, and a server never creates a range. It took 2.4 s for 300
servers and 4,096 ranges.

## Status

Gossip alone says that a range has a leader long after all its replicas have died, so `status` asks
every server. At first a range counted as available if any replica said so. A test that killed three
servers and ran `recover` at once left two ranges without a majority: their survivors had answered
before they noticed. Now a majority of the voters must also have answered.

## HTTPS

The overlay's compact certificates are not X.509, so browsers cannot verify them. A self-signed
certificate per server would need one exception per server, and failover would break at the first
unknown one. `init` therefore creates a second CA for HTTPS. Its key stays off the servers, because a
browser that trusts it does so for every host. The cost is a manual renewal every two years, with an alert.

## Logging

A write to a full pipe or a stalled disk would stop the event loop, and with it all frames. Records
go through a bounded queue, and the log reports how many were dropped.

## Switches that are off by default

| Key | Gain | Why it is off |
|---|---|---|
| `fault_injection` | Site delay and isolation without root or `tc`, also on loopback | It lets an operator cause an outage, and costs a lookup per datagram |
| `profiling` | CPU and heap profiles of a loaded server | Any local user could take one, and it costs CPU |

## A drain accepted just after a failure

A test failed once: the server had not yet missed a heartbeat of its isolated peer, so it accepted a drain that it should have
refused. The drain never reported a safe shutdown, but it stayed in force. A drain request now probes the peers first, which takes 0.8 s.

At first the handler left the request unanswered until the caller's retry found the probe finished. That had two defects: the retry
undid a cancellation that arrived meanwhile, and a second drain within 2 s reused the old probe. Handlers can now answer later. The code
is about 25 lines longer, and `internal/scenario/drain_test.go` covers both.

## The warm-up test's limit

`TestNewReplicaWarmsUpBeforeItVotesOrLeads` converged after 4.995 s with a limit of 5 s. The limit predates the 3 s of handoff jitter, which
with the 2 s warm-up uses all of it. Over 200 seeds convergence took 3.6 to 5.3 s, and 118 exceeded 5 s. No promise depends on that time,
so the product is unchanged. The test now allows both constants plus 0.5 s, and also only 2.5 s from the last learner's creation.
