# The radio's keys and transmitter could stay in a wrong state

- **Found by** a review of the journal (a model). By reading: after dropped evdev events, with a voice detector stuck on noise, and after SIGKILL.
- **Cause.** `SYN_DROPPED` was ignored; the radio's own output released the stuck detector; nothing outlived the process.
- **Fix.** The key is queried at the start and after dropped events. Blocked input leaves a stuck detector alone. A child shell unkeys the line when its pipe closes.
- **Test.** `TestDroppedEvdevEventsReleaseAKeyOfUnknownState`, `TestStuckVoiceDetectorStaysStuckDuringOutput`, `TestKilledRadioLeavesItsTransmitterUnkeyed`. `EVIOCGKEY` has not run on a real device.
- **Cost.** One more process.
