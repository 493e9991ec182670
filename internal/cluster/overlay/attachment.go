package overlay

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// maxAttachmentCount messages of 200 bytes fit in the datagram of a ping.
const maxAttachmentCount = 5

type attachment struct {
	kind    wire.Kind
	message proto.Message
}

// SendWithPing sends a small message in the datagram of the next ping to a watched server. It may be lost.
func (o *Overlay) SendWithPing(id wire.ID, kind wire.Kind, message proto.Message) (isQueued bool) {
	link := o.links[id]
	if link == nil || link.watchCount == 0 || len(link.attachments) == maxAttachmentCount {
		return false
	}
	link.attachments = append(link.attachments, attachment{kind, message})
	return true
}

func (l *link) sendAttachments(session *transport.Session) {
	for _, queued := range l.attachments {
		session.SendProto(queued.kind, queued.message)
	}
	l.attachments = nil
}
