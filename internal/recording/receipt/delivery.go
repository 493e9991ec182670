package receipt

import (
	"cmp"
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
	// DisplayName is the handset's display name at the time of the burst. The admin API sets it.
	DisplayName string  `json:"display_name,omitempty"`
	Outcome     Outcome `json:"outcome"`
	// StartedAt is the start of the burst.
	StartedAt time.Time `json:"-"`
	// Since is when the handset was closed, left the group or last had contact, if Outcome follows from that.
	Since time.Time `json:"since,omitzero"`
	// IsMembershipUnknown means that the directory did not name the burst's members, so a list may lack some.
	IsMembershipUnknown bool `json:"is_membership_unknown,omitempty"`
	// MayLackReports means that both servers that store a report of the handset may not have answered.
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
	// members are those at the start of the burst, sorted. It is empty if they are unknown.
	members []string
	// isUnenrolled has the handsets that had no credentials during the burst.
	isUnenrolled map[string]bool
	// isRecent says that a handset with coverage may not have reported yet.
	isRecent bool
	// findRevocation, unless nil, reads the revocation list.
	findRevocation func(handset wire.ID) *wire.Revocation
}

// FetchDelivery says whether one handset heard a burst.
func (s *Service) FetchDelivery(group string, token uint64, handset string, done func(Delivery, error)) {
	if err := directory.ValidateName("handset", handset); err != nil {
		done(Delivery{}, err)
		return
	}
	s.collectEvidence(group, token, wire.HandsetID(handset).Bytes(), func(e *evidence, err error) {
		if err != nil {
			done(Delivery{}, err)
			return
		}
		if delivery := e.judge(handset); delivery.Outcome != OutcomeUnknown && delivery.Since.IsZero() {
			delivery.IsMembershipUnknown = false // This answer needs no members, so none were requested.
			done(delivery, nil)
			return
		}
		s.addMembers(e, func() {
			s.addUnenrolled(e, []string{handset}, func() { done(e.judge(handset), nil) })
		})
	})
}

// FetchDeliveries is FetchDelivery for each member at the time of the burst and each handset that reported on
// it, sorted by name. While the group's range has no majority, it has only the latter.
func (s *Service) FetchDeliveries(group string, token uint64, done func([]Delivery, error)) {
	s.collectEvidence(group, token, nil, func(e *evidence, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.addMembers(e, func() {
			handsets := e.listHandsets()
			s.addUnenrolled(e, handsets, func() {
				var deliveries []Delivery
				for _, handset := range handsets {
					deliveries = append(deliveries, e.judge(handset))
				}
				done(deliveries, nil)
			})
		})
	})
}

// collectEvidence reads the receipts of handset, or of all handsets if it is nil.
func (s *Service) collectEvidence(group string, token uint64, handset []byte, done func(*evidence, error)) {
	if err := directory.ValidateReference("group", group); err != nil {
		done(nil, err)
		return
	}
	s.findBurst(group, token, func(info *wire.BurstInfo, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		statesUntil := getPlayoutEndMillis(info) + wire.StateDateTolerance.Milliseconds()
		s.collectReceipts(info, handset, statesUntil, done)
	})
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

// collectReceipts also reads the handsets' states up to the Unix time statesUntil. Zero selects none.
func (s *Service) collectReceipts(
	info *wire.BurstInfo, handset []byte, statesUntil int64, done func(*evidence, error),
) {
	e := &evidence{
		info: info, receipts: map[wire.ID][]*wire.Receipt{},
		precedesDoubleLoss: time.UnixMilli(info.StartedAtMs).Before(s.Store.FindDoubleLossTime()),
		findRevocation:     s.Directory.FindEntry,
		isRecent:           s.getWallMillis()-info.GetEndMillis() < reportDuration.Milliseconds(),
	}
	request := &wire.ArchiveCall{Method: &wire.ArchiveCall_Receipts_{Receipts: &wire.ArchiveCall_Receipts{
		Group: wire.GroupID(info.Group).Bytes(), Handset: handset, Token: info.Token,
		FromMs: info.StartedAtMs, ToMs: statesUntil,
	}}}
	s.Store.AskStores(replication.NewDispatcherQuery(info.Group, request, func(_ wire.ID, result *wire.ArchiveResult) {
		e.ambiguousDates = append(e.ambiguousDates, result.AmbiguousDates...)
		for _, receipt := range result.Receipts {
			sender := cmp.Or(wire.ParseID(handset), archive.GetHandset(receipt))
			e.receipts[sender] = append(e.receipts[sender], receipt)
		}
	}), func(silent []wire.ID) {
		var err error
		if e.hasSilentStore = s.Store.MayHaveRunSince(silent, info.StartedAtMs); s.Store.MayHideRecords(silent) {
			e.unreachable, err = s.Store.NameServers(silent)
			e.mayLackReports = s.Store.MayHideBothCopies(silent)
		}
		done(e, err)
	})
}

func (s *Service) addMembers(e *evidence, done func()) {
	s.Directory.FetchMembersAt(wire.GroupID(e.info.Group), e.info.GetAudienceVersion(), func(names []string, _ error) {
		e.members = names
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
