package auditlog

import (
	"crypto/sha256"
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
)

// The archivists nearly always have the same page. So one of them sends it, and the others only its digest.

// minDigestedEntryCount is the length of a page whose digest saves more than a second call would cost.
const minDigestedEntryCount = 100

func computeDigest(page audit.Page) []byte {
	digest := sha256.New()
	for _, entry := range page.Entries {
		digest.Write([]byte(entry.ID))
	}
	return digest.Sum(nil)
}

// abbreviate replaces the entries of a long page by their digest.
func (a *pageAnswer) abbreviate() {
	if len(a.Entries) >= minDigestedEntryCount {
		a.Digest, a.Entries = computeDigest(a.Page), nil
	}
}

// fetchArchivistPages passes the answers of the archivists to done. One has no entries if another has the same.
func (s *Service) fetchArchivistPages(archivists []wire.ID, filter audit.Filter, done func(map[wire.ID]pageAnswer)) {
	query := pageQuery{Filter: filter}
	if len(archivists) > 0 {
		query.Sender = slices.MinFunc(archivists, func(a, b wire.ID) int {
			return int(s.Overlay.EstimateRoundTrip(a) - s.Overlay.EstimateRoundTrip(b))
		})
	}
	pageMethod.CallAll(s.Methods, archivists, query, func(answers map[wire.ID]pageAnswer) {
		expected := computeDigest(answers[query.Sender].Page)
		var differing []wire.ID
		for _, archivist := range archivists {
			if digest := answers[archivist].Digest; digest != nil && !slices.Equal(digest, expected) {
				differing = append(differing, archivist)
				delete(answers, archivist)
			}
		}
		pageMethod.CallAll(s.Methods, differing, pageQuery{Filter: filter}, func(whole map[wire.ID]pageAnswer) {
			maps.Copy(answers, whole)
			done(answers)
		})
	})
}
