package recordingclient

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// The handset keeps unconfirmed bursts up to these limits, and then refuses further ones.
	maxUploadCount = 1024
	maxUploadBytes = 2 * wire.MaxAudioSize
	// uploadDatagramSize bounds the encoded frames of one UploadFrames, in bytes.
	uploadDatagramSize = transport.MaxUnfragmentedSize - 48
	frameEncodingSize  = 3
	// A server that has all frames confirms unasked. The handset asks again after confirmationInterval,
	// which doubles up to maxConfirmationInterval.
	confirmationInterval    = 2 * time.Second
	maxConfirmationInterval = 15 * time.Second
	// A burst for which the servers have no storage is offered again after minReofferInterval, or after
	// reofferIntervalStep for each burst that waits.
	minReofferInterval  = 10 * time.Second
	reofferIntervalStep = time.Second
)

// upload is the handset's copy of one of its bursts, until a server confirms that it is stored.
type upload struct {
	group         *groupState
	groupID       wire.ID
	token         uint64
	ticket        []byte
	firstSequence uint32
	audio         []byte
	// frameEnds has the offset in audio that follows each frame.
	frameEnds []uint32
	// backlog has the captured frames that follow audio, until the hold ends.
	backlog     [][]byte
	isFinal     bool
	isTruncated bool
	isTooLarge  bool
	// message is nil for the burst of a hold.
	message *voiceMessage

	// talkSessions has the sessions that have acknowledged live frames.
	talkSessions []*transport.Session
	// progressAt is when a server last acknowledged live frames, or first had all frames.
	progressAt          clock.Time
	hasReachedServer    bool
	storedFrameCount    uint32
	isRestored, isSaved bool
	// isPostponed says that the burst was reported as not stored, and waits for the servers' storage.
	isPostponed bool

	request *request
	// missing has the frames that the first transmission of the round carries.
	missing           []*wire.SequenceRange
	sentDatagramCount int
	framesSentAt      clock.Time
	waitCount         int
}

// UploadOutcome is what became of one of the handset's bursts.
type UploadOutcome struct {
	Group      string
	Token      uint64
	FrameCount int
	// Reason is empty if the burst is stored.
	Reason Reason
	// IsTruncated says that capture stopped while the user was still talking.
	IsTruncated bool
}

func (c *Client) newUpload(group string, token uint64, ticket []byte, firstSequence uint32, frames [][]byte) *upload {
	u := &upload{
		group: c.findGroup(group), token: token, ticket: ticket, firstSequence: firstSequence, progressAt: c.getTime(),
	}
	u.groupID, u.request = u.group.id, newRequest(u.group, u.transmit, u.handleReply)
	for _, payload := range frames {
		u.addFrame(payload)
	}
	return u
}

// StartHold begins the copy of a burst whose first frame here has firstSequence.
func (c *Client) StartHold(group string, token uint64, ticket []byte, firstSequence uint32) {
	state := c.getOrCreateGroup(group)
	c.EndHold(state.id, false)
	c.holds = append(c.holds, c.newUpload(group, token, ticket, firstSequence, nil))
	state.observeOwnToken(token)
}

func (c *Client) findHold(group wire.ID) *upload {
	if index := slices.IndexFunc(c.holds, func(hold *upload) bool { return hold.groupID == group }); index >= 0 {
		return c.holds[index]
	}
	return nil
}

// ObserveTalkAck takes note of the server that receives the handset's frames.
// It saves the burst once an earlier server of the hold, which had its frames only in memory, has stopped or is silent.
func (c *Client) ObserveTalkAck(session *transport.Session, group wire.ID) {
	hold := c.findHold(group)
	if hold == nil {
		return
	}
	hold.request.server, hold.progressAt = session.Peer().ID, c.getTime()
	if !hold.isSaved && !slices.Contains(hold.talkSessions, session) {
		hold.talkSessions = append(hold.talkSessions, session)
	}
	if slices.ContainsFunc(hold.talkSessions, func(earlier *transport.Session) bool {
		return !earlier.IsEstablished() || c.env.Scheduler.Since(earlier.LastReceived()) > maxUnsavedWait
	}) {
		c.ObserveTalkGap(group)
	}
}

