# inv-target, capacity-1: limits that admission did not see

Known from the runs of `target.json` on shared hosts, and from the simulator. [output-queue.md](../output-queue.md) has the design and all figures.

| Limit | Cause | Fix | Test |
|---|---|---|---|
| A host's interface | It drops only outgoing packets, and a server measured only incoming ones | Its drop counter sets a limit | `TestSurgeThatFillsASharedInterfaceEndsNoHoldAndCostsLittleAudio` |
| A link whose limit falls | A limit needed three samples, and the queue was full after one | The output slows at the first common delay | `TestFallingLinkLimitOfOneFanoutServerUsuallyCostsNoAudio` |
| A core that many servers share | Each had a low utilization | Their late timers set a limit | `TestServersThatSaturateASharedCoreRefusePressesAndRecover` |

**Partly open.** The bursts that reveal a limit can still lose audio. A learned limit refuses presses for 15 s or more after its cause.
