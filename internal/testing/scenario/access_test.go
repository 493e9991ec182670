package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/sim"
)

func forEachGroupSize(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("small", func(t *testing.T) { test(t, startSmallGroup(t)) })
	t.Run("delegated", func(t *testing.T) { test(t, startHotGroup(t)) })
}

// rawClient has a handset's credentials and sends whatever a test gives it to every server.
type rawClient struct {
	*sim.Handset
	sessions   []*transport.Session
	frameCount int
}

func (f *fixture) replaceWithRawClient(replaced *sim.Handset) *rawClient {
	raw := &rawClient{Handset: replaced}
	replaced.Crash()
	endpoint := transport.NewEndpoint(replaced.Boot(), transport.Config{Credentials: replaced.Credentials})
	endpoint.Handle(wire.KindFrames, transport.FromServers, func(*transport.Session, []byte) { raw.frameCount++ })
	for _, server := range f.Servers {
		raw.sessions = append(raw.sessions, endpoint.Dial(server.Address(), server.ID))
	}
	replaced.Attach(endpoint)
	f.RunFor(300 * time.Millisecond)
	return raw
}

func (c *rawClient) sendToAll(send func(*transport.Session)) {
	c.Call(func() {
		for _, session := range c.sessions {
			send(session)
		}
	})
}

// injectFrames subscribes, requests repairs and sends frames that claim a long lifetime, for a second.
func (f *fixture) injectFrames(raw *rawClient, talker string, token uint64) {
	group := wire.GroupID(f.group.Name)
	for sequence := range uint32(50) {
		batch := wire.FrameBatch{
			Group: group, Token: token, FirstSequence: 1000 + sequence, Talker: []byte(talker),
			Frames: []wire.Frame{{Capture: raw.Now(), Expiry: raw.Now().Add(time.Minute), Payload: []byte("forged")}},
		}
		raw.sendToAll(func(session *transport.Session) {
			session.SendProto(wire.KindSubscribe, &wire.Subscribe{Group: group.Bytes(), Nonce: int64(raw.Now()), Mode: subscription.ModeAll})
			subscription.SendRange(session, wire.KindNack, wire.FrameRange{Group: group, Token: token, CopyCount: 1})
			session.Send(wire.KindTalk, batch.Append(nil))
		})
		f.RunFor(wire.FrameDuration)
	}
}

func TestNonMemberNeitherListensNorTalks(t *testing.T) {
	forEachGroupSize(t, func(t *testing.T, f *fixture) {
		outsider := f.AddHandsets(1, handset.RelayConfig{})[0]
		holder := f.startTalking(f.members[0])
		var joinRefusal handset.Reason
		outsider.OnEvent = func(event handset.Event) {
			if event.Type == handset.EventJoinRefused {
				joinRefusal = event.Reason
			}
		}
		outsider.JoinGroup(f.group)
		f.RunFor(2 * time.Second)
		press := outsider.PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency})
		f.requireWithin(time.Second, press.IsEnded)
		require.Equal(t, []handset.Reason{handset.ReasonNotMember, handset.ReasonNotMember}, []handset.Reason{joinRefusal, press.Reason})

		f.members[1].OnFrame = func(frame handset.Frame) { require.NotEqual(t, "forged", string(frame.Payload)) }
		raw := f.replaceWithRawClient(outsider)
		f.injectFrames(raw, f.members[0].Name(), holder.Token)
		f.injectFrames(raw, outsider.Name(), holder.Token)
		f.injectFrames(raw, outsider.Name(), holder.Token+1)
		require.Zero(t, outsider.PlayedFrames+raw.frameCount)
		require.False(t, holder.IsEnded())
		require.Greater(t, int(f.FindController(f.group).Node.Endpoint.Stats().Drops[transport.DropUnauthorized]), 150)
	})
}

