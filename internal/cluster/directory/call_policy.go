package directory

import (
	"slices"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// CallPolicy says which two handsets may have a private call. It is symmetric, so a callee may always answer.
type CallPolicy string

// The policies. Each permits the calls of the previous one.
const (
	CallsOff CallPolicy = "off"
	// CallsWithDispatchers is the default. One of the two is a dispatcher or an operator.
	CallsWithDispatchers CallPolicy = "dispatchers"
	// CallsInSharedGroup needs a common group or incident that is no broadcast group.
	CallsInSharedGroup CallPolicy = "shared_group"
	CallsWithAnyone    CallPolicy = "anyone"
)

// Validate refuses an unknown policy.
func (p CallPolicy) Validate() error {
	if !slices.Contains([]CallPolicy{CallsOff, CallsWithDispatchers, CallsInSharedGroup, CallsWithAnyone}, p) {
		return apierror.New(apierror.CodeInvalid, "policy is %.40q, expected off, dispatchers, shared_group or anyone", p)
	}
	return nil
}

// Permits takes the records of both handsets, either of which may be nil.
func (p CallPolicy) Permits(callerRole identity.Role, caller, callee *wire.HandsetRecord) bool {
	hasDispatcher := callerRole >= identity.RoleDispatcher || isDispatcherRecord(callee)
	switch p {
	case CallsWithAnyone:
		return true
	case CallsInSharedGroup:
		return hasDispatcher || haveSharedGroup(caller, callee)
	case CallsWithDispatchers:
		return hasDispatcher
	default:
		return false
	}
}

func isDispatcherRecord(record *wire.HandsetRecord) bool {
	if record.GetRole() == "" {
		return record.GetName() == FirstOperatorName
	}
	return record.Role != identity.RoleCrew.String()
}

func haveSharedGroup(caller, callee *wire.HandsetRecord) bool {
	return slices.ContainsFunc(ListMemberships(caller), func(own *wire.Assignment) bool {
		other := FindAssignment(callee, own.Group)
		return !own.IsBroadcast && other != nil && other.RemovedAtMs == 0
	})
}

// IsCallable reports whether record, which may be nil, is that of a handset with access at the Unix time nowMillis.
func IsCallable(record *wire.HandsetRecord, nowMillis int64) bool {
	return record != nil && !record.IsRevoked && CheckExpiry(record.Name, record.ExpiresAtMs, nowMillis) == nil
}
