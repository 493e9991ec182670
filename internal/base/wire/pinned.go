package wire

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// A pinned range is no arc of the ring. It stores only one fallback group: that of a site, or that of a server which
// is alone in its site. Both IDs follow from the group's name, so no other site is needed to find either.

const (
	// The prefixes start with a character that no name in the directory starts with.
	siteFallbackPrefix   = "_fallback-"
	serverFallbackPrefix = "_fallback@"
	// pinnedMarker ends the ID of a fallback group. A hash has these 12 bytes with negligible probability.
	pinnedMarker = "\x00pinned\x00site"
	// firstPinnedRange is above every range of the ring. The ranges of servers follow those of sites.
	firstPinnedRange RangeID = 1 << 31
	firstServerRange RangeID = 3 << 30
)

// FormatFallbackGroup returns the name of the fallback group of site.
func FormatFallbackGroup(site string) string { return siteFallbackPrefix + site }

// FormatServerFallbackGroup returns the name of the fallback group in which only the named server grants the floor.
func FormatServerFallbackGroup(server string) string { return serverFallbackPrefix + server }

// FormatReplacementFallbackGroup is FormatServerFallbackGroup for a server whose certificates before the Unix time
// validFromSeconds are revoked. An earlier holder of the name may still grant in its own group.
func FormatReplacementFallbackGroup(server string, validFromSeconds int64) string {
	return fmt.Sprintf("%s@%d", FormatServerFallbackGroup(server), validFromSeconds)
}

// ParseFallbackGroup returns the site or the server in a fallback group's name.
func ParseFallbackGroup(name string) (owner string, isFallback bool) {
	if owner, isFallback = strings.CutPrefix(name, siteFallbackPrefix); isFallback {
		return owner, true
	}
	return strings.CutPrefix(name, serverFallbackPrefix)
}

// GetPinnedRange returns the range of the fallback group with the given name.
func GetPinnedRange(group string) RangeID { return getFallbackGroupID(group).getPinnedRange() }

// GetSiteRange returns the range that is pinned to site.
func GetSiteRange(site string) RangeID { return GetPinnedRange(FormatFallbackGroup(site)) }

// IsPinned reports whether r is the range of a site or of a server, and not of the ring.
func (r RangeID) IsPinned() bool { return r >= firstPinnedRange }

// IsPinnedToServer reports whether r is the range of a server.
func (r RangeID) IsPinnedToServer() bool { return r >= firstServerRange }

// IsFallbackGroup reports whether id is that of a fallback group.
func (id ID) IsFallbackGroup() bool { return string(id[IDSize-len(pinnedMarker):]) == pinnedMarker }

func (id ID) getPinnedRange() RangeID {
	return RangeID(binary.BigEndian.Uint32(id[:])) | firstPinnedRange
}

func getFallbackGroupID(name string) ID {
	id, first := HashID("group", name), firstPinnedRange
	if strings.HasPrefix(name, serverFallbackPrefix) {
		first = firstServerRange
	}
	binary.BigEndian.PutUint32(id[:], uint32(first)|binary.BigEndian.Uint32(id[:])>>2)
	copy(id[IDSize-len(pinnedMarker):], pinnedMarker)
	return id
}
