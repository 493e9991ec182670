# tops-6: a codes file without a final line break lost its last code

- **Found by** an independent tester (a model), on real processes. The cards lacked it, and the next import deleted its row.
- **Cause.** Every unterminated line counted as an interrupted write.
- **Fix.** A line that ends with a valid expiry is complete, and gets its line break.
- **Test.** `TestCodeFileKeepsALastRowWithoutALineBreak`. The test of interrupted writes no longer expects the loss of that row.
