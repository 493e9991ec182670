package audit

import (
	"encoding/binary"
	"slices"

	"ringtalk/internal/base/wire"
)

// Every replica of a range archives the range's records, so an archivist already has most of what another archive
// would send it. An offer skips those records for a fraction of their bytes.

const (
	// An offered record is its arrival number and its key.
	offeredKeySize    = 24
	offeredRecordSize = 8 + offeredKeySize
	// MaxOfferedCount makes an offer as large as a page.
	MaxOfferedCount = maxPageBytes / offeredRecordSize
)

// Offer names the first records of an archive whose arrival numbers are above After.
type Offer struct {
	Source  wire.ID `json:"source"`
	After   uint64  `json:"after"`
	Records []byte  `json:"records"`
}

// ReadOffer returns an Offer of at most maxCount records.
func (a *Archive) ReadOffer(after uint64, maxCount int, done func(Offer, error)) {
	runJob(a, func() (Offer, error) { return a.table.readOffer(after, maxCount) }, done)
}

// AcceptOffer is AcceptTransfer for the offered records that precede the first one that this archive lacks.
func (a *Archive) AcceptOffer(offer Offer, done func(cursor uint64, err error)) {
	if a.pendingJobCount >= maxJobsBeforeTransfer {
		done(0, errBusy)
		return
	}
	now := a.env.WallClock()
	runJob(a, func() (uint64, error) {
		through, err := a.table.findLastStored(offer)
		if err != nil {
			return 0, err
		}
		return a.table.acceptTransfer(Transfer{Source: offer.Source, After: offer.After, Through: through}, nil, now)
	}, done)
}

// GetLastArrival returns the arrival number of the last offered record, or After.
func (o Offer) GetLastArrival() uint64 {
	if len(o.Records) < offeredRecordSize {
		return o.After
	}
	return binary.BigEndian.Uint64(o.Records[len(o.Records)-offeredRecordSize:])
}

func (t *table) readOffer(after uint64, maxCount int) (Offer, error) {
	offer := Offer{After: after}
	err := t.Scan(selectArrivalsAfter(after), func(arrivalKey, key []byte) bool {
		if len(key) == offeredKeySize {
			offer.Records = append(append(offer.Records, arrivalKey[1:]...), key...)
		}
		return len(key) == offeredKeySize && len(offer.Records) < maxCount*offeredRecordSize
	})
	return offer, err
}

// findLastStored returns the arrival number up to which the table has every offered record, or zero.
func (t *table) findLastStored(offer Offer) (arrival uint64, err error) {
	for offered := range slices.Chunk(offer.Records, offeredRecordSize) {
		if len(offered) < offeredRecordSize {
			break
		}
		if stored, err := t.Get(joinKey(recordPrefix, offered[8:])); err != nil || stored == nil {
			return arrival, err
		}
		arrival = binary.BigEndian.Uint64(offered)
	}
	return arrival, nil
}
