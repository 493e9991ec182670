package receipt

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/replication"
)

// Outcome says whether a handset heard a burst, or why not.
type Outcome string

// The outcomes. docs/investigation.md defines them.
const (
	OutcomeLive       Outcome = "live"
	OutcomeReplayed   Outcome = "replayed"
	OutcomeOffline    Outcome = "offline"
	OutcomeOtherGroup Outcome = "other_group"
	OutcomeFramesLost Outcome = "frames_lost"
	OutcomeSoundOff   Outcome = "sound_off"
	OutcomeSuspended  Outcome = "suspended"
	OutcomeTalker     Outcome = "talker"
	OutcomeNotMember  Outcome = "not_member"
	OutcomeUnknown    Outcome = "unknown"
	// OutcomeNotReplayed applies only to a voice message.
	OutcomeNotReplayed Outcome = "not_replayed"
)

// reportDuration is how long after a burst the receipts of a handset with coverage are stored.
const reportDuration = 15 * time.Second

// Delivery answers whether one handset heard one burst.
type Delivery struct {
	Handset string `json:"handset"`
	// DisplayName is the handset's display name at the time of the burst, unless its range did not answer.
	DisplayName string  `json:"display_name,omitempty"`
	Outcome     Outcome `json:"outcome"`
	// StartedAt and HolderVersions are those of the burst.
	StartedAt      time.Time           `json:"-"`
	HolderVersions wire.HolderVersions `json:"-"`
	// Since is the time of the handset's last report, if Outcome follows from that or is unknown: when it was closed, left
	// or joined the group, or last had contact.
	Since time.Time `json:"since,omitzero"`
	// MayChange means that the answer awaits a report of the handset or the answer of a server. Only a later replay, or an
	// answer to an order, changes any other.
	MayChange bool `json:"may_change,omitempty"`
	// ReportsDueInMs is set with MayChange while a handset with coverage may still be reporting, to the remaining time.
	ReportsDueInMs int64 `json:"reports_due_in_ms,omitempty"`
	// IsMembershipUnknown means that the directory did not name the burst's members, so a list may lack some.
	IsMembershipUnknown bool `json:"is_membership_unknown,omitempty"`
	// HasNoMemberList is set for a fallback group, whose list has only the handsets that have reported on the burst.
	HasNoMemberList bool `json:"has_no_member_list,omitempty"`
	// MayLackReports means that servers which the answer depends on did not answer.
	MayLackReports bool `json:"may_lack_reports,omitempty"`
	// IsReplayed is also set if the handset had heard the burst live.
	IsReplayed bool `json:"is_replayed"`
	// PlayedFrameCount counts the frames that were played live.
	PlayedFrameCount int `json:"played_frame_count"`
	FrameCount       int `json:"frame_count"`
	// AcknowledgedAt and ReadBackAt are the times of the handset's first such answers to an order, or zero.
	AcknowledgedAt time.Time `json:"acknowledged_at,omitzero"`
	ReadBackAt     time.Time `json:"read_back_at,omitzero"`
	// ReadBackToken names the burst of the same group that the handset has reported as its read-back.
	ReadBackToken uint64 `json:"read_back_token,omitempty,string"`
	// Explanation is a sentence for a dispatcher.
	Explanation string `json:"explanation"`
}

// evidence is what the stores have about one burst.
type evidence struct {
	info     *wire.BurstInfo
	receipts map[wire.ID][]*wire.Receipt
	// unreachable names the servers that may have further receipts.
	unreachable    []string
	mayLackReports bool
	// hasSilentStore says that a store which may have run during the burst did not answer.
	hasSilentStore bool
	// precedesDoubleLoss says that two stores may have been lost together since the burst.
	precedesDoubleLoss bool
	// ambiguousDates surround the steps of the stores' clocks, and a present difference between two halves of them.
	ambiguousDates []*wire.DateInterval
	// members are those at the start of the burst, sorted. It is empty if they are unknown or were not requested.
	members             []string
	isMembershipUnknown bool
	// records has the directory's, and unreadRecords the handsets whose range did not answer.
	records       map[string]*wire.HandsetRecord
	unreadRecords map[string]bool
	// mayLackChanges reports whether a handset's record was restored, and may lack an enrollment.
	mayLackChanges func(handset string) bool
	// readBackTalkers has the talker of each burst that a handset has named as its read-back, unless mayLackReadBacks.
	readBackTalkers  map[uint64]string
	mayLackReadBacks bool
	// outageEndMillis, unless zero, is the end of an outage during the burst in which the report of a join may have been
	// lost. Only a later state of a handset shows that it has repeated all of its reports.
	outageEndMillis int64
	// reportsDueInMillis is positive while a handset with coverage may not have reported yet.
	reportsDueInMillis int64
	// findRevocation, unless nil, reads the revocation list.
	findRevocation func(handset wire.ID) *wire.Revocation
}

// FetchDelivery says whether one handset heard a burst.
func (s *Service) FetchDelivery(group string, token uint64, handset string, done func(Delivery, error)) {
	if err := directory.ValidateName("handset", handset); err != nil {
		done(Delivery{}, err)
		return
	}
	s.findNamedBurst(group, token, func(info *wire.BurstInfo, err error) {
		if err != nil {
			done(Delivery{}, err)
			return
		}
		e := s.newEvidence(info)
		s.addReceipts(e, wire.HandsetID(handset).Bytes(), true, func(err error) {
			if err != nil {
				done(Delivery{}, err)
				return
			}
			finish := func() { s.addRecords(e, []string{handset}, func() { done(e.judge(handset), nil) }) }
			if delivery := e.judge(handset); delivery.MayChange || !delivery.Since.IsZero() || info.IsVoiceMessage() {
				s.addMembers(e, finish)
			} else {
				finish() // A count needs no members.
			}
		})
	})
}

