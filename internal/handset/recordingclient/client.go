// Package recordingclient is a handset's part of recording: it uploads the handset's bursts, finds
// out which bursts it missed, downloads recordings, and reports what it played. It only observes the
// live path. It is deterministic, does no I/O, and is not safe for concurrent use.
package recordingclient

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/network/transport"
)

const (
	// maxServerCount bounds the servers that are remembered per group.
	maxServerCount = 4
	maxGroupCount  = 4096
	// liveAudioTimeout is how long after its last frame a burst still counts as live audio.
	liveAudioTimeout = 300 * time.Millisecond
)

// Errors of List and Download.
var (
	ErrNotEntitled     = errors.New("the handset is not entitled to this recording")
	ErrNoRecording     = errors.New("the recording does not exist or has expired")
	ErrTooManyRequests = errors.New("too many requests for recordings are pending")
	// ErrRecordingLost also matches ErrNoRecording.
	ErrRecordingLost error = lostError{}
)

type lostError struct{}

func (lostError) Error() string {
	return "the recording was lost together with the servers that stored it"
}

func (lostError) Unwrap() error { return ErrNoRecording }

// Reason says why a burst was not stored or was missed.
type Reason string

// The reasons for a burst that was not stored. ReasonOffline also applies.
const (
	ReasonRecordingOff  Reason = "recording_off"
	ReasonDiskFull      Reason = "disk_full"
	ReasonIncomplete    Reason = "incomplete"
	ReasonTooLarge      Reason = "too_large"
	ReasonUploadRefused Reason = "upload_refused"
	ReasonStorageFailed Reason = "storage_failed"
)

// The reasons for a missed burst.
const (
	ReasonOffline    Reason = "offline"
	ReasonOtherGroup Reason = "other_group"
	ReasonFramesLost Reason = "frames_lost"
	// Only ReportUnheard gives these two.
	ReasonSoundOff  Reason = "sound_off"
	ReasonSuspended Reason = "suspended"
)

// Sessions gives access to the handset's sessions to servers.
type Sessions interface {
	GetSession(server wire.ID) *transport.Session
	PickEntry(attempt int) *transport.Session
}

// Config connects a Client to its handset.
type Config struct {
	Sessions  Sessions
	Exchanges *exchange.Table
	// MayHaveQueue, if not nil, reports whether live audio may be waiting in the queue of the link.
	MayHaveQueue func() bool
	// IsLinkBlocked, if not nil, reports whether that queue does not move at present.
	IsLinkBlocked func() bool
	// IsInFallback reports whether the fallback group with the given name replaces the handset's own groups.
	IsInFallback func(group string) bool
	// StatesReceiveOnly, if not nil, returns wire.FloorRequest.IsReceiveOnly for group.
	StatesReceiveOnly func(group wire.ID) bool
	// Prefetch asks for the audio of a missed burst together with its description.
	Prefetch bool
	// ReportsPlayout counts frames as played only by ReportPlayed.
	ReportsPlayout bool
	// Save, if not nil, replaces the argument of RestoreUploads for the next run. It must not block.
	Save func(state []byte)
	// SaveReceipts is like Save for RestoreReceipts.
	SaveReceipts func(state []byte)
	// RunID distinguishes this run from every other of the handset.
	RunID         uint64
	OnUploadEnded func(UploadOutcome)
	// OnMessageEnded reports a voice message that is stored with token, or else the reason why it is not.
	OnMessageEnded func(message VoiceMessage, token uint64, reason Reason)
	// OnMissed reports a burst that was not played whole; again if info was not complete at first.
	OnMissed func(info *wire.BurstInfo, playedFrameCount int, reason Reason)
	// OnOutcome, if not nil, is called once for each burst that the user should have heard live in this run.
	OnOutcome func(isMissed bool)
}