// AddFrame copies the next frame of the hold in group.
func (c *Client) AddFrame(group wire.ID, payload []byte) {
	c.lastLiveAudio = c.getTime()
	if hold := c.findHold(group); hold != nil {
		hold.addFrame(payload)
		hold.backlog = hold.backlog[min(1, len(hold.backlog)):]
		c.scheduleSave()
	}
}

// MarkTruncated notes that the burst of the hold in group ends while the user is still talking.
func (c *Client) MarkTruncated(group wire.ID) {
	if hold := c.findHold(group); hold != nil {
		hold.isTruncated = true
	}
}

// EndHold starts the upload of the hold in group, if there is one. isFinal is false if the burst may
// continue on another handset.
func (c *Client) EndHold(group wire.ID, isFinal bool) {
	if hold := c.findHold(group); hold != nil {
		c.holds = slices.DeleteFunc(c.holds, func(other *upload) bool { return other == hold })
		hold.isFinal, hold.backlog = isFinal, nil
		hold.start()
	}
}

// Upload offers the last frames of a hold that ended before they reached this handset.
func (c *Client) Upload(group string, token uint64, ticket []byte, firstSequence uint32, frames [][]byte) {
	added := c.newUpload(group, token, ticket, firstSequence, frames)
	added.isFinal = true
	added.start()
}

func (u *upload) addFrame(payload []byte) {
	if u.isTooLarge = u.isTooLarge || len(u.audio)+len(payload) > wire.MaxAudioSize; !u.isTooLarge {
		if len(u.audio)+len(payload) > cap(u.audio) {
			u.audio = slices.Grow(u.audio, len(u.audio)) // The small steps of append would copy each byte about five times.
		}
		u.audio = append(u.audio, payload...)
		u.frameEnds = append(u.frameEnds, uint32(len(u.audio)))
	}
}

func (u *upload) listFrames() (frames [][]byte) {
	for sequence := u.firstSequence; sequence < u.getEndSequence(); sequence++ {
		frames = append(frames, u.getFrame(sequence))
	}
	return frames
}

func (u *upload) getEndSequence() uint32 { return u.firstSequence + uint32(len(u.frameEnds)) }

func (u *upload) getFrame(sequence uint32) []byte {
	index, start := sequence-u.firstSequence, uint32(0)
	if index > 0 {
		start = u.frameEnds[index-1]
	}
	return u.audio[start:u.frameEnds[index]]
}

func (u *upload) start() {
	c := u.group.client
	c.scheduleSave()
	if u.isTooLarge {
		u.finish(ReasonTooLarge)
		return
	}
	byteCount := len(u.audio)
	for _, pending := range c.uploads {
		byteCount += len(pending.audio)
	}
	if !u.isRestored && (byteCount > maxUploadBytes || len(c.uploads) >= maxUploadCount) {
		u.finish(ReasonOffline)
		return
	}
	u.request.startRound(0)
	c.uploads = append(c.uploads, u)
}

func (u *upload) transmit() {
	if u.awaitsTicketSave() {
		u.request.Start(ticketSaveInterval)
		return
	}
	session := u.request.beginAttempt(replyPolicy)
	if session == nil {
		return
	}
	if u.missing != nil {
		u.framesSentAt = u.group.client.getTime()
	}
	// A repetition carries no frames, so that a stalled link does not queue copies of them.
	u.sentDatagramCount += u.sendMissingFrames(session)
	u.missing = nil
	session.SendProto(wire.KindUploadRequest, &wire.UploadRequest{
		Id: u.request.id, Group: u.groupID.Bytes(), Token: u.token, Ticket: u.ticket, IsFinal: u.isFinal,
		FirstSequence: u.firstSequence, EndSequence: u.getEndSequence(), IsUrgent: u.group.client.isClosing,
	})
}

// sendMissingFrames sends as many of u.missing as the window permits.
func (u *upload) sendMissingFrames(session *transport.Session) (datagramCount int) {
	c := u.group.client
	limit := c.getWindowSize(c.uploadWindow, u.countOtherDatagrams())
	for _, tokenRange := range u.missing {
		sequence, end := max(tokenRange.First, u.firstSequence), min(tokenRange.End, u.getEndSequence())
		for ; sequence < end && datagramCount < limit; datagramCount++ {
			message := &wire.UploadFrames{Group: u.groupID.Bytes(), Token: u.token, FirstSequence: sequence}
			for size := 0; sequence < end; sequence++ {
				payload := u.getFrame(sequence)
				if size += len(payload) + frameEncodingSize; size > uploadDatagramSize {
					break
				}
				message.Frames = append(message.Frames, payload)
			}
			session.SendProto(wire.KindUploadFrames, message)
		}
	}
	return datagramCount
}

