# Which group gets the speech

**Problem.** Calls, orders, emergencies and the fallback each changed the talk group by a rule of their own, in four clients. Independent testers
(models) found eleven ways in which speech reached another audience than its user expected.

**Decision.** `internal/handset/talkgroup` separates the group that the user has been *told* from the *target*. Speech goes to the first. The
user's actions change it at once; anything else is a pending move, which the owner announces and confirms, and never during a transmission.
Calls, emergencies and read-backs are claims with a fixed order, so none clears another. The page runs the same test vectors.

| Question | Options | Choice |
|---|---|---|
| A user's action during a transmission | Wait for its end, or split it | Split. A voice-keyed user who asks for a call would otherwise go on in the group |
| A second caller | Keep the first, or follow the last one heard | The last. A radio has no Answer, so the second caller could never be answered |
| How long an emergency holds Talk | Until a selection, or until the acknowledgement | The handset does not learn of the resolution, so "until a selection" would disable read-backs for the shift. Incidents wait for the acknowledgement, orders for 2 minutes more |
| "Known to be unavailable" | A new field in the answer, or the age of the question | The age: it also works with servers of version 4. The first 64 talk groups of the profile are in every query, so only others wait 0.5 s and two round trips. An answer that is delayed beyond that can misjudge such a group until the next |
| The radio's tone | Always wait for its end, or only where it matters | It waits when speech leaves a call, enters the fallback group, or the radio is half duplex. A call or order just heard is its own announcement: waiting would send a quick answer to the group |
| The radio's selection across a restart | Save it, or only the profile | The profile. `radio < FILE` with another `groups` would otherwise talk in the previous run's group |
| The radio's speech before the first profile | Do not read the pipe; a proxy without a group; hold the input | Hold keys and audio with their times. An unread pipe leaves a live source late for good |

**Kept.** A radio's speech from the first 3 s of a cut stays queued for its own group, and goes out after the healing. Its user meant that
audience, and hears the tone for speech that is not stored. Only an emergency whose key is still held continues in the fallback group.

**Wrong guess.** `ConfirmMove` first accepted any announced group. A selection during the tone was then undone by the tone's end.
