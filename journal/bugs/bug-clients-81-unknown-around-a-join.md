# clients-81: `heard` stayed `unknown` for bursts around a join or a leave

- **Found by** an independent tester (a model), in the clients, as a lead. Two random runs with `Leave` and `Join` had 25 such answers for 116 bursts.
- **Cause.** The servers infer nothing from a handset's state if it was joined at any time from a burst's start until 3 s after its end. The handset sent
  no receipt for a burst that ended before its join, or that began within 400 ms before its leave and had not reached it.
- **Fix.** Four seconds after a join or a leave, the handset lists the recent bursts, and reports those of this run that it neither played nor tracks.
- **Tests.** The two of `unjoined_burst_test.go`, which failed before. The same random runs had no such answer for 119 bursts.
- **Cost.** At most one query per join or leave. The servers must be upgraded. A page's handsets send none, because the page may have played the burst through another gateway.
- **Rejected, not built.** Letting the servers ignore a join after a burst's end: a handset that plays the last frames and then crashes would get a false answer.

## Pages

- **Symptom.** In Chromium, `heard` was still `unknown` 40 s after a page had selected the group of a burst that had just ended.
- **Fix.** A gateway's handset makes the same query, and names each burst to its page. The page confirms that it played nothing, if it can know that.
- **Test.** "a page reports that it did not hear a burst shortly before it selected the group", which failed before.
- **Cost.** At most one query per join or leave of a page. `EventBurstUnjoined` and `ReasonNotJoined` are new.
