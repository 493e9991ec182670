# page-75: `heard` stayed `unknown` for the bursts while a page was closed

- **Found by** an independent tester (a model), in the page.
- **Cause.** A page could not tell its save at `pagehide` from the last one before a crash. The find's other case is in [clients-81](bug-clients-81-unknown-around-a-join.md).
- **Fix.** The last tab marks that save. Any later save ends the mark.
- **Test.** `catch_up.test.ts`, which failed before.
- **Cost.** One optional field. After a crash such bursts are still `unknown`.
