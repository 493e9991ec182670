# A press just after a release can stay in the previous group

- **Found by** a full CI run: `notices.test.ts`, "an incident that opens or closes during a burst".
- **Symptom.** An incident opens during a burst. The test releases Talk, sees "Talk now goes to Storm", and presses again within milliseconds. In 13 of 40 runs, 20 at a time, the display then said that the user was talking in the previous group.
- **Cause.** Not traced. The guess is that the earlier press is still open, because its release waits for the microphone's last frames, and the new one takes its group.
- **Wrong guess.** That the display only lagged. Waiting for the incident's name on it still failed in at least 10 of 60 runs.
- **Open.** The product is unchanged. The test now waits for the free floor before its second press (40 of 40 pass), so it no longer covers this, and no other test does.
