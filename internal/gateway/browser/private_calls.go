package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"ringtalk/client"
)

// startCallPath is that of the "call" message that starts a private call. A gateway of the previous release answers it
// with an error status, whereas a new message type would make it disconnect the page.
const startCallPath = "/browser/private-call"

var refusalsByCallError = map[error]string{
	client.ErrCallNotPermitted: "not_permitted", client.ErrNoSuchHandset: "no_such_handset",
	client.ErrNoDispatcher: "no_dispatcher", client.ErrUpgradePending: "upgrade_pending",
	client.ErrCallOverloaded: "overloaded", client.ErrCallUnavailable: "no_quorum",
}

// privateCallFields is an element of the calls in a "profile".
type privateCallFields struct {
	client.Call
	// OpenedAtMillis is zero until the handset's record has the call.
	OpenedAtMillis int64 `json:"openedAt"`
	IsActive       bool  `json:"isActive"`
}

func (s *session) startPrivateCall(ctx context.Context, body []byte) (any, error) {
	var peer string
	if err := json.Unmarshal(body, &peer); err != nil {
		return nil, fmt.Errorf("the peer of a private call: %w", err)
	}
	started, err := s.handset.StartCall(ctx, peer)
	if refusal, isRefused := refusalsByCallError[err]; isRefused {
		return map[string]string{"refusal": refusal}, nil
	}
	return started, err
}

func describePrivateCalls(recent []client.RecentCall, active []client.Call) (calls []privateCallFields) {
	for _, call := range recent {
		calls = append(calls, privateCallFields{call.Call, call.OpenedAt.UnixMilli(), slices.Contains(active, call.Call)})
	}
	for _, call := range active {
		if !slices.ContainsFunc(recent, func(other client.RecentCall) bool { return other.Call == call }) {
			calls = append(calls, privateCallFields{Call: call, IsActive: true})
		}
	}
	return calls
}
