# A cut replaced display names, and History opened on an unreachable group

- **Found by** an independent tester (a model).
- **Cause.** An answer omits the handsets whose range is unreachable, and the page took that for "no display name" for 5 minutes. History ignored the fallback group.
- **Fix.** During a cut an omitted name keeps its value, and is fetched again when the cut ends. History opens on the group that replaces the selected one.
- **What remains.** A range that lacks its majority while the page's site is not cut off still has the first effect.
- **Tests.** `display_names.test.ts`, and the first test of `fallback.test.ts`.