func TestHolderThatIgnoresRevocationIsNotPlayed(t *testing.T) {
	f := startSmallGroup(t)
	holder := f.startTalking(f.members[0])
	raw := f.replaceWithRawClient(f.members[0])
	f.Servers[0].Call(func() {
		f.Servers[0].Node.Controller.RevokeHolder(wire.GroupID(f.group.Name), holder.Token, func(_ string, err error) { require.NoError(t, err) })
	})
	f.RunFor(1600 * time.Millisecond)
	playedCount := f.members[1].PlayedFrames
	for range 3 {
		f.injectFrames(raw, raw.Name(), holder.Token)
	}
	require.Equal(t, playedCount, f.members[1].PlayedFrames)
}

func TestRemovedMemberStopsHearingAndReceiveOnlyMemberStopsTalking(t *testing.T) {
	forEachGroupSize(t, func(t *testing.T, f *fixture) {
		holder, queued := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
		f.changeGroup(directory.GroupChange{
			Members:        []directory.MemberSpec{{Name: f.members[0].Name(), ReceiveOnly: true}},
			RemovedMembers: []string{f.members[1].Name()},
		})
		f.requireWithin(2*time.Second, func() bool { return holder.IsEnded() && queued.IsEnded() })
		again := f.members[0].PressButton(f.group, sim.PressConfig{})
		f.startTalking(f.members[2])
		playedCount := f.members[1].PlayedFrames
		f.RunFor(time.Second)
		require.Equal(t, []handset.Reason{handset.ReasonRevoked, handset.ReasonNotMember, handset.ReasonReceiveOnly},
			[]handset.Reason{holder.Reason, queued.Reason, again.Reason})
		require.Equal(t, playedCount, f.members[1].PlayedFrames)
		require.Positive(t, f.members[0].PlayedFrames)
	})
}

func TestTokensIncreaseAcrossDeletionAndRecreation(t *testing.T) {
	forEachGroupSize(t, func(t *testing.T, f *fixture) {
		first := f.startTalking(f.members[0])
		f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete})
		f.RunFor(5 * time.Second)
		refused := f.members[1].PressButton(f.group, sim.PressConfig{})
		f.requireWithin(time.Second, refused.IsEnded)
		require.Equal(t, []handset.Reason{handset.ReasonRevoked, handset.ReasonNoSuchGroup}, []handset.Reason{first.Reason, refused.Reason})
		require.NoError(t, f.StoreGroups(f.group))
		f.RunFor(2 * time.Second)
		require.NoError(t, f.VerifyBurst(f.group))
		require.Greater(t, f.startTalking(f.members[0]).Token, first.Token+1)
	})
}

// A member's messages are authentic but arbitrary. The group must keep working.
func FuzzMemberMessages(fuzzer *testing.F) {
	group := wire.GroupID("north")
	nack := wire.FrameRange{Group: group, Token: 1, First: 1 << 31, CopyCount: 255}.Encode()
	withGroup := func(fields ...byte) []byte { return append(append([]byte{0x0a, wire.IDSize}, group[:]...), fields...) }
	fuzzer.Add(uint8(wire.KindNack), nack[:])
	fuzzer.Add(uint8(wire.KindFloorRequest), withGroup(0x12, 0))
	fuzzer.Add(uint8(wire.KindSubscribe), withGroup(0x18, 3, 0x28, 0x7f, 0x40, 1))
	fuzzer.Add(uint8(wire.KindTalk), (&wire.FrameBatch{
		Group: group, Token: 1, FirstSequence: wire.SequenceLimit - 1, Flags: 0xff, Talker: []byte("handset-0"), Frames: make([]wire.Frame, 3),
	}).Append(nil))
	fuzzer.Fuzz(func(t *testing.T, kind uint8, message []byte) {
		f := startSmallGroup(t)
		f.startTalking(f.members[0])
		f.replaceWithRawClient(f.members[0]).sendToAll(func(session *transport.Session) { session.Send(wire.Kind(kind), message) })
		f.RunFor(10 * time.Second)
		f.startTalking(f.members[1])
		playedCount := f.members[2].PlayedFrames
		f.RunFor(time.Second)
		require.Greater(t, f.members[2].PlayedFrames, playedCount+30)
	})
}
