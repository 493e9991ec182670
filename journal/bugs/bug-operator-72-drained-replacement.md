# operator-72: a rotation skipped a drained server that had once been replaced

- **Found by** an independent tester (a model) of the operator's tools.
- **Cause.** The status listed every server that had left and had any revocation as removed. `f440436` skipped none.
- **Fix.** It omits a drained server whose process started after the revocation, as the version of its record shows.
- **Test.** `TestReplacedServerGetsNewKeysWhileItIsDrained` failed on the old code.
- **Cost.** That compares two wall clocks. If a drained and removed server's clock was ahead by more than its uptime, a rotation writes keys for it into the overlay directory, as `f440436` did.
