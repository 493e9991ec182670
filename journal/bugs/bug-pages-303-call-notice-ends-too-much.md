# The call notice's button ended another call, or a press in another group

- **Found by** an independent tester (a model).
- **Symptom.** OK on a refused call ended the call before it, so the next speech went to the group. End call cut off a press that "stays in" its group.
- **Cause.** Both buttons ran `Session.endCall`.
- **Fix.** OK ends only the failed attempt. End call is offered only while Talk is in the call or waits for it.
- **Tests.** "OK on a refused call ..." and "End call is not offered ..." in `audiences.test.ts`.
