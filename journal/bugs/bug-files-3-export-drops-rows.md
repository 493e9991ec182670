# files-3, operator-24: a repeated export dropped rows

- **Found by** independent testers (models) of stored files and of the operator's tools.
- **Symptoms.** After damage to the manifest, earlier bursts left the tables. During an outage, `unknown` replaced saved answers of `heard`. A partial `heard.csv` gave exit status 0.
- **Cause.** The tables were rebuilt from whatever lines were readable, and any answer without an error replaced the earlier one.
- **Fix.** Each line has a checksum. If `SHA256SUMS` names a recording that the manifest lacks, the export fails before it writes a table.
  A saved answer stays unless the servers have as much evidence. An incomplete answer is a failure in the index.
- **Tests.** `manifest_test.go` in package `export`.
- **Refuted.** `sanitizeName` counts runes, but the longest name has 248 bytes with its temporary affixes. `TestLongestNamesFitAFileName` passes on the old code.
