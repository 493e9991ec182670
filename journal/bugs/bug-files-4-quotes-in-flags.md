# files-4: list flags refused a name with quotes

- **Found by** an independent tester (a model), among files and input.
- **Cause:** pflag parses a list as strict CSV.
- **Fix:** the flags for groups, tags and handsets accept quotes within a name. CSV quoting still works, since no name starts with a quote.
- **Test:** `TestGroupFlagAcceptsANameWithQuotes`, which was an expected failure.
