# `heard` stayed `unknown` for up to an hour after an outage that a handset did not see

- **Found by** CI: `TestAnswersAgreeWithThePlayoutUnderFaults`, seed 67, "the answer is late".
- **Cause:** after two stores were down together, only a later state of a handset shows that no report was lost. A handset repeated its states when one of
  its sessions found a restarted server. One that had left the group had no session to the three killed replicas of six servers, and waited for its hourly report.
- **Fix:** a registrar notes a restart while another server is down or has just restarted, and states its age in each response for an hour (`outage_age_ms`).
  A handset whose states are older repeats them.
- **Test:** that seed, unchanged.
- **Cost:** one receipt per unjoined group and handset after such a restart, spread over the 10 s of the refresh. A rolling restart counts if two starts are under 15 s apart.
- **Open:** two full disks cause no restart, so the answer still waits for the hourly report then. So does that about a handset of protocol version 4.
