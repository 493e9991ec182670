# An emergency voice message was withheld because of another group's withdrawn alarm

- **Found by** an independent tester (a model).
- **Symptom.** Speech of an emergency in a fallback group got "NOT SENT. You withdrew the alarm" after the cut, while its alarm was active.
- **Cause.** The page looked for a withdrawal in the group to which it had redirected the message.
- **Fix.** It looks in the group in which the message was spoken, which is that of its alarm.
- **Test.** "a withdrawal in %s leaves an emergency message from a fallback group %s" in `voice_messages.test.ts`.
