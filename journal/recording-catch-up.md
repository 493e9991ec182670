# How a listener catches up

[recording-location.md](recording-location.md) replaces its polling and its window.

## Problem

The 99th percentile of `catch_up_ms` must be at most 2 s. The LTE trace stalls for 1.7 s up and 1.4 s down, 1.3 s apart, so every round trip after a
burst's end is a chance to lose more than a second.

## Steps

Simulator, 300 handsets in 70 groups for 40 s on the LTE trace, about 600 missed pairs. No step left a pair unrecovered.

| Design | p50 | p99 |
|---|---|---|
| Wait 400 ms after the last batch, poll until the burst is complete, then download in rounds from 6 datagrams (1,000 handsets) | 836 ms | 2,590 ms |
| The wait counts from capture; the server repeats its answer when the burst completes; the window follows the measured rate | 629 ms | 2,866 ms |
| The first request also asks for the audio, and leaves at once if a loss is certain; a late chunk is no longer dropped; the first window is 16 to 32 | 381 ms | 1,713 ms |

The second step did nothing for the tail. A trace of the slowest listeners showed why: the description arrived between the two stalls, and the download
waited for the second. A repetition during that stall also replaced the round, so the window that was already queued was thrown away.

Prefetching downloads bursts that nobody may replay, so it is the option `PrefetchMissed`, which the benchmark's `catch_up` sets.

## Not built

A listener could keep the frames that it receives, late ones included, and download only the gaps. That would save most of the bytes, and cost a copy of every
frame on every handset. Whole downloads need no state and verify one checksum.

## Reports of what was heard

A message per listener and burst would add two datagrams to about 60. Reports share the datagram of the next refresh instead, so an idle handset sends
the same 65 packets per minute as without recording. The price is that `heard` says `unknown` for some seconds.
