package recordingclient

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	maxRequestCount = 1024
	// activeDownloadCount downloads share the window, so that one that waits for a server stops no other.
	activeDownloadCount = 3
	// The chunks of a round leave together, so the others are lost if none arrives for this long.
	chunkGapTimeout = 100 * time.Millisecond
	// A chunk that has not arrived maxStallDuration after its request is not in the link's queue.
	maxStallDuration = 2 * time.Second
	// maxPrefetchCount bounds the prefetched bursts that wait for a call of Download.
	maxPrefetchCount = 8
	// A download asks for up to a minute for a burst that is known to be complete.
	maxShortfallCount       = 20
	maxCompleteTokenCount   = 64
	maxPartialDownloadCount = 65536
)

// download receives the audio of one burst in rounds. Each round asks for a window of chunks.
type download struct {
	group *groupState
	token uint64
	// done is nil in a prefetch, which only keeps the chunks that arrive.
	done    func(*wire.BurstInfo, [][]byte, error)
	request *request

	info     *wire.BurstInfo
	checksum uint32
	// audio and hasChunk are nil until the first chunk arrives.
	audio    []byte
	hasChunk []bool
	// requested has the chunks of the round that have not arrived.
	requested   []uint32
	requestedAt clock.Time
	hasProbed   bool
	// arrivalCount chunks have arrived in this round, the first of them at firstArrival.
	arrivalCount int
	firstArrival clock.Time
	// shortfallCount counts the answers with less than another server has described.
	shortfallCount int
}

func isAbsence(refusal wire.RecordingRefusal) bool {
	return refusal == wire.RecordingRefusal_RECORDING_REFUSAL_NOT_FOUND ||
		refusal == wire.RecordingRefusal_RECORDING_REFUSAL_LOST
}

func convertRefusal(refusal wire.RecordingRefusal) error {
	switch refusal {
	case wire.RecordingRefusal_RECORDING_REFUSAL_NOT_ENTITLED:
		return ErrNotEntitled
	case wire.RecordingRefusal_RECORDING_REFUSAL_LOST:
		return ErrRecordingLost
	default:
		return ErrNoRecording
	}
}

// List passes the newest bursts of group before beforeToken to done; zero selects the newest of all.
// It retries until a server answers or cancel is called.
func (c *Client) List(group string, beforeToken uint64, done func(*wire.ListReply, error)) (cancel func()) {
	state, lastToken := c.findGroup(group), cmp.Or(beforeToken, math.MaxUint64)-1
	build := func(id uint64) proto.Message {
		return &wire.ListRequest{Id: id, Group: state.id.Bytes(), LastToken: lastToken, IncludesEarlierMemberships: true}
	}
	return startQuery(state, wire.KindListRequest, build, func(reply *wire.ListReply, err error) {
		for _, info := range reply.GetBursts() {
			info.Group = group
			state.noteComplete(info)
		}
		done(reply, err)
	})
}

// Download passes the frames of a burst to done. It retries until it has them, a server refuses, or
// cancel is called.
func (c *Client) Download(group string, token uint64, done func(*wire.BurstInfo, [][]byte, error)) (cancel func()) {
	if len(c.downloads) >= maxRequestCount {
		done(nil, nil, ErrTooManyRequests)
		return func() {}
	}
	d := c.takePrefetch(c.findGroup(group), token)
	d.done = done
	c.downloads = append(c.downloads, d)
	if d.isWhole() {
		d.finish()
	} else if len(d.requested) > 0 {
		d.awaitChunks()
	}
	c.startDownloads()
	return d.remove
}

// takePrefetch returns the prefetch of a burst, or else a new download. Neither is in a list.
func (c *Client) takePrefetch(group *groupState, token uint64) *download {
	index := slices.IndexFunc(c.prefetches, func(d *download) bool { return d.group == group && d.token == token })
	if index >= 0 {
		d := c.prefetches[index]
		c.prefetches = slices.Delete(c.prefetches, index, index+1)
		return d
	}
	d := &download{group: group, token: token}
	d.request = newRequest(group, d.transmit, d.handleReply)
	d.request.register()
	return d
}

