package client

import (
	"context"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
)

// The events about recordings. Each sets Group and Token. A hold with at least one frame yields either
// EventBurstStored or EventBurstNotStored, after its EventFloorEnded.
const (
	// EventBurstStored says that the handset's burst of FrameCount frames is durable in two sites.
	EventBurstStored = EventType(handset.EventBurstStored)
	// EventBurstNotStored says that the burst is not stored, for Reason. After ReasonDiskFull and ReasonStorageFailed
	// the handset keeps offering it, unless Config.ReportsPlayout is set, and EventBurstStored may follow.
	EventBurstNotStored = EventType(handset.EventBurstNotStored)
	// EventBurstMissed says that only PlayedFrameCount frames of Recording were played, for Reason. If
	// Recording is not complete, the event is repeated when it is.
	EventBurstMissed = EventType(handset.EventBurstMissed)
	// EventBurstUnjoined is never emitted.
	//
	// Deprecated: Remove the code that handles it.
	EventBurstUnjoined EventType = "burst_unjoined"
	// EventBurstStoreFailed says that Config.BurstStore has failed with Err.
	EventBurstStoreFailed = EventType(handset.EventBurstStoreFailed)
	// EventReplayEnded says that Handset.Replay has delivered the last frame.
	EventReplayEnded EventType = "replay_ended"
)

// The reasons of EventBurstNotStored. With ReasonOffline, the handset ran out of memory before the
// confirmation, or was closed. Its next run then continues from Config.BurstStore.
const (
	ReasonRecordingOff  = Reason(recordingclient.ReasonRecordingOff)  // The group's retention is off.
	ReasonDiskFull      = Reason(recordingclient.ReasonDiskFull)      // No two sites have free space.
	ReasonIncomplete    = Reason(recordingclient.ReasonIncomplete)    // Another gateway's frames are missing.
	ReasonTooLarge      = Reason(recordingclient.ReasonTooLarge)      // The burst exceeds 32 MiB.
	ReasonUploadRefused = Reason(recordingclient.ReasonUploadRefused) // The hold is unknown, or the frames exceed it.
	ReasonStorageFailed = Reason(recordingclient.ReasonStorageFailed) // No two sites have a working disk.
)

// Further arguments of ReportUnheard, which EventBurstMissed and dispatchers then give as the reason.
const (
	ReasonSoundOff  = Reason(recordingclient.ReasonSoundOff)  // The device's sound was off.
	ReasonSuspended = Reason(recordingclient.ReasonSuspended) // The device had suspended the application.
)

// ReasonNotJoined answered EventBurstUnjoined.
//
// Deprecated: Remove the code that uses it.
const ReasonNotJoined Reason = "not_joined"

// ReasonUnsupported is never reported, because every supported server records.
//
// Deprecated: Remove the code that handles it.
const ReasonUnsupported Reason = "unsupported"

// The reasons of EventBurstMissed. With ReasonOffline, the handset was out of contact for all of it.
const (
	ReasonOtherGroup = Reason(recordingclient.ReasonOtherGroup) // Another group played, or this was not joined.
	ReasonFramesLost = Reason(recordingclient.ReasonFramesLost) // Frames were lost or late.
	ReasonUnknown    = Reason(recordingclient.ReasonUnknown)    // ReasonOffline or ReasonOtherGroup, over 4,096 joins ago.
)

// The errors of ListRecordings and FetchRecording.
var (
	// ErrNotEntitled means that the handset is not a member of the group, was not one during the burst,
	// or enrolled after it.
	ErrNotEntitled = recordingclient.ErrNotEntitled
	// ErrNoRecording means that the burst has no frames, has expired, or was not recorded.
	ErrNoRecording = recordingclient.ErrNoRecording
	// ErrRecordingLost means that both copies were destroyed before their expiry. It also matches ErrNoRecording.
	ErrRecordingLost = recordingclient.ErrRecordingLost
	// ErrTooManyRequests means that 1,024 requests are pending.
	ErrTooManyRequests = recordingclient.ErrTooManyRequests
)

// RecordingInfo describes the recording of one burst.
type RecordingInfo struct {
	Group    string
	Token    uint64
	Talker   string
	Priority Priority
	IsOrder  bool
	// StartedAt and ExpiresAt are on the servers' clocks. ExpiresAt is zero unless IsAvailable.
	StartedAt, ExpiresAt time.Time
	// CapturedAt is zero unless this is a voice message, which was spoken then and reached the servers at StartedAt.
	CapturedAt time.Time
	// FrameCount includes the missing frames. Unless IsComplete, the talker may have captured more.
	FrameCount, MissingFrameCount int
	// IsComplete is false while the talker has not uploaded all of its frames.
	IsComplete bool
	// IsAvailable is false if the group's recording is off.
	IsAvailable bool
}