// Client holds the recording state of one handset.
type Client struct {
	playouts [4]playoutCounter
	// liveBursts is cleared when a range is removed, or a group is no longer tracked.
	liveBursts [3]liveBurst

	env       machine.Environment
	config    Config
	name      string
	startedAt clock.Time
	// isOutputPending may be nil. See SetOutputQueue.
	isOutputPending func(queuedBy clock.Time) bool
	// isSavePending may be nil. See SetReceiptSaveQueue.
	isSavePending func() bool
	// isUploadSavePending may be nil. See SetUploadSaveQueue.
	isUploadSavePending func() bool
	// callsKnownAt is the latest SavedReceipts.calls_known_at_ms, and earlierCallsKnownAt that of the earlier runs. Both may be zero.
	callsKnownAt, earlierCallsKnownAt clock.Time

	groups   map[wire.ID]*groupState
	requests map[uint64]*request
	lastID   uint64
	// queryCount counts the open requests of startQuery.
	queryCount int
	// groupsByRound has the group of each receiptRound, whose ids lastID counts too.
	groupsByRound map[uint64]*groupState
	// serverInstances has the latest run of each server with which a handshake has ended.
	serverInstances     map[wire.ID]uint64
	hasRestoredReceipts bool
	// holds has the uploads whose holds are in progress, at most one per group.
	holds      []*upload
	uploads    []*upload
	downloads  []*download
	prefetches []*download
	// messages has the voice messages, oldest first. They are never in uploads.
	messages []*upload
	// partialDownloads has the frame counts of the bursts whose latest download was incomplete.
	partialDownloads                    map[burstID]int
	savedVersions                       []savedVersion
	saveTimer, receiptSaveTimer         *clock.Timer
	isStandby, hasOtherInstances        bool
	isClosing, hasUserLeft, isSuspended bool
	lastLiveAudio                       clock.Time
	uploadWindow, downloadWindow        window
	profileGroups                       []string
	// latestRemovalMillis is the highest removed_at_ms of any profile.
	latestRemovalMillis int64
	hasProfile          bool
	// profileAt is when the latest profile arrived, or startedAt.
	profileAt  clock.Time
	stateTimer *clock.Timer
	// statesRepeatedAt is when the states of all unjoined groups were last queued, or startedAt.
	statesRepeatedAt clock.Time
}

type burstID struct {
	group wire.ID
	token uint64
}

// groupState is kept for each group that the handset has joined, has left or has in its profile.
type groupState struct {
	client *Client
	name   string
	id     wire.ID
	// servers has the group's parents, first the one that most likely has the latest burst.
	servers        []wire.ID
	completeTokens []uint64
	// outcomeTokens has the latest bursts of Config.OnOutcome, whose ranges the application can reopen.
	outcomeTokens [8]uint64
	// join is nil while no audio can arrive. joinCount numbers the joins.
	join      *join
	joinCount uint32
	listener
	receiptQueue
}

// New returns a Client and registers its message handlers.
func New(env machine.Environment, endpoint *transport.Endpoint, config Config) *Client {
	c := &Client{
		env: env, config: config, name: endpoint.Credentials().Name, startedAt: env.Scheduler.Now(),
		groups: map[wire.ID]*groupState{}, requests: map[uint64]*request{}, partialDownloads: map[burstID]int{},
		groupsByRound: map[uint64]*groupState{}, serverInstances: map[wire.ID]uint64{},
	}
	c.profileAt, c.statesRepeatedAt = c.startedAt, c.startedAt
	c.stateTimer, c.saveTimer = env.Scheduler.NewTimer(c.repeatStates), env.Scheduler.NewTimer(c.saveUploads)
	c.receiptSaveTimer = env.Scheduler.NewTimer(c.saveReceipts)
	handleReplies[wire.UploadReply](c, endpoint, wire.KindUploadReply)
	handleReplies[wire.ListReply](c, endpoint, wire.KindListReply)
	handleReplies[wire.DownloadReply](c, endpoint, wire.KindDownloadReply)
	handleReplies[wire.OrderStatusReply](c, endpoint, wire.KindOrderStatusReply)
	transport.HandleProto(endpoint, wire.KindBurstNotice, transport.FromServers, c.handleNotice)
	transport.HandleProto(endpoint, wire.KindReceiptsReply, transport.FromServers, c.handleReceiptsReply)
	endpoint.OnEstablished(c.observeHandshake)
	return c
}

