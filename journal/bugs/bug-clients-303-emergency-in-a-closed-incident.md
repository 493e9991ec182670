# clients-303: an emergency's speech was discarded in the closed incident of a saved profile

- **Found by** an independent tester (a model), with a radio that started without coverage.
- **Cause.** Only `receive_only` moved an emergency's speech to another group, and a held key did not follow.
- **Fix.** On the radio and Mumble, `no_such_group` and `not_member` do so too. The radio's held key follows the profile.
- **Test.** `TestEmergencyLeavesTheClosedIncidentOfASavedProfile`. Mumble has none of its own.
- **Cost.** None. The alarm keeps the incident's name, and ordinary speech for it is still refused with a tone.