// Recording is a burst with its frames. It is never live audio, and must be presented as a recording.
type Recording struct {
	RecordingInfo
	// Frames has FrameCount elements. A missing frame is nil.
	Frames [][]byte
}

// RecordingPage is a part of a group's history.
type RecordingPage struct {
	// Recordings has those that the handset is entitled to, newest first.
	Recordings []RecordingInfo
	// NextToken selects the next page, or is zero on the last.
	NextToken uint64
	// IsPartial says that a server which may have further recordings did not answer.
	IsPartial bool
	// LostBefore is zero unless recordings of this page's period may have been lost together with both of their
	// servers. They began before that time.
	LostBefore time.Time
}

func convertRecordingInfo(info *wire.BurstInfo) *RecordingInfo {
	if info == nil {
		return nil
	}
	converted := &RecordingInfo{
		Group: info.Group, Token: info.Token, Talker: info.Talker, Priority: Priority(info.Priority),
		StartedAt: time.UnixMilli(info.StartedAtMs), FrameCount: int(info.FrameCount),
		MissingFrameCount: int(info.FrameCount - info.PresentFrameCount),
		IsComplete:        info.IsComplete(), IsAvailable: info.IsRecorded(), IsOrder: info.IsOrder,
		CapturedAt: info.GetCaptureTime(),
	}
	if info.IsRecorded() {
		converted.ExpiresAt = time.UnixMilli(info.ExpiresAtMs)
	}
	return converted
}

// ListRecordings is like Handset.ListRecordings. It passes the result to done, unless cancel is called first.
func (h *InlineHandset) ListRecordings(
	group string, beforeToken uint64, done func(RecordingPage, error),
) (cancel func()) {
	return h.core.Recordings().List(group, beforeToken, func(reply *wire.ListReply, err error) {
		page := RecordingPage{IsPartial: reply.GetIsPartial()}
		if reply.GetLostBeforeMs() != 0 {
			page.LostBefore = time.UnixMilli(reply.LostBeforeMs)
		}
		if reply.GetNextToken() != 0 {
			page.NextToken = reply.NextToken + 1
		}
		for _, info := range reply.GetBursts() {
			if info.PresentFrameCount > 0 && (info.HasEnded || info.IsFinal) {
				page.Recordings = append(page.Recordings, *convertRecordingInfo(info))
			}
		}
		done(page, err)
	})
}

// FetchRecording is like Handset.FetchRecording. It passes the result to done, unless cancel is called first.
func (h *InlineHandset) FetchRecording(group string, token uint64, done func(Recording, error)) (cancel func()) {
	return h.core.Recordings().Download(group, token, func(info *wire.BurstInfo, frames [][]byte, err error) {
		if err != nil {
			done(Recording{}, err)
			return
		}
		done(Recording{*convertRecordingInfo(info), frames}, nil)
	})
}

// SetPendingOutput is like Handset.SetPendingOutput.
func (h *InlineHandset) SetPendingOutput(group string, token uint64, isPending bool) {
	h.core.Recordings().SetPendingOutput(group, token, isPending)
}

// ReportUnheard is like Handset.ReportUnheard.
func (h *InlineHandset) ReportUnheard(group string, token uint64, reason Reason) {
	h.core.Recordings().ReportUnheard(group, token, recordingclient.Reason(reason))
}

// ReportPlayed is like Handset.ReportPlayed.
func (h *InlineHandset) ReportPlayed(group string, token uint64, frameCount int) {
	h.core.Recordings().ReportPlayed(group, token, frameCount)
}

// IsCatchingUp reports whether a transfer of a recording is pending, or EventBurstMissed may follow soon.
func (h *InlineHandset) IsCatchingUp() bool { return h.core.Recordings().IsCatchingUp() }

// ListRecordings returns the newest recordings of group whose token is below beforeToken. Zero selects
// the newest of all. The group need not be joined. It retries until a server answers or ctx ends. It
// blocks, so a callback should start a goroutine for it.
func (h *Handset) ListRecordings(ctx context.Context, group string, beforeToken uint64) (RecordingPage, error) {
	return awaitResult(ctx, h, func(done func(RecordingPage, error)) func() {
		return h.inline.ListRecordings(group, beforeToken, done)
	})
}

// FetchRecording downloads a burst, in a way that leaves the link to live audio. It blocks like
// ListRecordings.
func (h *Handset) FetchRecording(ctx context.Context, group string, token uint64) (Recording, error) {
	return awaitResult(ctx, h, func(done func(Recording, error)) func() {
		return h.inline.FetchRecording(group, token, done)
	})
}

