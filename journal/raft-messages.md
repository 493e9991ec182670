# Fewer Raft messages per grant

A grant took 73 to 81 Raft messages, of which 6 carried entries. The figures below are from
`go test -v ./internal/testing/budget -run Traffic`. "Sparse" is `workloads/budget.json`. "Dense" is the same with 8 ranges,
400 groups of 3, 60 presses per second and 15 s, so that reads and appends of one range overlap. Each row adds one change.

| Change | Messages, sparse | Dense | Raft datagrams per listener and burst, sparse |
|---|---|---|---|
| Before | 73.1 | 75.5 | 16.0 |
| Omit an empty append that repeats one in flight | 71.6 | 61.3 | 15.7 |
| A read that is younger than a round trip causes no retransmission | 66.9 | 57.5 | 14.6 |
| A renewal asks one follower, in turn | 55.6 | 46.8 | 12.1 |
| An eager copy of a press is not confirmed while its grant is being pushed | 53.5 | 43.3 | 11.7 |
| An append counts as in flight although an earlier one was just answered | 42.6 | 37.3 | 9.3 |

Press to grant, sparse, was p50 131.7 and p99 148.0 ms after the second change, and 132.4 and 146.5 ms after the fourth.
Reusing the outgoing envelope and the write batch took `BenchmarkPropose` from 16.5 to 13.4 kB (20.5 before any change), and
`BenchmarkConfirmLeadership` from 5.0 to 4.1 kB. Most of the rest is allocated inside the Raft library.

Every change only omits a message, which `spec/lease.pml` already permits, so the model is unchanged.

## Not done

- **Dropping the remaining empty appends.** They carry the commit index, by which a follower learns of a grant.
  Without their responses the leader could not become quiescent, and would send a heartbeat instead.
- **One confirmation per pair of servers.** It shares a message only among renewals that wait for a common instant, and a
  handset repeats a renewal about 60 ms after its round trip. With 300 servers a pair rarely has two active ranges. With three, the
  transport already puts their heartbeats in one datagram. It would have replaced Raft's ReadIndex for at most 15 of 42 messages.
- **Renewals without any confirmation** for 1.5 s after the last one. A new controller would have to wait that much longer.

A wrong guess: that handsets repeat many renewals as overdue. Allowing 100 ms more changed 14.9 heartbeats per grant by 0.05.
The cause was the last row. That needless heartbeat sometimes repaired a lost commit index before its timeout.

## A lossy leader

Seed 910515 had `no_quorum` with one degraded server, the leader. Both followers found it down, but one heartbeat arrived 1 ms
into the pre-vote, and Raft returned to following it. A candidate now ignores that leader until the answers are due.
