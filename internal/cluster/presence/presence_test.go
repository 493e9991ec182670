package presence

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

const (
	listening = wire.PresenceState_PRESENCE_STATE_LISTENING
	soundOff  = wire.PresenceState_PRESENCE_STATE_SOUND_OFF
	suspended = wire.PresenceState_PRESENCE_STATE_SUSPENDED
	offline   = wire.PresenceState_PRESENCE_STATE_OFFLINE
)

func describeTruck(evidence []Evidence) Member {
	table := Table{}
	for index := range evidence {
		evidence[index].Handset = wire.HandsetID("truck")
	}
	table.Add(DecodeEvidence(EncodeEvidence(evidence)))
	return table.DescribeMember("truck", false)
}

func TestStateFollowsTheStrongestEvidence(t *testing.T) {
	subscribed := Evidence{IsSubscription: true}
	lapsed := Evidence{IsSubscription: true, IsOverdue: true, Age: 16 * time.Second}
	for name, test := range map[string]struct {
		evidence []Evidence
		expected State
	}{
		"nothing":                   {nil, Offline},
		"only registered":           {[]Evidence{{}}, OtherGroup},
		"subscribed":                {[]Evidence{{}, subscribed}, Listening},
		"one of two tabs is muted":  {[]Evidence{{IsSubscription: true, UserState: soundOff}, subscribed}, Listening},
		"the standby lags":          {[]Evidence{{UserState: suspended}, {IsSubscription: true, IsStandby: true}}, Suspended},
		"the primary has crashed":   {[]Evidence{lapsed, {IsSubscription: true, IsStandby: true}}, Listening},
		"coverage is lost":          {[]Evidence{lapsed, {Age: 15 * time.Second}}, Unknown},
		"the unsubscribe was lost":  {[]Evidence{lapsed, {Age: time.Second}}, OtherGroup},
		"a later release's state":   {[]Evidence{{IsSubscription: true, UserState: 9}}, Offline},
		"the registration has aged": {[]Evidence{{IsOverdue: true}}, Offline},
	} {
		require.Equal(t, test.expected, describeTruck(test.evidence).State, name)
	}
}

func TestAgeIncludesTheSilenceOfTheUser(t *testing.T) {
	user := DecodeUser(&wire.UserReport{SilenceMs: 3000})
	member := describeTruck([]Evidence{user.NewEvidence(wire.ID{}, 2*time.Second, time.Minute)})
	require.EqualValues(t, 5000, *member.ContactAgeMillis)
}

func TestRandomEvidenceInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		evidence := make([]Evidence, random.IntN(6))
		for index := range evidence {
			evidence[index] = Evidence{
				Age: time.Duration(random.IntN(40)) * time.Second, IsSubscription: random.IntN(2) == 0,
				UserState: []wire.PresenceState{listening, soundOff, suspended, offline}[random.IntN(4)],
				IsStandby: random.IntN(3) == 0, IsOverdue: random.IntN(4) == 0,
			}
		}
		hasPrimary := slices.ContainsFunc(evidence, func(e Evidence) bool { return !e.IsOverdue && !e.IsStandby })
		isListening := slices.ContainsFunc(evidence, func(e Evidence) bool {
			return e.IsSubscription && !e.IsOverdue && e.UserState == listening && e.IsStandby != hasPrimary
		})
		member := describeTruck(evidence)
		require.Equal(t, isListening, member.State == Listening, "%+v", evidence)
		random.Shuffle(len(evidence), func(i, j int) { evidence[i], evidence[j] = evidence[j], evidence[i] })
		require.Equal(t, member, describeTruck(evidence))
	}
}

func TestListeningIsQualifiedIfThePageDoesNotReportItsSound(t *testing.T) {
	member := describeTruck([]Evidence{{IsSubscription: true, UserState: wire.PresenceState_PRESENCE_STATE_SOUND_UNKNOWN}})
	require.Equal(t, Listening, member.State)
	require.True(t, member.IsSoundUnknown)
	require.False(t, describeTruck([]Evidence{{IsSubscription: true}}).IsSoundUnknown)
}
