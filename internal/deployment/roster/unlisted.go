package roster

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
)

// A revocation of more than maxUnconfirmedCount handsets needs a confirmation if they are more than
// maxUnconfirmedPercent of those that the roster covers. The file is then probably a part of the roster.
const (
	maxUnconfirmedCount   = 2
	maxUnconfirmedPercent = 50
)

// UnlistedPolicy says what an import does about the handsets that have access but no row.
type UnlistedPolicy struct {
	// Importer never counts as unlisted.
	Importer string
	// ContractorTag, unless empty, says that the roster lists only the contractors of this mutual aid.
	ContractorTag string
	// Revokes ends their access. It spares operators and, in a roster of employees, handsets with an expiry date,
	// since those usually come from other sources.
	Revokes bool
}

// AddUnlisted adds the handsets of current that rows lack to the plan.
func (p *Plan) AddUnlisted(rows []Row, current Snapshot, policy UnlistedPolicy) error {
	if policy.Revokes && len(rows) == 0 {
		return errors.New("the file has no rows, so --revoke-unlisted would revoke every handset")
	}
	isListed := map[string]bool{policy.Importer: true}
	for _, row := range rows {
		isListed[row.Name] = true
	}
	p.Unlisted, p.Revoked = []string{}, []string{}
	for _, name := range slices.Sorted(maps.Keys(current.handsets)) {
		handset := current.handsets[name]
		hasAccess := handset.State == directory.StatePending || handset.State == directory.StateEnrolled
		hasExpiry := !handset.ExpiresAt.IsZero()
		isContractor := isContractorOf(handset, policy.ContractorTag)
		switch {
		case isListed[name] || !hasAccess || policy.ContractorTag != "" && !isContractor:
		case policy.Revokes && handset.Role != identity.RoleOperator.String() && (isContractor || !hasExpiry):
			p.Revoked = append(p.Revoked, name)
			p.Handsets = append(p.Handsets, directory.HandsetChange{Mode: directory.ModeRevoke, Name: name})
		default:
			p.Unlisted = append(p.Unlisted, name)
		}
	}
	p.Summary.HandsetsUnlisted, p.Summary.HandsetsRevoked = len(p.Unlisted), len(p.Revoked)
	revokedCount := len(p.Revoked)
	coveredCount := revokedCount + len(rows) - p.Summary.HandsetsCreated
	if revokedCount > maxUnconfirmedCount && 100*revokedCount > maxUnconfirmedPercent*coveredCount {
		p.Confirmations = append(p.Confirmations, fmt.Sprintf("%d of %d handsets have no row and are revoked", revokedCount, coveredCount))
		slices.Sort(p.Confirmations)
	}
	return nil
}
