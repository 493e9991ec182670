package receipt

import (
	"fmt"
	"slices"
	"strings"
)

// judgeVoiceMessage completes delivery for a burst that can only be replayed.
func (e *evidence) judgeVoiceMessage(delivery Delivery) Delivery {
	found := finding{outcome: OutcomeNotReplayed, phrase: "has reported no replay of the whole voice message"}
	switch _, isMember := slices.BinarySearch(e.members, delivery.Handset); {
	case delivery.Handset == e.info.Talker:
		found = finding{outcome: OutcomeTalker, phrase: "is the talker"}
	case delivery.IsReplayed:
		found = finding{outcome: OutcomeReplayed, phrase: "replayed the voice message"}
	case len(e.members) > 0 && !isMember:
		found = finding{outcome: OutcomeNotMember, phrase: "was not a member of the group when the voice message arrived"}
	case len(e.unreachable) > 0 || e.mayLackReports:
		servers := strings.Join(e.unreachable, ", ")
		found = finding{outcome: OutcomeUnknown, phrase: unknownPhrase + "its report may be on " + servers + ", which did not answer"}
	}
	delivery.Outcome, delivery.Explanation = found.outcome, fmt.Sprintf("%s %s.", delivery.Handset, found.phrase)
	return delivery
}
