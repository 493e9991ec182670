package wire

import "encoding/binary"

const (
	groupPrefixSize = 4
	linkProbeSize   = groupPrefixSize + 4
)

// LinkProbe is a tiny message that follows overdue frames, and so shows that they were dropped and not
// delayed. A server sends it in answer to a NACK for frames that it has, and returns a talker's unchanged.
// The big-endian layout is:
//
//	group_prefix[4] sequence[4]
type LinkProbe [linkProbeSize]byte

// NewLinkProbe returns the probe that follows the frame sequence of group.
func NewLinkProbe(group ID, sequence uint32) (probe LinkProbe) {
	copy(probe[:groupPrefixSize], group[:])
	binary.BigEndian.PutUint32(probe[groupPrefixSize:], sequence)
	return probe
}

// ParseLinkProbe decodes a LinkProbe.
func ParseLinkProbe(message []byte) (LinkProbe, error) {
	if len(message) != linkProbeSize {
		return LinkProbe{}, ErrMalformedMedia
	}
	return LinkProbe(message), nil
}

// MatchesGroup reports whether the probe may belong to group. A wrong match costs one needless repair.
func (p LinkProbe) MatchesGroup(group ID) bool { return p == NewLinkProbe(group, p.Sequence()) }

// Sequence returns the overdue frame.
func (p LinkProbe) Sequence() uint32 { return binary.BigEndian.Uint32(p[groupPrefixSize:]) }
