# inv-message: a voice message was stored twice after its ticket was lost

- **Found by** a developer (a model), in the journal.
- **Cause.** A Go handset uploaded while it was still writing the ticket. After a crash it asked again, and a restored range had forgotten the message's ID.
- **Fix.** The upload waits for that write, as a page's does, for at most 1 s.
- **Tests.** `TestVoiceMessageIsStoredOnceIfItsHandsetCrashesWhileItSavesTheTicket`, `TestVoiceMessageIsSentWhileItsTicketCannotBeSaved`.
- **Cost.** Each message leaves one disk write later.
- **Still open.** A store that takes no write for over 1 s (`TestVoiceMessageIsStoredOnceIfTheHandsetAndTheControllerBothLoseItsToken`). Waiting longer would withhold speech, which is worse than a duplicate.