// ReportReplayed tells dispatchers that the user has heard a recording to its end, as this handset last
// fetched it. Replay makes its own report.
func (h *Handset) ReportReplayed(group string, token uint64) {
	h.runOnLoop(func() { h.inline.core.Recordings().ReportReplayed(group, token) })
}

// ReportReplayedFrames is ReportReplayed for audio from another source, which had frameCount frames that are not nil.
func (h *Handset) ReportReplayedFrames(group string, token uint64, frameCount int) {
	h.runOnLoop(func() { h.inline.core.Recordings().ReportReplayedFrames(group, token, frameCount) })
}

// SetPendingOutput is for an application that queues the frames of OnFrame. While isPending is set, nothing of the burst
// counts as heard, also after Close. Call ReportUnheard for each frame that is discarded before you clear it.
func (h *Handset) SetPendingOutput(group string, token uint64, isPending bool) {
	h.runOnLoop(func() { h.inline.SetPendingOutput(group, token, isPending) })
}

// ReportUnheard says that the user did not hear one of the frames that OnFrame delivered, for ReasonOtherGroup,
// ReasonSoundOff, ReasonSuspended or ReasonFramesLost. EventBurstMissed follows. Priority scan calls it.
func (h *Handset) ReportUnheard(group string, token uint64, reason Reason) {
	h.runOnLoop(func() { h.inline.ReportUnheard(group, token, reason) })
}

// SetHasOtherInstances says whether the user also listens through another handset with the same name. This one then
// does not report the groups that it has not joined, from which dispatchers would learn that the user heard nothing.
func (h *Handset) SetHasOtherInstances(hasOtherInstances bool) {
	h.runOnLoop(func() { h.inline.core.Recordings().SetHasOtherInstances(hasOtherInstances) })
}

// ReportMissedAfter makes each burst of group after token that this handset does not play yield
// EventBurstMissed. An application passes the last token that it heard before a restart. Otherwise
// only the bursts since the join count.
func (h *Handset) ReportMissedAfter(group string, token uint64) {
	h.Post(func(inline *InlineHandset) { inline.core.Recordings().ReportMissedAfter(group, token) })
}

// ReportPlayed says how many frames of a burst the user has heard live in all. It requires
// Config.ReportsPlayout. Without it a burst yields EventBurstMissed 2 s after its end, and dispatchers get no report.
func (h *Handset) ReportPlayed(group string, token uint64, frameCount int) {
	h.runOnLoop(func() { h.inline.ReportPlayed(group, token, frameCount) })
}

// ReportClosed says that the user has stopped listening, and will not continue through another gateway. It requires
// Config.ReportsPlayout; any other handset reports that at Close. Call ReportPlayed for the bursts in progress first.
func (h *Handset) ReportClosed() { h.runOnLoop(h.inline.core.Recordings().ReportClosed) }

// Ticket is the opaque, binary proof of a grant.
type Ticket string

// Upload is the last frames of a resumed hold that ended while its user was disconnected from the gateway.
type Upload struct {
	Group string
	Token uint64
	// Without Ticket, the upload is refused if no server has a record of the hold.
	Ticket Ticket
	// FirstSequence is that of Frames[0].
	FirstSequence uint32
	Frames        [][]byte
}

// UploadBurst stores the frames of upload. EventBurstStored or EventBurstNotStored follows.
func (h *Handset) UploadBurst(upload Upload) error {
	return h.callInline(func() error {
		for _, payload := range upload.Frames {
			if len(payload) > wire.MaxFramePayloadSize {
				return ErrFrameTooLarge
			}
		}
		firstSequence := upload.FirstSequence % wire.SequenceLimit
		h.inline.core.Recordings().Upload(upload.Group, upload.Token,
			[]byte(upload.Ticket), firstSequence, upload.Frames)
		return nil
	})
}

// UploadFrames is UploadBurst without a ticket.
func (h *Handset) UploadFrames(group string, token uint64, firstSequence uint32, frames [][]byte) error {
	return h.UploadBurst(Upload{Group: group, Token: token, FirstSequence: firstSequence, Frames: frames})
}

// awaitResult runs start on the loop and waits for its result. It cancels the operation if ctx ends first.
func awaitResult[T any](
	ctx context.Context, h *Handset, start func(done func(T, error)) (cancel func()),
) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	var cancel func()
	if err := h.callInline(func() error {
		cancel = start(func(value T, err error) { results <- result{value, err} })
		return nil
	}); err != nil {
		return value, err
	}
	select {
	case finished := <-results:
		return finished.value, finished.err
	case <-h.loop.lifetime.Done():
		return value, ErrClosed
	case <-ctx.Done():
		h.runOnLoop(cancel)
		return value, ctx.Err()
	}
}
