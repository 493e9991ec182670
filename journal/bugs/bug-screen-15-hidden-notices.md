# Other notices hid the news of an alarm, missed bursts and missed calls

- **Found by** an independent tester (a model).
- **Symptom.** On a screen with room for one notice.
- **Cause.** The order had three ranks, and ignored which notice was new.
- **Fix.** News of the user's alarm yields only to a later notice that needs action. Missed calls precede given orders, missed bursts precede outcomes, and confirmations are last.
- **Test.** `statements.test.ts`: "a small screen shows the acknowledgement", and `audiences.test.ts`: "a call that a dispatcher does not answer".
- **Failed attempt.** A fixed rank above all warnings hid a later "Talk now goes to", which an existing test requires.
