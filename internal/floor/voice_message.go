package floor

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// Recordings are stored, and missed ones are found, by token. So a voice message takes a number from the sequence of its
// group's tokens, and the grants skip that number. It is never FloorState.Token: it starts no hold, supersedes none, and
// authorizes no live frame.

// maxVoiceMessageCount bounds the messages per group whose repeated request gets the same number.
const maxVoiceMessageCount = 1024

// GetLatestToken returns the highest token that a grant or a voice message of state has. state may be nil.
func GetLatestToken(state *wire.FloorState) uint64 {
	if messages := state.GetVoiceMessages(); len(messages) > 0 {
		return max(state.Token, messages[len(messages)-1].Burst.GetToken())
	}
	return state.GetToken()
}

// FindVoiceMessage returns the definition of the message with id that talker has sent, or nil. state may be nil.
func FindVoiceMessage(state *wire.FloorState, talker string, id uint64) *wire.BurstInfo {
	for _, message := range slices.Backward(state.GetVoiceMessages()) {
		if message.Id == id && message.Burst.GetTalker() == talker {
			return message.Burst
		}
	}
	return nil
}

// addVoiceMessage numbers the message of command, unless it has a number.
func addVoiceMessage(state *wire.FloorState, command *wire.FloorCommand) {
	id := command.Entry.GetInstance()
	if command.VoiceMessage == nil || FindVoiceMessage(state, command.VoiceMessage.Talker, id) != nil {
		return
	}
	burst := proto.CloneOf(command.VoiceMessage)
	burst.Token = computeNextToken(state, command.Generation, 0)
	kept := slices.DeleteFunc(state.VoiceMessages, func(message *wire.NumberedVoiceMessage) bool {
		return message.Burst.GetExpiresAtMs() <= burst.StartedAtMs
	})
	state.VoiceMessages = kept[max(len(kept)-maxVoiceMessageCount+1, 0):]
	state.VoiceMessages = append(state.VoiceMessages, &wire.NumberedVoiceMessage{Id: id, Burst: burst})
	TrackRecording(state, burst, command.ExpiredSpans)
}
