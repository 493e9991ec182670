# tops-3: an export during a site's cut succeeded without its fallback bursts

- **Found by** an independent tester (a model), on real processes. The directory did not remember the period either.
- **Cause.** One silent server counted as harmless, but a cut-off site has the only copy of its fallback group's bursts.
- **Fix.** A search that covers fallback groups names each silent site and its last contact. The export keeps the period in its index, and later exports repeat it.
  As with a burst in progress, it fails if its period has ended, unless that was before the last contact.
- **Test.** `TestLaterExportAddsTheBurstsOfASilentSite`.
- **Cost.** A site's only server that is down looks the same, so such an export without `--group` fails then too.
- **Rejected.** A failure of every export would fail the hourly job whenever one of three servers is down. A warning alone gave an investigator status 0.
