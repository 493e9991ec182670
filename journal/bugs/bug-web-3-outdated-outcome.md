# web-3: after a reload, a stored burst was shown as being stored

- **Found by** one failure of the browser test "a tab keeps its notice, scan list and talk group when another tab closes".
- **Probable cause,** from the code. Each tab reads a cached `localStorage`, so one can write back a copy that lacks another's latest change. The merge then took that for a newer value.
- **Fix.** A tab that knows a burst to be stored never adopts `storing` for it.
- **Test.** "a stored burst stays stored although another tab has written an outdated copy" writes such a copy, and failed before.
- **Cost.** None.
