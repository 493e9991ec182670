package mumble

import (
	"slices"
	"time"

	"ringtalk/internal/gateway/mumble/protocol"
)

const (
	rootChannel uint32 = 0
	// ownUser is the client itself. Each client has its own numbering, and sees no other client's.
	ownUser, gatewayUser uint32 = 1, 2
	// maxSpeakers bounds the recent talkers that a client lists.
	maxSpeakers = 16
	// drainTime is how long a client may still play a transmission after its last packet. It would discard the start of
	// the same user's next one with the rest of that buffer.
	drainTime = 500 * time.Millisecond
)

// speaker is a user from whom the client receives audio.
type speaker struct {
	user, channel uint32
	name          string
	isActive      bool
	endedAt       time.Time
}

// view has the channels and users that one client has been told about.
type view struct {
	connection *connection
	// channels is keyed by group. No number is used twice, so that a late request cannot select another group.
	channels              map[string]uint32
	lastChannel, lastUser uint32
	// ownGroup is that of the client's channel, or empty for the root.
	ownGroup   string
	hasOwnUser bool
	// speakers is ordered by the start of the latest transmission.
	speakers []*speaker
}

func newView(c *connection) view {
	return view{
		connection: c, channels: map[string]uint32{}, lastUser: gatewayUser,
		speakers: []*speaker{{user: gatewayUser, name: gatewayName}},
	}
}

func (v *view) addRoot() {
	v.connection.sendMessage(&protocol.ChannelState{Channel: new(rootChannel), Name: new(gatewayName)})
	v.connection.sendMessage(&protocol.UserState{User: new(gatewayUser), Name: new(gatewayName), Channel: new(rootChannel)})
}

// setChannels lists groups, and puts the client into ownGroup, which is one of them or empty.
func (v *view) setChannels(groups []string, ownGroup, ownName string) {
	isListed := map[string]bool{}
	for _, group := range groups {
		if isListed[group] = true; v.channels[group] == rootChannel {
			v.lastChannel++
			v.channels[group] = v.lastChannel
			v.connection.sendMessage(&protocol.ChannelState{Channel: new(v.lastChannel), Parent: new(rootChannel), Name: &group})
		}
	}
	if !v.hasOwnUser {
		v.connection.sendMessage(&protocol.UserState{User: new(ownUser), Name: &ownName, Channel: new(v.channels[ownGroup])})
	} else if ownGroup != v.ownGroup {
		v.moveUser(ownUser, v.channels[ownGroup])
	}
	v.ownGroup, v.hasOwnUser = ownGroup, true
	for group, channel := range v.channels {
		if !isListed[group] {
			v.removeChannel(channel)
			delete(v.channels, group)
		}
	}
}

func (v *view) moveUser(user, channel uint32) {
	v.connection.sendMessage(&protocol.UserState{User: &user, Actor: &user, Channel: &channel})
}

// removeChannel first empties the channel, as clients require.
func (v *view) removeChannel(channel uint32) {
	for _, listed := range v.speakers {
		if listed.channel == channel {
			listed.channel = rootChannel
			v.moveUser(listed.user, rootChannel)
		}
	}
	v.connection.sendMessage(&protocol.ChannelRemove{Channel: &channel})
}

// findGroup returns the empty string for the root and for a removed channel.
func (v *view) findGroup(channel uint32) string {
	for group, listed := range v.channels {
		if listed == channel {
			return group
		}
	}
	return ""
}

// prepareSpeaker returns an idle speaker with name in the channel of group. It lists name twice while the client may
// still play the previous transmission. Call it early: a client drops voice until its interface has added the user.
func (v *view) prepareSpeaker(name, group string) *speaker {
	prepared := &speaker{name: name, channel: v.channels[group]}
	index := slices.IndexFunc(v.speakers, func(listed *speaker) bool {
		return listed.name == name && !listed.isActive && time.Since(listed.endedAt) >= drainTime
	})
	if index < 0 {
		v.lastUser++
		prepared.user = v.lastUser
		v.connection.sendMessage(&protocol.UserState{User: &prepared.user, Name: &name, Channel: &prepared.channel})
	} else {
		if prepared.user = v.speakers[index].user; v.speakers[index].channel != prepared.channel {
			v.moveUser(prepared.user, prepared.channel)
		}
		v.speakers = slices.Delete(v.speakers, index, index+1)
	}
	if v.speakers = append(v.speakers, prepared); len(v.speakers) > maxSpeakers {
		index = slices.IndexFunc(v.speakers, func(listed *speaker) bool { return !listed.isActive && listed.user != gatewayUser })
		v.connection.sendMessage(&protocol.UserRemove{User: &v.speakers[index].user})
		v.speakers = slices.Delete(v.speakers, index, index+1)
	}
	return prepared
}
