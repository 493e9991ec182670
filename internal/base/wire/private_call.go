package wire

import (
	"slices"
	"strings"
	"time"
)

// A private call is a group whose name follows from its two members. Its members therefore never change, two
// simultaneous callers share one floor, and a repeated call finds its recordings.

// Kinds of private calls, a part of the directory's block.
const (
	KindCallRequest       = firstDirectoryKind + 24 + iota // CallRequest
	KindCallReply                                          // CallReply
	KindCallNotice                                         // CallNotice
	KindCallNoticeReceipt                                  // CallNotice
	KindCallListRequest                                    // CallListRequest
	KindCallListReply                                      // CallListReply
)

// MaxRecentCalls bounds the calls in a handset's record, in its profile, and in a CallListReply.
const MaxRecentCalls = 32

// CallPressWindow is how long after a CallRequest the floor of its call accepts new presses.
const CallPressWindow = time.Minute

const (
	// callPrefix starts with a character that no name in the directory starts with.
	callPrefix    = "_call-"
	callSeparator = "~"
	// maxCallPartLength keeps the name of a call within the 128 bytes of any name.
	maxCallPartLength = 60
	// callMarker ends the ID of a call.
	callMarker = "\x00cal"
)

// FormatCallGroup returns the name of the call between two handsets, in either order.
func FormatCallGroup(handset, peer string) string {
	parts := []string{formatCallPart(handset), formatCallPart(peer)}
	slices.Sort(parts)
	return callPrefix + strings.Join(parts, callSeparator)
}

// formatCallPart replaces a long or ambiguous name with its ID.
func formatCallPart(handset string) string {
	if len(handset) > maxCallPartLength || strings.Contains(handset, callSeparator) || strings.HasPrefix(handset, "_") {
		return "_" + HandsetID(handset).String()
	}
	return handset
}

// IsCallGroup reports whether name is that of a private call.
func IsCallGroup(name string) bool { return strings.HasPrefix(name, callPrefix) }

// IsCallMember reports whether group is a private call of handset.
func IsCallMember(group, handset string) bool { return FindCallMember(group, handset) >= 0 }

// FindCallMember returns the index of handset among the names in group, or -1 if group is no private call of handset.
func FindCallMember(group, handset string) int {
	parts, isCall := strings.CutPrefix(group, callPrefix)
	if !isCall {
		return -1
	}
	return slices.Index(strings.SplitN(parts, callSeparator, 2), formatCallPart(handset))
}

// HolderVersions is CallRecord.holder_versions. It is zero for other groups, and before ProtocolVersion5.
type HolderVersions [2]uint64

// DecodeHolderVersions accepts nil.
func DecodeHolderVersions(encoded []uint64) (versions HolderVersions) {
	copy(versions[:], encoded)
	return versions
}

// GetMemberVersion returns the element of handset in the call named group, or zero.
func (v HolderVersions) GetMemberVersion(group, handset string) uint64 {
	if index := FindCallMember(group, handset); index >= 0 {
		return v[index]
	}
	return 0
}

// IsCall reports whether id is that of a private call. It is also true for one in 2^32 other IDs.
func (id ID) IsCall() bool { return string(id[IDSize-len(callMarker):]) == callMarker }

func getCallID(name string) ID {
	id := HashID("call", name)
	copy(id[IDSize-len(callMarker):], callMarker)
	return id
}
