# A spreadsheet split fields at semicolons

- **Found by** an independent tester (a model).
- **Symptom.** `heard.csv` showed acknowledgements that nobody made, and a part of a display name was evaluated.
- **Cause.** `encoding/csv` quotes only for the comma.
- **Fix.** Package `csvtable` quotes every field but a number, a time or one ASCII word, which no separator splits. Quoting those too was tried first, and broke scripts that find a row with `grep "^NAME,"` or split the codes file at commas. The tables also quote `00417`; the codes file does not, for those scripts.
- **Tests.** `TestTextIsQuoted`, `TestRosterImportAndExport`.
- **Cost.** A script that matches `north; south` without a CSV parser now sees quotes.
