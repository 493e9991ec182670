package status

import (
	"fmt"
	"slices"
	"strings"

	"ringtalk/internal/base/wire"
)

// The values of Wait.Reason.
const (
	// WaitUnprovenDisk means that a majority runs, but a restarted voter must first hear from one that is missing.
	WaitUnprovenDisk = "unproven_disk"
	// WaitMissingVoters means that too many voters do not answer, or have lost their replica.
	WaitMissingVoters = "missing_voters"
	// WaitStalledDisks means that too many voters cannot write.
	WaitStalledDisks = "stalled_disks"
	// WaitNoLeader means that enough voters work. An election is in progress, or they do not reach each other.
	WaitNoLeader = "no_leader"
)

// Wait says why a range has no majority.
type Wait struct {
	Reason string `json:"reason"`
	// Explanation is for people. It names the servers, and what ends the wait without a recovery.
	Explanation string `json:"explanation"`
	// Awaited names the voters that do not answer, or have lost their replica.
	Awaited []string `json:"awaited,omitempty"`
}

// FormatRecoveryCommand returns the command that rebuilds the ranges without the named servers.
func FormatRecoveryCommand(lostNames []string) string {
	return "ringtalk recover --lost " + strings.Join(lostNames, ",")
}

func (s *Service) explainWait(rangeID wire.RangeID, reports map[wire.ID]report) *Wait {
	var silent, emptied, stalled, unproven []string
	voters := s.Overlay.LocateRange(rangeID).ListVoters()
	for _, voter := range voters {
		result, name := reports[voter], s.Overlay.GetServerName(voter)
		_, isUnavailable := result.UnavailableGroups[rangeID]
		switch {
		case !result.Server.IsReachable:
			silent = append(silent, name)
		case !isUnavailable && !slices.Contains(result.Available, rangeID):
			emptied = append(emptied, name)
		case result.Server.IsDiskStalled:
			stalled = append(stalled, name)
		case slices.Contains(result.AwaitingPeers, rangeID):
			unproven = append(unproven, name)
		}
	}
	wait, sentences := &Wait{Awaited: slices.Sorted(slices.Values(slices.Concat(silent, emptied)))}, []string{}
	addSentence := func(format string, names []string) {
		if len(names) > 0 {
			sentences = append(sentences, fmt.Sprintf(format, strings.Join(slices.Sorted(slices.Values(names)), " and ")))
		}
	}
	isMajorityWithout := func(count int) bool { return 2*(len(voters)-count) > len(voters) }
	switch {
	case !isMajorityWithout(len(wait.Awaited)):
		wait.Reason = WaitMissingVoters
	case !isMajorityWithout(len(wait.Awaited) + len(stalled)):
		wait.Reason = WaitStalledDisks
	case len(unproven) > 0 && len(wait.Awaited) > 0:
		wait.Reason = WaitUnprovenDisk
		addSentence("After the restart of %s, only the other voters can prove that no old disk is in use.", unproven)
	default:
		wait.Reason, wait.Awaited, silent, emptied = WaitNoLeader, nil, nil, nil
		sentences = append(sentences, "A majority runs, but has no leader. If that lasts, repair the links between its servers.")
	}
	addSentence("No answer from %s: restore the power or the link.", silent)
	addSentence("The replica is missing on %s: put the original disk back.", emptied)
	addSentence("Writes do not complete on %s: free or repair the disk.", stalled)
	wait.Explanation = strings.Join(sentences, " ")
	return wait
}
