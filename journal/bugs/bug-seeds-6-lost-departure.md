# seeds-6: a drain waited for a server that had left

- **Found by** the simulator: seeds 1207370, 1217122, 1217514 and 1218241 at `eda8ba3`, 4 of 20,000.
- **Cause.** A server counted as drained once it had announced its departure. If it was disconnected then, or its peers lost power, nobody had that record.
  Since the fix of fix-71, a store that has rebooted awaits its possible partners, so its own drain waited for that server.
- **Fix.** `is_drained` is true only after an active peer has confirmed that its disk has the departure. Each round asks three peers.
  The simulated operator, which stopped a server as soon as its state was `left`, now waits for that confirmation too.
- **Test.** `TestDrainEndsAfterAPowerLossDuringAnotherServersDeparture` failed on the old code. It replaces the seeds, which pass.
- **Cost.** One write on three peers, during the 750 ms that a drain waits anyway. A drain does not end while no active peer can write.
  A peer of an earlier release cannot confirm the write, so an answer to a ping suffices if all three are of that release.
