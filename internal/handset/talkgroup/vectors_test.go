package talkgroup

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// step is one call of the method that Input names. Expire precedes it.
type step struct {
	AtMillis          int64    `json:"atMs"`
	Input             string   `json:"input"`
	Group             string   `json:"group"`
	Token             uint64   `json:"token"`
	IsReplay          bool     `json:"isReplay"`
	IsEmergency       bool     `json:"isEmergency"`
	UnavailableGroups []string `json:"unavailableGroups"`
	Expected          outcome  `json:"expected"`
}

type outcome struct {
	Group        string `json:"group"`
	PendingGroup string `json:"pendingGroup"`
	// ReadBackToken is that of the result of BeginTransmission.
	ReadBackToken uint64 `json:"readBackToken"`
}

func applyStep(s *State, next step) (result outcome) {
	now, burst := time.Duration(next.AtMillis)*time.Millisecond, Burst{next.Group, next.Token, next.IsReplay}
	s.Expire(now)
	map[string]func(){
		"expire":               func() {},
		"select":               func() { s.Select(next.Group) },
		"startCall":            func() { s.StartCall(now, next.Group) },
		"endCall":              s.EndCall,
		"startEmergency":       func() { s.StartEmergency(next.Group) },
		"continueEmergency":    func() { s.ContinueEmergency(next.Group) },
		"acknowledgeEmergency": func() { s.AcknowledgeEmergency(now) },
		"withdrawEmergency":    s.WithdrawEmergency,
		"moveEmergency":        func() { s.MoveEmergency(next.Group) },
		"setSelected":          func() { s.SetSelected(next.Group) },
		"setFallback":          func() { s.SetFallback(Fallback{next.Group, next.UnavailableGroups}) },
		"removeGroups":         func() { s.RemoveGroups(func(group string) bool { return group == next.Group }) },
		"hearCall":             func() { s.HearCall(now, burst) },
		"hearOrder":            func() { s.HearOrder(now, burst) },
		"beginTransmission":    func() { result.ReadBackToken = s.BeginTransmission(next.IsEmergency).Token },
		"endTransmission":      func() { s.EndTransmission(now) },
		"completeReadBack":     func() { s.CompleteReadBack(burst) },
		"confirmMove":          func() { s.ConfirmMove(next.Group) },
	}[next.Input]()
	result.Group = s.GetGroup()
	result.PendingGroup, _ = s.GetPendingMove()
	return result
}

func TestVectors(t *testing.T) {
	content, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	var vectors []struct {
		Name  string `json:"name"`
		Steps []step `json:"steps"`
	}
	require.NoError(t, json.Unmarshal(content, &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		var s State
		for index, next := range vector.Steps {
			require.Equal(t, next.Expected, applyStep(&s, next), "%s: step %d", vector.Name, index)
		}
	}
}
