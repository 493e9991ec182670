package archive

import (
	"bytes"
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// The outcomes of a Write, besides nil and I/O errors.
var (
	ErrFull = errors.New("the disk has no free space for recordings")
	// ErrAudioRequired means that a write without audio describes more frames than the archive has.
	ErrAudioRequired = errors.New("the archive lacks the burst's audio")
)

// Archive reads and writes records. Apply and Migrate run on the Volume's writer, and the
// other methods on its readers. Every time is in Unix milliseconds.
type Archive struct {
	volume Volume
	// mutex excludes a commit while a reader measures or shortens segments.
	mutex sync.Mutex
	// transaction is reused, so that a commit allocates no buffers.
	transaction transaction
	// verifiedLengths has the expected lengths at which truncated segments had no damaged record. It requires mutex.
	verifiedLengths map[string]int64
}

// New returns an Archive on volume.
func New(volume Volume) *Archive {
	return &Archive{volume: volume, transaction: newTransaction(volume), verifiedLengths: map[string]int64{}}
}

// Action is what a Write does to the stored version of its record.
type Action uint8

// The actions.
const (
	// ActionStore adds whatever the stored version lacks, and sets its partner.
	ActionStore Action = iota
	// ActionExtend raises the expiry to that of the record.
	ActionExtend
	// ActionRemove deletes the stored version if it has not changed since the record was read.
	ActionRemove
	// ActionExpire is ActionRemove for a record whose retention has ended.
	ActionExpire
	// ActionSetAwaitedPeers has no record. It replaces the list of the servers that must restore lost copies.
	ActionSetAwaitedPeers
	// ActionSetClockCorrections and ActionSetOutages have no record either.
	ActionSetClockCorrections
	ActionSetOutages
)

// Write is one change of the archive, and its outcome. The archive does not modify Record or Audio.
type Write struct {
	Action Action
	// Record needs only Partner, and Info or Report, unless it was read from the archive.
	Record *wire.ArchiveRecord
	Audio  []byte
	// AwaitedPeers is the argument of ActionSetAwaitedPeers.
	AwaitedPeers AwaitedPeers
	// ClockCorrections and Outages are the opaque arguments of their actions.
	ClockCorrections, Outages []byte

	Err error
	// HasChangedPartner says that the stored version named another partner.
	HasChangedPartner bool
	// HasFurtherReceipts says that the stored report differs from Record's receipts.
	HasFurtherReceipts bool
	// AddedBytes is the change of the audio that is shared with the record's partner.
	AddedBytes int64
}

// Apply executes writes with one commit, and sets their outcomes. Audio is durable before the index
// refers to it. The error is that of the commit.
func (a *Archive) Apply(writes []*Write) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	t := a.beginTransaction()
	for _, write := range writes {
		write.Err = t.applyWrite(write)
	}
	err := t.commit()
	if err != nil {
		for _, write := range writes {
			write.Err = err
		}
	}
	return err
}

func (t *transaction) applyWrite(write *Write) error {
	if write.Action == ActionSetAwaitedPeers {
		t.setAwaitedPeers(write.AwaitedPeers)
		return nil
	}
	if write.Action == ActionSetClockCorrections {
		t.changes = append(t.changes, Change{[]byte{clockPrefix}, write.ClockCorrections})
		return nil
	}
	if write.Action == ActionSetOutages {
		t.changes = append(t.changes, Change{[]byte{outagePrefix}, write.Outages})
		return nil
	}
	key := getRecordKey(write.Record)
	current, err := t.getCurrent(key)
	if err != nil {
		return err
	}
	next := current
	switch {
	case write.Action == ActionStore && write.Record.Report != nil:
		next, err = t.mergeReport(current, write.Record)
	case write.Action == ActionStore:
		next, err = t.mergeBurst(current, write)
	case current == nil:
	case write.Action == ActionExtend:
		next = t.extendRecord(current, GetExpiry(write.Record))
	case computeFingerprint(key, current) == computeFingerprint(key, write.Record):
		if next = nil; write.Action == ActionExpire {
			t.addExpired(current)
		}
	}
	if err == nil && next != current {
		t.changed[key] = next
		write.HasChangedPartner = current != nil && getPartner(current) != getPartner(next)
		write.HasFurtherReceipts = !bytes.Equal(next.GetReport().GetReceipts(), write.Record.Report.GetReceipts())
		if write.AddedBytes = int64(next.GetAudioSize()); !write.HasChangedPartner {
			write.AddedBytes -= int64(current.GetAudioSize())
		}
	}
	return err
}

func getPartner(record *wire.ArchiveRecord) wire.ID { return wire.ParseID(record.GetPartner()) }

func (t *transaction) mergeBurst(current *wire.ArchiveRecord, write *Write) (*wire.ArchiveRecord, error) {
	info := write.Record.Info
	if !info.Supersedes(current.GetInfo()) {
		// A server with an earlier version is no second copy of this one.
		isSameVersion := info.PresentFrameCount == current.Info.PresentFrameCount &&
			info.IsFinal == current.Info.IsFinal
		if isSameVersion && getPartner(current) != getPartner(write.Record) {
			current = t.cloneRecord(current)
			current.Partner = write.Record.Partner
		}
		return t.extendRecord(current, info.ExpiresAtMs), nil
	}
	if info.PresentFrameCount > 0 && len(write.Audio) == 0 {
		return nil, ErrAudioRequired
	}
	if info.ExpiresAtMs < GetExpiry(current) {
		info = proto.CloneOf(info)
		info.ExpiresAtMs = GetExpiry(current)
	}
	next := &wire.ArchiveRecord{Info: info, Partner: write.Record.Partner}
	return next, t.appendAudio(next, write.Audio)
}

// extendRecord returns current with an expiry of at least expiresAt.
func (t *transaction) extendRecord(current *wire.ArchiveRecord, expiresAt int64) *wire.ArchiveRecord {
	if expiresAt <= GetExpiry(current) {
		return current
	}
	next := t.cloneRecord(current)
	if next.Report != nil {
		next.Report.ExpiresAtMs = expiresAt
	} else {
		next.Info.ExpiresAtMs = expiresAt
	}
	return next
}
