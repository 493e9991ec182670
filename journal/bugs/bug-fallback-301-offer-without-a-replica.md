# fallback-301: crews were moved to a site's fallback group that had no majority

- **Found by** an independent tester (a model) of the fix of fallback-4.
- **Symptom.** After one of a site's two multi-port hosts lost its disk, every press in a later cut got `no_quorum`, although two servers' groups worked.
- **Cause.** Only the voters knew that the range was stalled. The other servers offered the site's group, and handsets prefer that offer.
- **Fix.** During a cut, a server that is no voter asks the reachable voters, and offers the site's group unless all that answer cannot use it.
- **Test.** `TestServersWithoutAReplicaOfferTheSitesGroupOnlyWithAMajority`.
- **Cost.** During a cut, up to twelve calls a second from each such server. They start with cluster version 5.
- **Rejected.** A flag in the voters' answers: in a large site, most handsets have no session with a voter.
