# A wrong sign-in link replaced Talk and Emergency

- **Found by** an independent tester (a model).
- **Symptom.** For 8 s without a way back, if no server answered.
- **Cause.** Any link showed the sign-in form.
- **Fix.** A signed-in page tries the link in the background, and a failure is a notice. A new tab waits for it for at most 1.5 s.
- **Test.** `statements.test.ts`: "a sign-in link that ...".