// requestPrefetch returns a request for the first window of a burst, or nil if that has been answered.
func (c *Client) requestPrefetch(group *groupState, token uint64) *wire.DownloadRequest {
	d := c.takePrefetch(group, token)
	if len(c.prefetches) == maxPrefetchCount {
		c.takePrefetch(c.prefetches[0].group, c.prefetches[0].token).request.close()
	}
	if c.prefetches = append(c.prefetches, d); d.audio != nil {
		return nil
	}
	return d.startWindow()
}

// releasePrefetch notes that a server has answered the query of a burst without sending its chunks.
func (c *Client) releasePrefetch(group *groupState, token uint64) {
	for _, d := range c.prefetches {
		if d.group == group && d.token == token {
			d.requestedAt = 0
		}
	}
}

// startDownloads gives the free slots to the waiting downloads in order, first to those without a refusal.
func (c *Client) startDownloads() {
	getRank := func(d *download) int {
		if d.request.IsRunning() {
			return -1
		}
		return min(d.request.unavailableCount, 1)
	}
	slices.SortStableFunc(c.downloads, func(a, b *download) int { return getRank(a) - getRank(b) })
	for _, d := range c.downloads[:min(len(c.downloads), activeDownloadCount)] {
		if !d.request.IsRunning() {
			d.request.Start(d.request.computeRetryDelay())
		}
	}
}

// retryElsewhere frees the slot for a waiting download, because the burst may be unavailable for long.
func (d *download) retryElsewhere() {
	d.request.retryElsewhere()
	if c := d.group.client; len(c.downloads) > activeDownloadCount {
		d.request.Stop()
		c.downloads = append(slices.DeleteFunc(c.downloads, func(candidate *download) bool { return candidate == d }), d)
		c.startDownloads()
	}
}

func (d *download) remove() {
	c := d.group.client
	d.request.close()
	c.downloads = slices.DeleteFunc(c.downloads, func(candidate *download) bool { return candidate == d })
	c.startDownloads()
}

// countOtherChunks returns how many chunks of other downloads may be in the link's queue.
func (d *download) countOtherChunks() (count int) {
	c := d.group.client
	for _, other := range slices.Concat(c.prefetches, c.downloads) {
		if other != d && c.env.Scheduler.Since(other.requestedAt) < maxStallDuration {
			count += len(other.requested)
		}
	}
	return count
}

// startWindow begins a round.
func (d *download) startWindow() *wire.DownloadRequest {
	c := d.group.client
	count := c.getWindowSize(c.downloadWindow, d.countOtherChunks())
	d.requested, d.requestedAt, d.arrivalCount, d.hasProbed = nil, c.getTime(), 0, false
	for index := 0; len(d.requested) < count && (d.audio == nil || index < len(d.hasChunk)); index++ {
		if d.audio == nil || !d.hasChunk[index] {
			d.requested = append(d.requested, uint32(index))
		}
	}
	return d.buildRequest(d.requested)
}

func (d *download) buildRequest(indexes []uint32) *wire.DownloadRequest {
	return &wire.DownloadRequest{Id: d.request.id, Group: d.group.id.Bytes(), Token: d.token, ChunkIndexes: indexes}
}

func (d *download) transmit() {
	session := d.request.beginAttempt(replyPolicy)
	if session == nil {
		return
	}
	if d.audio != nil && d.info == nil {
		d.hasChunk[0] = false // The description travels with chunk 0.
	}
	// A stalled link must not queue a window per repetition. The missing chunks of a round count as lost
	// only once the link has delivered another.
	if len(d.requested) > 0 && (d.request.AttemptCount() > 1 || d.arrivalCount > 0 && !d.hasProbed) {
		d.hasProbed = true
		session.SendProto(wire.KindDownloadRequest, d.buildRequest(d.requested[:1]))
	} else {
		session.SendProto(wire.KindDownloadRequest, d.startWindow())
	}
}

