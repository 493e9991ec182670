# A Go console did not repeat a lost check of an acknowledgement

- **Found by** a review of the fix of page-70 (a model).
- **Symptom.** An acknowledgement that arrived while a server was unreachable was checked once. If that datagram or its answer was lost, a void one stayed in effect on the console.
- **Cause.** Checks were repeated only after a conflicting report, and until a deadline that also passed while the console was offline.
- **Fix.** Each acknowledged alarm that needs a check gets six, and only those that are sent count.
- **Test.** `TestCheckOfAnAcknowledgementDuringAPartitionIsRepeated` counted one check before.
- **Cost.** Five more checks per watched server for each acknowledgement while a server is unreachable.
