// Package state is the directory's replicated state machine in one range. Logs and snapshots of every release must
// apply alike on every replica, so a new rule needs a new minor version of the commands.
package state

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
)

const (
	// FormatVersion is the version of the stored commands and snapshots.
	FormatVersion = 1
	// MinorVersion rises with additions that servers of the same FormatVersion can ignore. A command applies by
	// the rules of its own minor version.
	MinorVersion = 2
	// A range keeps results in order to detect a repeated command: the last minRememberedResults, and up to
	// maxRememberedResults while their commands may still be retried.
	minRememberedResults = 256
	maxRememberedResults = 8192
	resultLifetime       = 20 * time.Second
)

// State is the directory's replicated state in one range. It depends only on the applied commands.
type State struct {
	rangeCount int
	// isRecovered means that a restore or a forced recovery may have removed changes from the history.
	isRecovered bool
	// generation is the range's in the command that is being applied.
	generation uint64
	// isUpgraded is set by the first command of MinorVersion, whose rules apply from then on.
	isUpgraded bool
	// RequiresVersion3 is set by the first command or import of AccessMinorVersion.
	RequiresVersion3 bool
	// Version rises with each change, and is at least the command's time in microseconds, so
	// that it also rises across a restore from a backup.
	Version  uint64
	Groups   map[wire.ID]*Group
	Handsets map[wire.ID]*wire.HandsetRecord
	Calls    map[wire.ID]*Call
	// earlierCalls has, by handset, the entries that precede those of its record.
	earlierCalls map[wire.ID]*wire.EarlierCalls
	// hasHadCalls stays set after their expiry, because the floors then keep the highest token.
	hasHadCalls bool
	// handsetsByCode indexes handsets by the hash of their enrollment code.
	handsetsByCode map[string]*wire.HandsetRecord
	// Revocations is empty except in RevocationRange.
	Revocations        map[wire.ID]*wire.Revocation
	RevocationsVersion uint64
	Outbox             outbox
	Audit              []*wire.AuditRecord
	results            []*wire.DirectoryResult
	// closedGroups has the closed and deleted incarnations of each name that may have recordings, oldest first.
	closedGroups map[wire.ID][]*Group
	// writes has the clients' commands after discardedWriteVersion, oldest first.
	writes                []*wire.DirectoryWrite
	discardedWriteVersion uint64
	// Rollback is nil until a command of AccessMinorVersion follows a restore or a forced recovery.
	Rollback *wire.Rollback
	// RestoreState is nil unless the range has had a loss since wire.ProtocolVersion4.
	RestoreState *wire.RestoreState
	// IsImport is set only between CorrectSnapshot and the import.
	IsImport bool
}

// New returns the empty state of a range in an overlay of rangeCount ranges.
func New(rangeCount int) *State {
	return &State{
		rangeCount:     rangeCount,
		Groups:         map[wire.ID]*Group{},
		Calls:          map[wire.ID]*Call{},
		earlierCalls:   map[wire.ID]*wire.EarlierCalls{},
		closedGroups:   map[wire.ID][]*Group{},
		Handsets:       map[wire.ID]*wire.HandsetRecord{},
		handsetsByCode: map[string]*wire.HandsetRecord{},
		Revocations:    map[wire.ID]*wire.Revocation{},
		Outbox:         outbox{},
	}
}

// Transaction is the application of one command: its inputs, its result and what it changed.
type Transaction struct {
	*State
	TimeMillis       int64
	Actor            string
	MinorVersion     uint32
	DefaultRetention *wire.DefaultRetention
	AuditRecords     []*wire.AuditRecord
	Result           *wire.DirectoryResult
	ChangedGroups    []wire.ID
	ChangedProfiles  map[wire.ID]struct{}
	OpenedCalls      []*Call
	HasExpiredCalls  bool
	// mayLackRecords means that a handset can have a valid certificate of which its record does not know.
	mayLackRecords bool
	// isUnchecked has the members whose SourceCheck has failed.
	isUnchecked map[incidentMember]bool
}