func (d *download) handleReply(reply *wire.DownloadReply) {
	switch {
	case reply.Refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED:
		d.request.unavailableCount = 0
		d.storeChunk(reply)
	case d.done == nil:
		d.requested = nil
	case reply.Refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE:
		d.requested = nil
		d.retryElsewhere()
	case isAbsence(reply.Refusal) && d.mayFindMore():
		d.restartElsewhere()
	default:
		d.remove()
		d.done(nil, nil, convertRefusal(reply.Refusal))
	}
}

func (d *download) storeChunk(reply *wire.DownloadReply) {
	c := d.group.client
	if reply.AudioSize == 0 || reply.AudioSize > wire.MaxAudioSize {
		return
	}
	if d.audio == nil || reply.AudioChecksum != d.checksum || int(reply.AudioSize) != len(d.audio) {
		d.audio, d.checksum, d.info = make([]byte, reply.AudioSize), reply.AudioChecksum, nil
		d.hasChunk = make([]bool, (len(d.audio)+wire.AudioChunkSize-1)/wire.AudioChunkSize)
	}
	d.info = cmp.Or(reply.Info, d.info)
	if index := int(reply.ChunkIndex); index < len(d.hasChunk) && len(reply.Chunk) > 0 {
		copy(d.audio[index*wire.AudioChunkSize:], reply.Chunk)
		d.hasChunk[index] = true
		if d.arrivalCount++; d.arrivalCount == 1 {
			d.firstArrival = c.getTime()
		}
	}
	wasWaiting := len(d.requested) > 0
	isSettled := func(index uint32) bool { return int(index) >= len(d.hasChunk) || d.hasChunk[index] }
	d.requested = slices.DeleteFunc(d.requested, isSettled)
	if wasWaiting && len(d.requested) == 0 {
		c.downloadWindow.addSample(d.arrivalCount-1, c.env.Scheduler.Since(d.firstArrival))
	}
	switch {
	case d.done == nil:
	case d.isWhole():
		d.finish()
	case len(d.requested) > 0:
		d.awaitChunks()
	case wasWaiting:
		d.request.Start(0)
	}
}

func (d *download) isWhole() bool { return d.info != nil && !slices.Contains(d.hasChunk, false) }

func (d *download) awaitChunks() {
	d.request.Start(chunkGapTimeout + 2*d.group.client.downloadWindow.datagramTime)
}

func (d *download) finish() {
	frames, err := wire.ParseAudio(d.audio)
	isDamaged := err != nil || wire.ComputeAudioChecksum(d.audio) != d.checksum
	if isDamaged || !d.info.IsComplete() && d.mayFindMore() {
		d.restartElsewhere()
		return
	}
	d.remove()
	d.info.Group = d.group.name
	partial, id := d.group.client.partialDownloads, burstID{d.group.id, d.token}
	if delete(partial, id); !d.info.IsComplete() && len(partial) < maxPartialDownloadCount {
		partial[id] = int(d.info.PresentFrameCount)
	}
	d.done(d.info, wire.PadFrames(frames, d.info), nil)
}

// mayFindMore reports whether another server has described the burst as complete. The one that answers
// now may be cut off from it.
func (d *download) mayFindMore() bool {
	return d.shortfallCount < maxShortfallCount && slices.Contains(d.group.completeTokens, d.token)
}

func (d *download) restartElsewhere() {
	d.audio, d.info, d.requested = nil, nil, nil
	d.request.unavailableCount = max(d.request.unavailableCount, d.shortfallCount)
	d.shortfallCount++
	d.retryElsewhere()
}

// noteComplete remembers the latest bursts that a server has described as complete.
func (g *groupState) noteComplete(info *wire.BurstInfo) {
	if info.IsComplete() && info.PresentFrameCount > 0 {
		g.completeTokens = append(g.completeTokens[max(len(g.completeTokens)-maxCompleteTokenCount+1, 0):], info.Token)
	}
}
