# page-72: a delayed pong confirmed a console's abandoned change

- **Found by** an independent tester (a model), in the page.
- **Cause.** The browser had sent the pong of fix-103 before the page gave up, so TCP delivered it ahead of the close frame.
- **Fix.** A pong that takes over 2 s causes another ping.
- **Test.** `TestDelayedPongDoesNotConfirmAChange`, which failed before.
- **Cost.** A console can change nothing while its round trip exceeds 2 s.