func (u *upload) countOtherDatagrams() (count int) {
	for _, other := range slices.Concat(u.group.client.uploads, u.group.client.messages) {
		if other != u {
			count += other.sentDatagramCount
		}
	}
	return count
}

var uploadRefusalReasons = map[wire.RecordingRefusal]Reason{
	wire.RecordingRefusal_RECORDING_REFUSAL_RECORDING_OFF: ReasonRecordingOff,
	wire.RecordingRefusal_RECORDING_REFUSAL_DISK_FULL:     ReasonDiskFull,
	wire.RecordingRefusal_RECORDING_REFUSAL_TOO_LARGE:     ReasonTooLarge,
	wire.RecordingRefusal_RECORDING_REFUSAL_STORE_FAILED:  ReasonStorageFailed,
}

func (u *upload) handleReply(reply *wire.UploadReply) {
	c := u.group.client
	if session := c.config.Sessions.GetSession(u.request.server); session != nil {
		c.uploadWindow.addSample(u.sentDatagramCount, c.env.Scheduler.Since(u.framesSentAt)-session.RoundTripTime())
	}
	u.sentDatagramCount = 0
	switch reason, isKnownRefusal := uploadRefusalReasons[reply.Refusal]; {
	case reply.Refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE:
		u.request.retryElsewhere()
	case (reason == ReasonDiskFull || reason == ReasonStorageFailed) && (!c.config.ReportsPlayout || u.message != nil):
		u.postpone(reason) // The user of a gateway keeps its own copy.
	case isKnownRefusal:
		u.finish(reason)
	case reply.Refusal != wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED && u.mayReplaceTicket():
		u.discardTicket()
	case reply.Refusal != wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED:
		u.finish(ReasonUploadRefused)
	case reply.Stored.IsComplete():
		// An earlier run may have ended the burst after it saved this part.
		u.storedFrameCount, u.isTruncated = reply.Stored.FrameCount, u.isTruncated && u.isFinal
		u.finish("")
	case reply.Stored != nil:
		u.finish(ReasonIncomplete)
	case len(reply.Missing) > 0:
		u.missing = reply.Missing
		u.request.startRound(0)
	default:
		if !u.hasReachedServer {
			u.hasReachedServer, u.progressAt = true, c.getTime()
		}
		u.request.Start(c.env.ComputeBackoff(confirmationInterval, maxConfirmationInterval, u.waitCount))
		u.waitCount++
	}
}

// postpone reports that the burst is not stored, and keeps what may be its only copy.
func (u *upload) postpone(reason Reason) {
	c := u.group.client
	u.reportOutcome(reason)
	u.isPostponed, u.isSaved, u.waitCount, u.request.server = true, true, 0, wire.ID{}
	c.scheduleSave()
	u.request.startRound(c.env.AddJitter(max(minReofferInterval, time.Duration(len(c.uploads))*reofferIntervalStep)))
}

func (u *upload) finish(reason Reason) {
	c := u.group.client
	u.request.close()
	isFinished := func(candidate *upload) bool { return candidate == u }
	c.uploads, c.messages = slices.DeleteFunc(c.uploads, isFinished), slices.DeleteFunc(c.messages, isFinished)
	if u.isSaved {
		c.saveUploads()
	}
	if u.message != nil {
		u.finishMessage(reason)
	}
	u.reportOutcome(reason)
}

func (u *upload) reportOutcome(reason Reason) {
	if u.message != nil || u.isPostponed && reason != "" {
		return
	}
	// Only the handset on which a burst ends can tell what became of all of it.
	if frameCount := max(u.getEndSequence(), u.storedFrameCount); (u.isFinal || u.isRestored) && frameCount > 0 {
		u.group.client.config.OnUploadEnded(UploadOutcome{u.group.name, u.token, int(frameCount), reason, u.isTruncated})
	}
}
