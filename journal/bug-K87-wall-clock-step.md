# K87: a forward step of the device's clock ends a page's hold (open)

- **Found by:** the project's own review of the browser gateway.
- **Symptom:** A step of more than the remaining lease, 2 to 3 s, ends the hold. The user is told, and the speech so far is stored.
- **Cause:** `performance.now()` and the audio clock stop during a suspend on some systems, so a page has only the wall clock to notice one. A step and a suspend give the same readings.
- **Why it stays:** Only a gateway can tell them apart, one round trip later. Capturing meanwhile would open the microphone after an expired lease in a real suspend, against "one holder".
  Not capturing would cut speech from the middle of a recording that is then complete. Neither was built.
- **Test:** `web/src/core/known_issues.test.ts` expects it to fail; `clock.test.ts` requires the opposite for a suspend.
