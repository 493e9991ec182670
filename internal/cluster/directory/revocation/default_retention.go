package revocation

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
)

// retentionEntryName is the entry of the revocation list that holds the overlay's retention. Every server
// has that list on disk, and it survives restores. No handset's name has a semicolon.
const retentionEntryName = ";retention"

var retentionEntryID = wire.HandsetID(retentionEntryName)

// GetDefaultRetention returns the overlay's setting, or nil if it has none.
func (l *List) GetDefaultRetention() *wire.DefaultRetention {
	return l.entries[retentionEntryID].GetDefaultRetention()
}

// ResolveRetention returns retention as a duration, which is zero if recording is off. RetentionDefault yields
// the overlay's. It needs no majority.
func (l *List) ResolveRetention(retention directory.Retention) time.Duration {
	return retention.Resolve(directory.ResolveDefault(l.GetDefaultRetention()))
}

// OnDefaultRetentionRaise sets the function that runs when this server learns of a longer retention of the overlay.
func (l *List) OnDefaultRetentionRaise(handle func()) { l.handleRetentionRaise = handle }

func (l *List) newRetentionEntries(retention directory.Retention, version uint64) []*wire.Revocation {
	longest := max(
		l.GetDefaultRetention().GetLongestS(),
		int64(l.ResolveRetention(directory.RetentionDefault)/time.Second),
	)
	setting := &wire.DefaultRetention{CurrentS: int64(retention), LongestS: longest}
	return []*wire.Revocation{{Handset: retentionEntryName, Version: version, DefaultRetention: setting}}
}

// OfferDefaultRetention proposes the retention in this server's configuration. The longest offer applies to the
// whole overlay until the first SetDefaultRetention: an offer's version is its length, which is below any time.
func (l *List) OfferDefaultRetention(retention directory.Retention) {
	if retention == directory.RetentionDefault {
		return
	}
	l.adoptList(&wire.RevocationList{
		Revocations: l.newRetentionEntries(retention, uint64(max(retention, 1))),
	})
	if effective := directory.NewRetention(l.ResolveRetention(directory.RetentionDefault)); effective != retention {
		l.Env.Logger.Warn("recording_retention differs from the overlay's, which `ringtalk recording retention` sets",
			"configured", retention, "effective", effective)
	}
}

// FetchDefaultRetention reads the overlay's retention from range 0.
func (l *List) FetchDefaultRetention(done func(directory.Retention, error)) {
	l.fetchRevocation(state.RevocationRange, retentionEntryName, func(err error) {
		done(directory.NewRetention(l.ResolveRetention(directory.RetentionDefault)), err)
	})
}

// GetRetentionVersion returns the version of the overlay's retention, which is at least the Unix time in
// microseconds of the last SetDefaultRetention.
func (l *List) GetRetentionVersion() uint64 {
	return l.entries[retentionEntryID].GetVersion()
}

// StoreDefaultRetention replaces the overlay's retention through store. It must follow FetchDefaultRetention.
func (l *List) StoreDefaultRetention(retention directory.Retention, store SettingStore, done func(error)) {
	version := max(l.GetRetentionVersion()+1, uint64(l.Env.WallClock().UnixMicro()))
	entries := l.newRetentionEntries(retention, version)
	entries[0].DefaultRetention.Former = directory.RetentionHistory(l.GetDefaultRetention().GetFormer()).
		AddRetention(l.ResolveRetention(directory.RetentionDefault), l.Overlay.GetRingTime().UnixMilli())
	l.storeSetting(entries, store, done)
}

// SettingStore commits the entries of one of the overlay's settings.
type SettingStore func(entries []*wire.Revocation, done func(error))

func (l *List) storeSetting(entries []*wire.Revocation, store SettingStore, done func(error)) {
	store(entries, func(err error) {
		if err == nil {
			l.announceRevocations(entries)
		}
		done(err)
	})
}