func (c *Client) getTime() clock.Time { return c.env.Scheduler.Now() }

func (c *Client) getOrCreateGroup(name string) *groupState {
	id := wire.GroupID(name)
	if c.groups[id] == nil {
		c.groups[id] = &groupState{client: c, name: name, id: id}
	}
	return c.groups[id]
}

// addNamedGroup is getOrCreateGroup for a name that the application chose. It returns nil above maxGroupCount.
func (c *Client) addNamedGroup(name string) *groupState {
	if len(c.groups) >= maxGroupCount {
		return c.groups[wire.GroupID(name)]
	}
	return c.getOrCreateGroup(name)
}

// findGroup is for a name that the application chose. It keeps no state of an unknown group.
func (c *Client) findGroup(name string) *groupState {
	id := wire.GroupID(name)
	return cmp.Or(c.groups[id], &groupState{client: c, name: name, id: id})
}

// ObserveSubscribeReply takes note of a parent and of the bursts that have ended or changed.
func (c *Client) ObserveSubscribeReply(server wire.ID, reply *wire.SubscribeReply) {
	c.config.Exchanges.ResumeSuspended()
	group := c.groups[wire.ParseID(reply.Group)]
	if group == nil {
		return
	}
	if group.observeRefusal(reply.Refusal); reply.EndedToken == nil {
		return
	}
	if !slices.Contains(group.servers, server) {
		isDisconnected := func(id wire.ID) bool { return c.config.Sessions.GetSession(id) == nil }
		group.servers = slices.DeleteFunc(group.servers, isDisconnected)
		group.servers = append(group.servers[:min(len(group.servers), maxServerCount-1)], server)
	}
	group.observeRefresh(reply)
	group.reviewProvisionalReceipts(false)
}

func (g *groupState) preferServer(server wire.ID) {
	if index := slices.Index(g.servers, server); index > 0 {
		g.servers[0], g.servers[index] = server, g.servers[0]
	}
}

func (c *Client) hasLiveAudio() bool {
	return c.lastLiveAudio != 0 && c.env.Scheduler.Since(c.lastLiveAudio) < liveAudioTimeout
}

// BeginClose asks the servers to confirm the remaining bursts at once.
func (c *Client) BeginClose() {
	c.isClosing = true
	for _, pending := range c.uploads {
		pending.request.Start(0)
	}
}

// IsBusy reports whether a burst of this handset has not been confirmed as stored.
func (c *Client) IsBusy() bool { return len(c.uploads) > 0 }

// IsCatchingUp reports whether a transfer is pending, or a burst may soon be reported as missed.
func (c *Client) IsCatchingUp() bool {
	isImminent := func(open *tokenRange) bool { return open.state < awaitingAmendment }
	for _, group := range c.groups {
		if slices.ContainsFunc(group.tokenRanges, isImminent) || len(group.departures) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(c.uploads, func(u *upload) bool { return !u.isPostponed }) || len(c.downloads) > 0
}

// Close sends the remaining receipts once, saves every unconfirmed burst and reports it as not stored, and
// stops all timers. Call it before the sessions are closed.
func (c *Client) Close() {
	c.isClosing = true
	c.saveUploads()
	c.config.Save = nil
	for _, pending := range slices.Clone(c.uploads) {
		pending.finish(ReasonOffline)
	}
	for _, id := range wire.SortedIDs(c.groups) {
		c.groups[id].queueLastReceipts()
	}
	c.saveReceipts() // No reply confirms them.
	c.config.SaveReceipts = nil
	for _, id := range wire.SortedIDs(c.groups) {
		c.groups[id].sendLastReceipts()
	}
	for _, open := range c.requests {
		open.close()
	}
	c.stateTimer.Stop()
	c.saveTimer.Stop()
	clear(c.groups)
}
