# A handset entered the fallback after 6 s

- **Found by** the random scenarios. A server denied the cut just before it noticed it, and the handset closed that session.
- **Cause.** The denial lasted its 3.5 s, although nothing could replace it.
- **Fix.** A denial ends with its session.
- **Test.** `TestDenialOfACutEndsWithItsSession`.
- **Cost.** None.
