# A false "Not going out live" when a gateway that is the controller crashes

- **Found by** an independent tester (a model), in Chromium with six servers.
- **Symptom.** The warning, its tone and a lasting notice, although the listeners played every frame.
- **Cause.** A moved hold counted as live only from the new gateway's grant, which waits for an election of over 400 ms. That gateway forwards the frames at once.
- **Fix.** A route whose frames are confirmed counts too, until its grant is 1 s overdue.
- **Test.** `transmitter.test.ts`: "a moved hold is live until its grant is overdue…".