// Apply executes an encoded DirectoryCommand. Each of its changes succeeds or fails by itself.
func (s *State) Apply(encoded []byte) *Transaction {
	command := &wire.DirectoryCommand{}
	t := &Transaction{State: s, Result: &wire.DirectoryResult{}, ChangedProfiles: map[wire.ID]struct{}{}}
	if err := proto.Unmarshal(encoded, command); err != nil || command.FormatVersion != FormatVersion {
		for index := range max(len(command.Changes), 1) {
			t.recordFailure(index, apierror.New(apierror.CodeInvalid,
				"directory command is malformed or has format version %d, expected %d", command.FormatVersion, FormatVersion))
		}
		return t
	}
	if result := s.findResult(command.OperationId); result != nil {
		t.Result = result
		return t
	}
	if t.Result.IsSuperseded = s.isSuperseded(command); t.Result.IsSuperseded {
		return t
	}
	if t.Result.NeedsLapses = s.needsLapses(command); t.Result.NeedsLapses {
		return t
	}
	t.TimeMillis, t.Actor, t.MinorVersion = max(command.TimeMs, 1), command.Actor, command.MinorVersion
	t.DefaultRetention, s.isUpgraded = command.DefaultRetention, s.isUpgraded || command.MinorVersion >= MinorVersion
	s.RequiresVersion3 = s.RequiresVersion3 || command.MinorVersion >= AccessMinorVersion
	t.mayLackRecords = s.isRecovered || command.ReplacesOverlay
	t.beginRollback()
	t.applyRestoreCommand(command.Restore)
	for _, revocation := range command.KnownRevocations {
		t.ReconcileHandset(revocation)
	}
	failedChecks := t.applySourceChecks(command.SourceChecks)
	for index, change := range command.Changes {
		t.AdvanceVersion()
		if err := t.applyChange(change); err != nil {
			t.recordFailure(index, err)
		}
	}
	t.Result.FailedChecks = slices.DeleteFunc(
		failedChecks,
		func(check *wire.SourceCheck) bool { return s.findSelection(check) == nil },
	)
	t.recordRepair(command.Repair)
	t.recordWrite(command)
	t.reportUndeliveredRevocations(command)
	t.updateAuditTail()
	for _, receipt := range command.Receipts {
		s.Outbox.applyReceipt(receipt)
	}
	if command.OperationId != 0 {
		t.Result.OperationId, t.Result.TimeMs = command.OperationId, t.TimeMillis
		s.results = appendBounded(s.results, t.Result, maxRememberedResults)
		for len(s.results) > minRememberedResults && t.TimeMillis-s.results[0].TimeMs > resultLifetime.Milliseconds() {
			s.results = s.results[1:]
		}
	}
	return t
}

// AdvanceVersion starts the next change of the command.
func (t *Transaction) AdvanceVersion() { t.Version = max(t.Version+1, uint64(t.TimeMillis)*1000) }

func (s *State) findResult(operationID uint64) *wire.DirectoryResult {
	index := slices.IndexFunc(s.results, func(result *wire.DirectoryResult) bool {
		return result.OperationId == operationID
	})
	if index < 0 {
		return nil
	}
	return s.results[index]
}

func (t *Transaction) applyChange(change *wire.DirectoryChange) *apierror.Error {
	if err := t.checkRestoreWait(change); err != nil {
		return err
	}
	switch change := change.Change.(type) {
	case *wire.DirectoryChange_Group:
		if t.Actor == RestoreActor {
			return t.ApplyCorrection(change.Group)
		}
		return t.changeGroup(change.Group)
	case *wire.DirectoryChange_Handset:
		return t.changeHandset(change.Handset)
	case *wire.DirectoryChange_Redemption:
		return t.redeemCode(change.Redemption)
	case *wire.DirectoryChange_Renewal:
		return t.renewCertificate(change.Renewal)
	case *wire.DirectoryChange_Lapse:
		return t.applyLapse(change.Lapse)
	case *wire.DirectoryChange_Call:
		return t.changeCall(change.Call)
	case *wire.DirectoryChange_Assignment:
		t.storeAssignment(change.Assignment)
		return nil
	case *wire.DirectoryChange_Revocation:
		t.StoreRevocation(change.Revocation)
		return nil
	default:
		return apierror.New(apierror.CodeInvalid, "directory change has an unknown type")
	}
}

func (t *Transaction) recordFailure(index int, err *apierror.Error) {
	t.Result.Failures = append(t.Result.Failures,
		&wire.ChangeFailure{
			Index: uint32(index), Code: string(err.Code), Message: err.Message, Reason: string(err.Reason),
		})
}

// appendBounded appends element and discards the oldest one if there are more than limit.
func appendBounded[T any](elements []T, element T, limit int) []T {
	elements = append(elements, element)
	return elements[max(len(elements)-limit, 0):]
}

// SetGeneration sets the range's generation for the following commands.
func (s *State) SetGeneration(generation uint64) {
	s.isRecovered, s.generation = generation > 0, generation
}

// AccessMinorVersion is that of the commands that take hasValidCertificate into account.
const AccessMinorVersion = 3
