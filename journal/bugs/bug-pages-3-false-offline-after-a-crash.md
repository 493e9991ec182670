# After a browser's crash, a page reported no frames of a burst that it had played

- **Found by** an independent tester (a model).
- **Symptom.** `heard` said `offline` for 8 s of played speech.
- **Cause.** That of [pages-2](bug-pages-2-answer-lost-in-a-crash.md): the entry of the playing burst was lost.
- **Fix.** The same.
- **Test.** `browser_crash.test.ts`: "a page whose browser has crashed during a burst".
