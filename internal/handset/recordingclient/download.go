package recordingclient

import (
	"cmp"
	"math"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	maxRequestCount = 1024
	// activeDownloadCount downloads share the window, so that one that waits for a server stops no other.
	activeDownloadCount = 3
)

// download receives the audio of one burst in rounds. Each round asks for a window of chunks.
type download struct {
	group    *groupState
	token    uint64
	done     func(*wire.BurstInfo, [][]byte, error)
	exchange *exchange

	info     *wire.BurstInfo
	checksum uint32
	// audio and hasChunk are nil until the first chunk arrives.
	audio    []byte
	hasChunk []bool
	// requested has the chunks of the round that have not arrived.
	requested      []uint32
	requestedCount int
	isRepeated     bool
}

func convertRefusal(refusal wire.RecordingRefusal) error {
	if refusal == wire.RecordingRefusal_RECORDING_REFUSAL_NOT_ENTITLED {
		return ErrNotEntitled
	}
	return ErrNoRecording
}

// List passes the newest bursts of group before beforeToken to done; zero selects the newest of all.
// It retries until a server answers or cancel is called.
func (c *Client) List(group string, beforeToken uint64, done func(*wire.ListReply, error)) (cancel func()) {
	if len(c.exchanges) >= maxRequestCount {
		done(nil, ErrTooManyRequests)
		return func() {}
	}
	state, lastToken := c.getOrCreateGroup(group), cmp.Or(beforeToken, math.MaxUint64)-1
	var e *exchange
	transmit := func(session *transport.Session) {
		session.SendProto(wire.KindListRequest, &wire.ListRequest{Id: e.id, Group: state.id.Bytes(), LastToken: lastToken})
	}
	e = newExchange(state, transmit, func(reply *wire.ListReply) {
		e.stop()
		switch reply.Refusal {
		case wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED:
			for _, info := range reply.Bursts {
				info.Group = group
			}
			done(reply, nil)
		case wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE:
			e.retryElsewhere()
		default:
			done(nil, convertRefusal(reply.Refusal))
		}
	})
	e.startRound(0)
	return e.stop
}

// Download passes the frames of a burst to done. It retries until it has them, a server refuses, or
// cancel is called.
func (c *Client) Download(group string, token uint64, done func(*wire.BurstInfo, [][]byte, error)) (cancel func()) {
	if len(c.downloads) >= maxRequestCount {
		done(nil, nil, ErrTooManyRequests)
		return func() {}
	}
	d := &download{group: c.getOrCreateGroup(group), token: token, done: done}
	d.exchange = newExchange(d.group, d.transmit, d.handleReply)
	c.downloads = append(c.downloads, d)
	c.startDownloads()
	return d.remove
}

func (c *Client) startDownloads() {
	for _, d := range c.downloads[:min(len(c.downloads), activeDownloadCount)] {
		if !d.exchange.timer.IsArmed() {
			d.exchange.startRound(0)
		}
	}
}

func (d *download) remove() {
	c := d.group.client
	d.exchange.stop()
	c.downloads = slices.DeleteFunc(c.downloads, func(candidate *download) bool { return candidate == d })
	c.startDownloads()
}

func (d *download) transmit(session *transport.Session) {
	c := d.group.client
	count := max(c.downloadWindow.getSize()/min(len(c.downloads), activeDownloadCount), 1)
	if d.exchange.attemptCount > 1 {
		count = 1 // A stalled link must not queue a window per repetition.
	}
	var indexes []uint32
	for index := 0; len(indexes) < count && (d.audio == nil || index < len(d.hasChunk)); index++ {
		if d.audio == nil || !d.hasChunk[index] {
			indexes = append(indexes, uint32(index))
		}
	}
	if d.exchange.attemptCount == 1 {
		d.requested, d.requestedCount = slices.Clone(indexes), len(indexes)
	}
	session.SendProto(wire.KindDownloadRequest, &wire.DownloadRequest{
		Id: d.exchange.id, Group: d.group.id.Bytes(), Token: d.token, ChunkIndexes: indexes,
	})
}

func (d *download) handleReply(reply *wire.DownloadReply) {
	switch reply.Refusal {
	case wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED:
		d.storeChunk(reply)
	case wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE:
		d.exchange.retryElsewhere()
	default:
		d.remove()
		d.done(nil, nil, convertRefusal(reply.Refusal))
	}
}

func (d *download) storeChunk(reply *wire.DownloadReply) {
	if reply.AudioSize > wire.MaxAudioSize {
		return
	}
	if d.audio == nil || reply.AudioChecksum != d.checksum || int(reply.AudioSize) != len(d.audio) {
		d.audio, d.checksum, d.info = make([]byte, reply.AudioSize), reply.AudioChecksum, nil
		d.hasChunk = make([]bool, max((len(d.audio)+wire.AudioChunkSize-1)/wire.AudioChunkSize, 1))
	}
	if reply.Info != nil {
		d.info = reply.Info
	}
	if index := int(reply.ChunkIndex); index < len(d.hasChunk) && len(reply.Chunk) > 0 {
		copy(d.audio[index*wire.AudioChunkSize:], reply.Chunk)
		d.hasChunk[index] = true
	}
	// The description travels just before chunk 0, and is requested again with it.
	if d.info == nil {
		d.hasChunk[0] = false
	} else if len(d.audio) == 0 {
		d.hasChunk[0] = true
	}
	d.requested = slices.DeleteFunc(d.requested, func(index uint32) bool { return int(index) >= len(d.hasChunk) || d.hasChunk[index] })
	d.continueRound()
}

// continueRound ends the download or the round if all of its chunks have arrived.
func (d *download) continueRound() {
	c := d.group.client
	switch {
	case !slices.Contains(d.hasChunk, false):
		c.adaptWindow(&c.downloadWindow, d.exchange, d.requestedCount-len(d.requested))
		d.finish()
	case len(d.requested) == 0:
		c.adaptWindow(&c.downloadWindow, d.exchange, d.requestedCount)
		d.exchange.unavailableCount = 0
		d.exchange.startRound(0)
	default:
		// The chunks of a round leave together, so the others are lost if they do not follow soon.
		d.exchange.timer.ResetAfter(replyAllowance / 2)
		d.exchange.attemptCount = min(d.exchange.attemptCount, 1)
	}
}

func (d *download) finish() {
	frames, err := wire.ParseAudio(d.audio)
	if err != nil || wire.ComputeAudioChecksum(d.audio) != d.checksum {
		d.audio = nil
		d.exchange.retryElsewhere()
		return
	}
	// The server that reported the burst as complete may have been a moment ahead of this one.
	if !d.info.IsComplete() && !d.isRepeated {
		d.isRepeated, d.hasChunk[0] = true, false
		d.exchange.startRound(pollInterval)
		return
	}
	d.remove()
	d.info.Group = d.group.name
	d.done(d.info, wire.PadFrames(frames, d.info), nil)
}
