package directory

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

const (
	// formatVersion is the version of the stored commands and snapshots.
	formatVersion = 1
	// minorVersion rises with additions that servers of the same formatVersion can ignore. A command applies by
	// the rules of its own minor version.
	minorVersion = 2
	// A range keeps results in order to detect a repeated command: the last minRememberedResults, and up to
	// maxRememberedResults while their commands may still be retried.
	minRememberedResults = 256
	maxRememberedResults = 8192
	resultLifetime       = 20 * time.Second
)

// state is the directory's replicated state in one range. It depends only on the applied commands.
type state struct {
	rangeCount int
	// isRecovered means that a restore or a forced recovery may have removed changes from the history.
	isRecovered bool
	// generation is the range's in the command that is being applied.
	generation uint64
	// isUpgraded is set by the first command of minorVersion, whose rules apply from then on.
	isUpgraded bool
	// requiresVersion3 is set by the first command or import of accessMinorVersion.
	requiresVersion3 bool
	// version rises with each change, and is at least the command's time in microseconds, so
	// that it also rises across a restore from a backup.
	version  uint64
	groups   map[wire.ID]*Group
	handsets map[wire.ID]*wire.HandsetRecord
	// handsetsByCode indexes handsets by the hash of their enrollment code.
	handsetsByCode map[string]*wire.HandsetRecord
	// revocations is empty except in revocationRange.
	revocations        map[wire.ID]*wire.Revocation
	revocationsVersion uint64
	outbox             outbox
	audit              []*wire.AuditRecord
	results            []*wire.DirectoryResult
	// closedGroups has the closed and deleted incarnations of each name that may have recordings, oldest first.
	closedGroups map[wire.ID][]*Group
	// writes has the clients' commands after discardedWriteVersion, oldest first.
	writes                []*wire.DirectoryWrite
	discardedWriteVersion uint64
	// rollback is nil until a command of accessMinorVersion follows a restore or a forced recovery.
	rollback *wire.Rollback
	// isImport is set only between CorrectSnapshot and the import.
	isImport bool
}

func newState(rangeCount int) *state {
	return &state{
		rangeCount:     rangeCount,
		groups:         map[wire.ID]*Group{},
		closedGroups:   map[wire.ID][]*Group{},
		handsets:       map[wire.ID]*wire.HandsetRecord{},
		handsetsByCode: map[string]*wire.HandsetRecord{},
		revocations:    map[wire.ID]*wire.Revocation{},
		outbox:         outbox{},
	}
}

// transaction is the application of one command: its inputs, its result and what it changed.
type transaction struct {
	*state
	timeMillis       int64
	actor            string
	minorVersion     uint32
	defaultRetention *wire.DefaultRetention
	auditRecords     []*wire.AuditRecord
	result           *wire.DirectoryResult
	changedGroups    []wire.ID
	changedProfiles  map[wire.ID]struct{}
	// mayLackRecords means that a handset can have a valid certificate of which its record does not know.
	mayLackRecords bool
	// isUnchecked has the members whose SourceCheck has failed.
	isUnchecked map[incidentMember]bool
}

// apply executes an encoded DirectoryCommand. Each of its changes succeeds or fails by itself.
func (s *state) apply(encoded []byte) *transaction {
	command := &wire.DirectoryCommand{}
	t := &transaction{state: s, result: &wire.DirectoryResult{}, changedProfiles: map[wire.ID]struct{}{}}
	if err := proto.Unmarshal(encoded, command); err != nil || command.FormatVersion != formatVersion {
		for index := range max(len(command.Changes), 1) {
			t.recordFailure(index, newError(CodeInvalid,
				"directory command is malformed or has format version %d, expected %d", command.FormatVersion, formatVersion))
		}
		return t
	}
	if result := s.findResult(command.OperationId); result != nil {
		t.result = result
		return t
	}
	if t.result.IsSuperseded = s.isSuperseded(command); t.result.IsSuperseded {
		return t
	}
	if t.result.NeedsLapses = s.needsLapses(command); t.result.NeedsLapses {
		return t
	}
	t.timeMillis, t.actor, t.minorVersion = max(command.TimeMs, 1), command.Actor, command.MinorVersion
	t.defaultRetention, s.isUpgraded = command.DefaultRetention, s.isUpgraded || command.MinorVersion >= minorVersion
	s.requiresVersion3 = s.requiresVersion3 || command.MinorVersion >= accessMinorVersion
	t.mayLackRecords = s.isRecovered || command.ReplacesOverlay
	t.beginRollback()
	for _, revocation := range command.KnownRevocations {
		t.reconcileHandset(revocation)
	}
	failedChecks := t.applySourceChecks(command.SourceChecks)
	for index, change := range command.Changes {
		t.advanceVersion()
		if err := t.applyChange(change); err != nil {
			t.recordFailure(index, err)
		}
	}
	t.result.FailedChecks = slices.DeleteFunc(failedChecks, func(check *wire.SourceCheck) bool { return s.findSelection(check) == nil })
	t.recordRepair(command.Repair)
	t.recordWrite(command)
	t.reportUndeliveredRevocations(command)
	t.updateAuditTail()
	for _, receipt := range command.Receipts {
		s.outbox.applyReceipt(receipt)
	}
	if command.OperationId != 0 {
		t.result.OperationId, t.result.TimeMs = command.OperationId, t.timeMillis
		s.results = appendBounded(s.results, t.result, maxRememberedResults)
		for len(s.results) > minRememberedResults && t.timeMillis-s.results[0].TimeMs > resultLifetime.Milliseconds() {
			s.results = s.results[1:]
		}
	}
	return t
}

func (t *transaction) advanceVersion() { t.version = max(t.version+1, uint64(t.timeMillis)*1000) }

func (s *state) findResult(operationID uint64) *wire.DirectoryResult {
	index := slices.IndexFunc(s.results, func(result *wire.DirectoryResult) bool {
		return result.OperationId == operationID
	})
	if index < 0 {
		return nil
	}
	return s.results[index]
}

func (t *transaction) applyChange(change *wire.DirectoryChange) *Error {
	switch change := change.Change.(type) {
	case *wire.DirectoryChange_Group:
		if t.actor == restoreActor {
			return t.applyCorrection(change.Group)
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
	case *wire.DirectoryChange_Assignment:
		t.storeAssignment(change.Assignment)
		return nil
	case *wire.DirectoryChange_Revocation:
		t.storeRevocation(change.Revocation)
		return nil
	default:
		return newError(CodeInvalid, "directory change has an unknown type")
	}
}

func (t *transaction) recordFailure(index int, err *Error) {
	t.result.Failures = append(t.result.Failures,
		&wire.ChangeFailure{
			Index: uint32(index), Code: string(err.Code), Message: err.Message, Reason: string(err.Reason),
		})
}

// appendBounded appends element and discards the oldest one if there are more than limit.
func appendBounded[T any](elements []T, element T, limit int) []T {
	elements = append(elements, element)
	return elements[max(len(elements)-limit, 0):]
}

// marshal encodes a message. That fails only for invalid UTF-8, which validation excludes.
func marshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}
