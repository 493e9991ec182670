# use-10: `heard` omits a member that was added during a burst

- **Found by** rerunning the script of use-9, and then with a plain `member add` during a burst. The member played 138 of 200 frames.
  The list omitted it, and its own answer was `not_member` with 0 played frames.
- **Cause.** A handset reported a partly played burst only once the servers had listed it. They list none that was granted before the membership.
- **Fix.** After a complete answer without the burst, the handset reports the frames that it played. It still may not fetch the recording.
- **Test.** `TestMemberAddedDuringABurstReportsWhatItPlayed`.
- **Cost.** One report for such a burst, also for a partly played one in a group without recording.
- **Failed attempt.** A report at the first answer had too few frames, because the query precedes the end of the playout. The fixed seeds detected it.
- **Limit.** Without the burst's last batch the count could still grow, so such a member reported nothing. That became fix-205, which has its own file.
