package directory

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// Where records may have been lost, a new crew's name can have a certificate with a higher role. An entry for each would
// make the revocation list too long, so the new crews of one command share an entry, which has the prefixes of their IDs.

// idPrefixSize makes a collision of one handset with any of 100,000 crews less likely than 1e-9.
const idPrefixSize = 6

type idPrefix [idPrefixSize]byte

func getIDPrefix(id wire.ID) idPrefix { return idPrefix(id[:idPrefixSize]) }

func computeIDPrefix(handset string) idPrefix { return getIDPrefix(wire.HandsetID(handset)) }

// sendNewCrew publishes the role crew for a record whose AccessVersion is zero. Any entry that the record sends
// afterwards has a higher version than the shared one.
func (t *transaction) sendNewCrew(record *wire.HandsetRecord) {
	id := wire.HandsetID(record.Name)
	if t.newCrews == nil {
		name := fmt.Sprintf("%screws %d %x", settingEntryPrefix, id.Range(t.rangeCount), t.version)
		t.newCrews = &wire.Revocation{Handset: name, Version: t.version}
		t.outbox.add(revocationRange, outboxEntry{revocation: t.newCrews})
		t.result.Revocations = append(t.result.Revocations, t.newCrews)
	}
	t.newCrews.CrewIdPrefixes = append(t.newCrews.CrewIdPrefixes, id[:idPrefixSize]...)
	record.AccessVersion = t.version
}

func listNewCrews(entry *wire.Revocation) (prefixes []idPrefix) {
	for prefix := range slices.Chunk(entry.CrewIdPrefixes, idPrefixSize) {
		if len(prefix) == idPrefixSize {
			prefixes = append(prefixes, idPrefix(prefix))
		}
	}
	return prefixes
}

// listAffectedHandsets returns the handsets to which entries of the revocation list apply.
func listAffectedHandsets(entries ...*wire.Revocation) (prefixes []idPrefix) {
	for _, entry := range entries {
		prefixes = append(append(prefixes, computeIDPrefix(entry.Handset)), listNewCrews(entry)...)
	}
	return prefixes
}

// crewVersions has, for each new crew, the version of the latest shared entry with it.
type crewVersions map[idPrefix]uint64

func (v crewVersions) addEntry(entry *wire.Revocation) {
	for _, prefix := range listNewCrews(entry) {
		v[prefix] = max(v[prefix], entry.Version)
	}
}

// applyToEntry returns a handset's own entry, which may be nil, with the role and the version of a later shared entry.
func (v crewVersions) applyToEntry(id wire.ID, entry *wire.Revocation) *wire.Revocation {
	version := v[getIDPrefix(id)]
	if version <= entry.GetVersion() {
		return entry
	}
	demoted := cmp.Or(proto.CloneOf(entry), &wire.Revocation{})
	demoted.Role, demoted.Version = identity.RoleCrew.String(), version
	return demoted
}

// findRoleEntry is findRevocation that includes the shared entries.
func (s *Service) findRoleEntry(peer identity.Identity) *wire.Revocation {
	return s.revocations.crewVersions.applyToEntry(peer.ID, s.findRevocation(peer))
}
