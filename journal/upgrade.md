# Upgrade from the first release

The media path, turnover, alarms, recording and admission all changed after `69fb68a`. Their combination had not been
run against that release with real processes.

## Method

`test/upgrade/run.sh OLD_CHECKOUT NEW_DIRECTORY` takes about 150 s on loopback.

1. Six servers of `69fb68a` start in three sites, 10 ms apart, with 24 ranges. The old command line creates groups of
   9, 20 and 120 members, enrolls all but one of them, and takes a backup.
2. One program is compiled against each version of package `client`. Each group has equally many handsets of both. All
   listen, and two of each version send bursts of 60 frames, which keeps the queue in use. Every fifth press is an emergency.
3. Calls run for 20 s (*old*), while the servers restart on the new binary 6 s after the previous one is ready (*mixed*,
   about 52 s), and for another 20 s (*new*).
4. Members and roster are compared. The unused code enrolls. `authority renew-server` replaces the CA key with shares,
   the servers restart, and an old credential is renewed. The old backup is restored into an empty cluster of the new
   version. After each step the old `examples/talk`, compiled against the new client, talks and listens.

A frame is expected at every other member if `SendFrame` accepted it, also in a pre-empted burst. An overlap is a frame
sent after the next grant, a frame played twice or after a later token, or a token that does not increase. Deleting one
record of a played frame makes the report show one lost frame.

`RELAYS=1` makes every fifth handset offer an uplink, and pads the large group to 1,020 members, so that it uses relays.
For loss, the script ran in a network namespace with this rule, which also affects the traffic between servers:

```sh
nft 'add table ip loss; add chain ip loss input { type filter hook input priority 0; }
     add rule ip loss input meta l4proto udp numgen random mod 100 < 5 drop'
```

## Results

Each cell has the phases old / mixed / new. The host had 32 cores and a load average of 15 to 45 from other work, which
the gaps include. A gap is the time between two played frames of a burst.

| Runs | Expected frames | Lost | Gaps above 100 ms | Longest gap, ms |
|---|---|---|---|---|
| No loss, `ccec51c`, 2 runs | 205,141 / 540,750 / 202,172 | 0 / 0 / 0 | 0 / 0 / 0 | 38 / 45 / 50 |
| No loss, relays, 1 run | 103,006 / 275,142 / 104,993 | 0 / 0 / 0 | 0 / 8 / 0 | 48 / 111 / 44 |
| 5% loss, `ccec51c`, 1 run | 100,903 / 287,485 / 103,304 | 0 / 64 / 60 | 0 / 29 / 25 | 87 / 191 / 191 |
| 5% loss, with the change below, 4 runs | 418,119 / 1,162,242 / 403,692 | 0 / 1 / 2 | 14 / 110 / 57 | 144 / 253 / 286 |

No run had an overlap or a refusal. The first run had 38 / 99 / 39 grants and 5 / 17 / 6 pre-emptions, of both versions.
All 12 relays of each version forwarded frames. Step 4 succeeded in the four runs of the first three rows, and the example
played 50 of 50 frames each time; the first run did not include the replacement of the key. A timeout of 200 s ended
the four runs of the last row during step 4, after the comparison of members and the enrollment had succeeded.

## A whole site skipped a batch

With loss, all 20 new listeners of one site skipped the same three frames, twice, while its old listeners played them.
It also happened with only new servers, so it is no incompatibility.

A receiver asked only its source for a hole, and the other parents only just before the deadline, at an age above 300 ms.
The player waits at most 190 ms, which on a fast link ends at about 255 ms. If the source lacked the batch too, it was
skipped before any other parent was asked. Now the others are asked once later frames have arrived and the source has
had two rounds.

Cutting any one link between servers, or from the talker, for 60 ms did not reproduce it in the simulator, nor did 5% loss with the
default four ranges: it depends on the placement of the replicas. Eighteen combinations of range count and talker, with
100 members and 5% loss on fast links, did:

| | Combinations with a loss | Lost of 5.2 million frames |
|---|---|---|
| Before | 8 | 2,732 |
| After | 4 | 20 |

The servers received about as many NACKs as before. `TestBatchThatTheSourceLacksIsRepairedOnFastLinks` is one combination,
which lost 680 frames before and none after. The effect on the cellular workloads was not measured.

## Open

- With 5% loss, three of the four later runs had a gap above 200 ms, in the mixed or the new phase. The run before the change
  had none. The host was busier during the later ones, and the causes were not separated. The simulator had such a gap in
  three combinations before the change and in one after.
- In two runs with loss, one burst from the middle of the upgrade ended with `EventBurstNotStored` and `upload_refused`,
  about 35 s after its end, instead of `unsupported` like the others that old servers handled. The cause was not traced.
- Browsers, SIP, the acknowledgement of alarms, and crashes during the upgrade were not part of these runs. [Later runs](release-audit.md#the-upgrade) have them.
