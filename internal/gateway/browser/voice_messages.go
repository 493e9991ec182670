package browser

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"ringtalk/client"
	"ringtalk/internal/network/httpapi"
)

// messageTicketPath is that of the call by which a page gets the ticket of a voice message. A gateway of the previous
// release refuses an unknown path, whereas it disconnects a page that sends an unknown type of message.
const messageTicketPath = "/browser/voice-message-ticket"

// messageTicketRequest is a client.VoiceMessageTerms.
type messageTicketRequest struct {
	Group             string          `json:"group"`
	IncidentOpenedAt  time.Time       `json:"incidentOpenedAt"`
	ID                uint64          `json:"id,string"`
	Priority          client.Priority `json:"priority"`
	FrameCount        int             `json:"frameCount"`
	AgeMillis         float64         `json:"age"`
	PrecedesEmergency bool            `json:"precedesEmergency"`
}

func (s *session) fetchMessageTicket(ctx context.Context, body json.RawMessage) (any, error) {
	var request messageTicketRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "malformed voice message: %v", err)
	}
	answer, err := s.handset.FetchVoiceMessageTicket(ctx, client.VoiceMessageTerms{
		Group: request.Group, ID: request.ID, Priority: request.Priority, FrameCount: request.FrameCount,
		Age:               time.Duration(min(max(request.AgeMillis, 0), maxAnswerAgeMillis)) * time.Millisecond,
		PrecedesEmergency: request.PrecedesEmergency, IncidentOpenedAt: request.IncidentOpenedAt,
	})
	return map[string]any{
		"token": strconv.FormatUint(answer.Token, 10), "ticket": []byte(answer.Ticket), "refusal": answer.Refusal,
	}, err
}
