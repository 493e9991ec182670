# seeds-8: frames that overtook a handshake played after up to 427 ms

- **Found by** the checker in [four random seeds](bug-seeds-7-traced-random-seeds.md).
- **Cause.** A server keeps datagrams that arrive before a handshake's confirmation. It dated their clock records at the confirmation, so the frames seemed younger by half their wait.
- **Fix.** Such a record is dated at its arrival. The fix had to follow that of [K53](bug-K53-shared-core.md), whose scenario it gave a failing execution.
- **Test.** `TestFramesThatWaitedForALostConfirmationDoNotPlayLate`, which failed before.
- **Cost.** Those frames expire instead of playing late.
