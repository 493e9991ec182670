# Endpoints ignored unknown and malformed query parameters

- **Found by** an independent tester (a model), on real processes. `?dry_run=true` created a group, `?step=prepare` started a drain, and a filter with `;` returned the whole list.
- **Cause.** Only lists had a table of parameters, and `URL.Query` drops what it cannot parse.
- **Fix.** A route without an entry accepts no parameter. A malformed query, and an empty value of anything but a filter, get status 400.
  The table has every parameter that the command line and the console of 7d72c679 send.
- **Test.** `TestRequestWithAnIgnorableParameterChangesNothing`.