// FetchDeliveries is FetchDelivery for each member at the time of the burst and each handset that reported on
// it, sorted by name. While the group's range has no majority, it has only the latter.
func (s *Service) FetchDeliveries(group string, token uint64, done func([]Delivery, error)) {
	s.findNamedBurst(group, token, func(info *wire.BurstInfo, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		e := s.newEvidence(info)
		s.addMembers(e, func() {
			if !s.largeQueries.admit(len(e.members), func(release func()) {
				s.judgeAll(e, func(deliveries []Delivery, err error) {
					release()
					done(deliveries, err)
				})
			}) {
				done(nil, errTooManyQueries)
			}
		})
	})
}

func (s *Service) judgeAll(e *evidence, done func([]Delivery, error)) {
	s.addReceipts(e, nil, true, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		handsets := e.listHandsets()
		s.addRecords(e, handsets, func() {
			deliveries := make([]Delivery, 0, len(handsets))
			s.visitInSlices(handsets, func(handset string) { deliveries = append(deliveries, e.judge(handset)) },
				func() { done(deliveries, nil) })
		})
	})
}

func (s *Service) findNamedBurst(group string, token uint64, done func(*wire.BurstInfo, error)) {
	if err := directory.ValidateReference("group", group); err != nil {
		done(nil, err)
		return
	}
	s.findBurst(group, token, done)
}

func (s *Service) findBurst(group string, token uint64, done func(*wire.BurstInfo, error)) {
	key := ingest.NewBurstKey(wire.GroupID(group), token, replication.AskStoresOrEveryone)
	s.Bursts.ListBursts(key, func(l *ingest.Listing) {
		switch {
		case len(l.Bursts) > 0 && l.Bursts[0].StartedAtMs != 0 && (l.Bursts[0].IsComplete() || !l.MayLackConfirmed):
			done(proto.CloneOf(l.Bursts[0]), nil)
		case l.IsPartial:
			done(nil, fmt.Errorf("the servers that store burst %d of group %q do not answer", token, group))
		default:
			done(nil, query.NewNotFoundError(group, token, l.IsAbsenceALoss))
		}
	})
}

func (s *Service) newEvidence(info *wire.BurstInfo) *evidence {
	return &evidence{
		info: info, receipts: map[wire.ID][]*wire.Receipt{},
		precedesDoubleLoss: time.UnixMilli(info.StartedAtMs).Before(s.Store.FindDoubleLossTime()),
		findRevocation:     s.Directory.FindEntry,
		mayLackChanges: func(handset string) bool {
			_, mayBeLost := s.Directory.GetLossTime(wire.HandsetID(handset))
			return mayBeLost
		},
	}
}

// addReceipts reads the receipts of handset, or of all handsets if it is nil.
func (s *Service) addReceipts(e *evidence, handset []byte, includesStates bool, done func(error)) {
	info := e.info
	e.reportsDueInMillis = max(info.GetEndMillis()+reportDuration.Milliseconds()-s.getWallMillis(), 0)
	receipts := &wire.ArchiveCall_Receipts{
		Group: wire.GroupID(info.Group).Bytes(), Handset: handset, Token: info.Token, FromMs: info.StartedAtMs,
	}
	if includesStates {
		receipts.ToMs, receipts.IncludesNextStates = getLastStateMillis(info), true
	}
	var outagesByStore [][]*wire.DateInterval
	request := &wire.ArchiveCall{Method: &wire.ArchiveCall_Receipts_{Receipts: receipts}}
	s.Store.AskStores(replication.NewDispatcherQuery(info.Group, request, func(_ wire.ID, result *wire.ArchiveResult) {
		e.ambiguousDates = append(e.ambiguousDates, result.AmbiguousDates...)
		outagesByStore = append(outagesByStore, result.Outages)
		for _, receipt := range result.Receipts {
			sender := archive.GetHandset(receipt)
			e.receipts[sender] = append(e.receipts[sender], receipt)
		}
	}), func(silent []wire.ID) {
		e.outageEndMillis = s.Store.FindReportLossEnd(outagesByStore, info.GetEndMillis())
		var err error
		if e.hasSilentStore = s.Store.MayHaveRunSince(silent, info.StartedAtMs); s.Store.MayHideRecords(silent) {
			e.unreachable, err = s.Store.NameServers(silent)
			e.mayLackReports = s.Store.MayHideBothCopies(silent)
		}
		s.addReadBackTalkers(e, func() { done(err) })
	})
}

func (e *evidence) isRecent() bool { return e.reportsDueInMillis > 0 }

func (e *evidence) hasNoMemberList() bool {
	_, isFallback := wire.ParseFallbackGroup(e.info.Group)
	return isFallback
}

func (s *Service) addMembers(e *evidence, done func()) {
	if e.hasNoMemberList() {
		done()
		return
	}
	s.Directory.FetchMembersAt(wire.GroupID(e.info.Group), e.info.GetAudienceVersion(), func(names []string, _ error) {
		e.members, e.isMembershipUnknown = names, len(names) == 0
		done()
	})
}

func (e *evidence) listHandsets() []string {
	names := append(slices.Clone(e.members), e.info.Talker)
	for _, receipts := range e.receipts {
		for _, receipt := range receipts {
			if receipt.Token != 0 && receipt.Handset != "" {
				names = append(names, receipt.Handset)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
