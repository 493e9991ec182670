package mumble

import (
	"context"
	"fmt"
	"html"
	"regexp"
	"slices"
	"strings"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
)

const helpText = "Send alarm to raise an alarm. The other commands are withdraw, status, replay, acknowledge and call."

var (
	markupPattern = regexp.MustCompile(`(?is)<style.*?</style>|<[^<>]*>`)
	wordPattern   = regexp.MustCompile(`[\pL\pN]+`)

	alarmStateTexts = map[client.AlarmState]string{
		client.AlarmNotSent: "not sent yet",
		client.AlarmStored:  "stored, and no console shows it yet",
		client.AlarmShown:   "shown on a console",
	}
)

// parseCommand returns the lowercase words of a text message, without its markup and punctuation.
func parseCommand(message string) []string {
	return wordPattern.FindAllString(strings.ToLower(html.UnescapeString(markupPattern.ReplaceAllString(message, " "))), -1)
}

// handleCommand raises an alarm whatever follows its word, but takes any other command only by itself.
func (s *session) handleCommand(message string) {
	words := parseCommand(message)
	switch command := strings.Join(words, " "); {
	case len(words) > 0 && slices.Contains([]string{"alarm", "emergency", "sos", "mayday"}, words[0]):
		if s.raiseAlarm(); len(words) > 1 {
			s.sendText("The rest of your text was not delivered. Say it instead.")
		}
	case command == "withdraw":
		s.withdrawAlarms()
	case command == "status":
		s.sendText(fmt.Sprintf("%s Missed bursts: %d.", s.describeChannel(), s.history.CountMissed()))
		if clear(s.alarmTexts); !s.announceAlarms(func(client.Alarm) bool { return true }) {
			s.sendText("You have no alarm at this gateway.")
		}
	case s.hasRequest && slices.Contains([]string{"replay", "acknowledge", "call"}, command):
		s.refuseAction("The previous command is still waiting for the servers.")
	case command == "replay":
		s.replayBurst()
	case command == "acknowledge":
		s.acknowledgeOrder()
	case command == "call":
		s.callDispatcher()
	default:
		s.refuseAction("Your text was not delivered, because Ringtalk carries only speech. " + helpText)
	}
}

// raiseAlarm also moves the client to its emergency group, and makes a transmission in progress an emergency.
func (s *session) raiseAlarm() {
	previous := s.selection.Selected
	raised, err := s.handset.RaiseAlarm(s.handset.SelectEmergencyGroup())
	if err != nil {
		s.logger.Error("cannot raise the alarm", "error", err)
		s.refuseAction(fmt.Sprintf("Your alarm was not raised: %s. Send it again.", err))
		return
	}
	delete(s.alarmTexts, raised.ID)
	s.announceAlarm(raised)
	s.followUserMove()
	if s.updateChannels(); previous != "" && previous != s.selection.Selected {
		s.scannedGroups = []string{previous}
	}
}

func (s *session) withdrawAlarms() {
	if !slices.ContainsFunc(s.handset.OwnAlarms(), func(own client.Alarm) bool { return !own.IsWithdrawn }) {
		s.refuseAction("You have no alarm to withdraw at this gateway.")
		return
	}
	s.proxies.GetProxy(s.view.ownGroup).WithdrawAlarms()
}

func (s *session) announceAlarms(isIncluded func(client.Alarm) bool) (hasAlarm bool) {
	for _, own := range s.handset.OwnAlarms() {
		if isIncluded(own) {
			s.announceAlarm(own)
			hasAlarm = true
		}
	}
	return hasAlarm
}

func (s *session) announceAlarm(own client.Alarm) {
	state := alarmStateTexts[own.State]
	switch {
	case own.IsWithdrawalStored:
		state = "withdrawn"
	case own.IsWithdrawn:
		state = "still open, because its withdrawal is not sent yet"
	case own.State == client.AlarmAcknowledged:
		state = "acknowledged by " + own.AcknowledgedBy
	}
	text := fmt.Sprintf("Your alarm is %s.", state)
	if own.Group != "" {
		text = fmt.Sprintf("Your alarm in %s is %s.", own.Group, state)
	}
	if s.alarmTexts[own.ID] != text {
		s.alarmTexts[own.ID] = text
		s.sendText(text)
	}
}

func (s *session) acknowledgeOrder() {
	group, token := s.history.latestOrder.Group, s.history.latestOrder.Token
	if token == 0 {
		s.refuseAction("You have heard no order.")
		return
	}
	s.startRequest(func(ctx context.Context, handset *client.Handset) func() {
		err := handset.AcknowledgeOrder(ctx, group, token)
		return func() {
			if err != nil {
				s.refuseAction(fmt.Sprintf("Your acknowledgement in %s is not confirmed: %s.", group, err))
				return
			}
			s.playTone(floorproxy.ToneStored)
			s.sendText(fmt.Sprintf("You have acknowledged the order in %s.", group))
		}
	})
}

// callDispatcher starts a private call, whose EventSelectionChanged moves the client.
func (s *session) callDispatcher() {
	s.startRequest(func(ctx context.Context, handset *client.Handset) func() {
		call, err := handset.StartCall(ctx, "")
		return func() {
			if err != nil {
				s.refuseAction(fmt.Sprintf("The call has failed: %s. %s", err, s.describeChannel()))
			} else if !call.IsPeerReached {
				s.sendText(fmt.Sprintf("%s may not hear you now, and then gets a recording.", call.Peer))
			}
		}
	})
}
