# fallback-4: a site of two servers had no fallback after one lost its disk

- **Found by** an independent tester (a model).
- **Symptom.** Presses were refused, and a drain waited, until `fallback recover`.
- **Cause.** The site's group needs both voters, and an automatic rebuild had given two holders.
- **Fix.** Nothing is rebuilt. A voter whose site's range has had no majority for 10 s founds the group of its own server, which is another group, and offers that. Its drain does not wait for such a range.
- **Tests.** `TestSiteOfTwoServersKeepsAFallbackGroupAndDrainsAfterAnErasedDisk`, `TestSiteOfTwoServersKeepsAFallbackGroupIfOneFailsDuringTheCut`.
- **Cost.** A failure during a cut leaves the site without a floor for about 15 s. `_fallback-SITE` itself still needs `fallback recover`.
