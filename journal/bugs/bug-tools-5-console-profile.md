# The console's profile dialog undid concurrent changes

- **Found by** a developer (a model), from tools-5.
- **Symptom.** A field that someone changed while the dialog was open returned to its earlier value.
- **Cause.** The dialog sent all five fields as it had read them.
- **Fix.** It names the fields that the user has changed. Through a gateway of the previous release it reads the profile again just before it writes.
- **Test.** `profiles.test.ts`: "saving a profile keeps the fields". No test covers the older gateway.
