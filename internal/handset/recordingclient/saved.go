package recordingclient

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// A burst is saved only while a restart could lose it, so a handset that talks directly to a running replica writes
// nothing.
const (
	savedFormatVersion = 1
	// Only a state with a voice message has messageFormatVersion.
	messageFormatVersion = 2
	saveInterval         = 500 * time.Millisecond
	// A burst is saved when no server has answered for maxUnsavedSilence, or has had all of it for
	// maxUnsavedWait without confirming it.
	maxUnsavedSilence = 900 * time.Millisecond
	maxUnsavedWait    = 3 * time.Second
)

// savedVersion identifies the content of one saved upload.
type savedVersion struct {
	upload     *upload
	frameCount int
	isFinal    bool
	token      uint64
}

func (u *upload) getSavedVersion() savedVersion {
	return savedVersion{u, len(u.frameEnds) + len(u.backlog), u.isFinal, u.token}
}

func (c *Client) scheduleSave() {
	if c.config.Save != nil && !c.saveTimer.IsArmed() {
		c.saveTimer.ResetAfter(saveInterval)
	}
}

// ObserveTalkGap notes that frames of the hold in group expired without an acknowledgement, or that their replica may
// lose them.
// Until the upload, the handset may have their only copy.
func (c *Client) ObserveTalkGap(group wire.ID) {
	if hold := c.findHold(group); hold != nil {
		hold.isSaved = true
		c.scheduleSave()
	}
}

// SetBacklog retains the captured frames that AddFrame will get next for the hold in group. No server has them, so
// the burst is saved with them once they exceed saveInterval. That starts at once, because their source may drop its
// copy.
func (c *Client) SetBacklog(group wire.ID, frames [][]byte) {
	hold := c.findHold(group)
	if hold == nil {
		return
	}
	hold.backlog = frames
	if !hold.isSaved && time.Duration(len(frames))*wire.FrameDuration > saveInterval {
		hold.isSaved = true
		c.saveUploads()
	}
}

// HasUnconfirmedBursts is like IsBusy, but also counts the bursts in progress and the voice messages.
func (c *Client) HasUnconfirmedBursts() bool { return c.IsBusy() || len(c.holds)+len(c.messages) > 0 }

func (u *upload) isAtRisk() bool {
	c, limit := u.group.client, maxUnsavedSilence
	if u.hasReachedServer {
		limit = maxUnsavedWait
	}
	return u.isSaved || c.isClosing || c.env.Scheduler.Since(u.progressAt) > limit
}

// saveUploads passes the bursts that are at risk to Config.Save, if they have changed.
func (c *Client) saveUploads() {
	var versions []savedVersion
	for _, u := range slices.Concat(c.uploads, c.holds, c.messages) {
		if u.isSaved = u.isAtRisk(); u.isSaved {
			versions = append(versions, u.getSavedVersion())
		} else {
			c.scheduleSave()
		}
	}
	if c.config.Save == nil || slices.Equal(versions, c.savedVersions) {
		return
	}
	saved := &wire.SavedUploads{FormatVersion: savedFormatVersion}
	if len(c.messages) > 0 {
		saved.FormatVersion = messageFormatVersion
	}
	for _, version := range versions {
		saved.Uploads = append(saved.Uploads, version.upload.encode())
	}
	encoded, _ := proto.Marshal(saved) // It has no string.
	c.savedVersions = versions
	c.config.Save(encoded)
}

// RepeatSave passes the bursts that are at risk to Config.Save, even if they have not changed.
func (c *Client) RepeatSave() {
	c.savedVersions = []savedVersion{{}}
	c.saveUploads()
}

func (u *upload) encode() *wire.SavedUpload {
	saved := &wire.SavedUpload{
		Group: []byte(u.group.name), Token: u.token, Ticket: u.ticket, FirstSequence: u.firstSequence,
		IsFinal: u.isFinal, IsTruncated: u.isTruncated || slices.Contains(u.group.client.holds, u),
	}
	if message := u.message; message != nil {
		saved.IsTruncated = u.isTruncated || !u.isFinal
		saved.Group, saved.VoiceMessage = []byte(message.audience.Group), &wire.SavedVoiceMessage{
			Id: message.id, RequestId: message.requestID, Priority: message.priority, CapturedAtMs: message.capturedAtMillis,
			ReplacedGroup: []byte(message.audience.ReplacedGroup), GroupVersion: message.audience.GroupVersion,
		}
	}
	saved.Frames = append(u.listFrames(), u.backlog...)
	saved.Checksum = new(computeChecksum(saved))
	return saved
}

// computeChecksum requires that the checksum field of saved is not set.
func computeChecksum(saved proto.Message) uint32 {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(saved) // Its strings are valid UTF-8.
	return crc32.ChecksumIEEE(encoded)
}

// decodeUploads returns the intact records of state, also with an error.
func decodeUploads(state []byte) (intact []*wire.SavedUpload, err error) {
	saved := &wire.SavedUploads{}
	decodeErr := proto.Unmarshal(state, saved)
	if saved.FormatVersion > messageFormatVersion {
		return nil, fmt.Errorf("the saved bursts of %d bytes have a format version above %d", len(state), messageFormatVersion)
	}
	for index, record := range saved.Uploads {
		checksum, mayBePartial := record.Checksum, decodeErr != nil && index == len(saved.Uploads)-1
		record.Checksum = nil
		if checksum == nil && !mayBePartial || checksum != nil && *checksum == computeChecksum(record) {
			intact = append(intact, record)
		}
	}
	if decodeErr != nil || len(intact) < len(saved.Uploads) {
		err = fmt.Errorf("the saved bursts of %d bytes are damaged; %d of them are intact", len(state), len(intact))
	}
	return intact, err
}

// RestoreUploads resumes the uploads in the latest argument of Config.Save of an earlier run.
func (c *Client) RestoreUploads(state []byte) error {
	records, err := decodeUploads(state)
	for _, record := range records {
		if record.VoiceMessage != nil {
			c.restoreMessage(record)
			continue
		}
		isKnown := func(u *upload) bool {
			hasAllFrames := u.firstSequence <= record.FirstSequence &&
				u.getEndSequence() >= record.FirstSequence+uint32(len(record.Frames))
			return u.group.name == string(record.Group) && u.token == record.Token && hasAllFrames &&
				(u.isFinal || !record.IsFinal)
		}
		if slices.ContainsFunc(slices.Concat(c.uploads, c.holds), isKnown) {
			continue
		}
		restored := c.newUpload(string(record.Group), record.Token, record.Ticket, record.FirstSequence, record.Frames)
		restored.isFinal, restored.isTruncated = record.IsFinal, record.IsTruncated
		restored.isRestored, restored.isSaved = true, true
		c.savedVersions = append(c.savedVersions, restored.getSavedVersion())
		restored.start()
	}
	c.SendMessages()
	return err
}
