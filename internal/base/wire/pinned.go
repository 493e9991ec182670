package wire

import (
	"encoding/binary"
	"strings"
)

// A pinned range is no arc of the ring. Its replicas are all in one site, and it stores only that site's fallback
// group. Both IDs follow from the site's name, so no other site is needed to find either.

const (
	// fallbackPrefix starts with a character that no name in the directory starts with.
	fallbackPrefix = "_fallback-"
	// pinnedMarker ends the ID of a fallback group. A hash has these 12 bytes with negligible probability.
	pinnedMarker = "\x00pinned\x00site"
	// firstPinnedRange is above every range of the ring.
	firstPinnedRange RangeID = 1 << 31
)

// FormatFallbackGroup returns the name of the fallback group of site.
func FormatFallbackGroup(site string) string { return fallbackPrefix + site }

// ParseFallbackGroup returns the site of a fallback group's name.
func ParseFallbackGroup(name string) (site string, isFallback bool) {
	return strings.CutPrefix(name, fallbackPrefix)
}

// GetPinnedRange returns the range that is pinned to site.
func GetPinnedRange(site string) RangeID { return getFallbackGroupID(site).getPinnedRange() }

// IsPinned reports whether r is the range of a site, and not of the ring.
func (r RangeID) IsPinned() bool { return r >= firstPinnedRange }

// IsFallbackGroup reports whether id is that of a site's fallback group.
func (id ID) IsFallbackGroup() bool { return string(id[IDSize-len(pinnedMarker):]) == pinnedMarker }

func (id ID) getPinnedRange() RangeID {
	return RangeID(binary.BigEndian.Uint32(id[:])) | firstPinnedRange
}

func getFallbackGroupID(site string) ID {
	id := HashID("site", site)
	copy(id[IDSize-len(pinnedMarker):], pinnedMarker)
	return id
}
