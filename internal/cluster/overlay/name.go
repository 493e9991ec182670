package overlay

import "ringtalk/internal/base/wire"

// GetServerName returns the name of a member, the Node-ID of any other server, or "" for zero.
func (o *Overlay) GetServerName(id wire.ID) string {
	if member, isKnown := o.GetMember(id); isKnown || id.IsZero() {
		return member.Name
	}
	return id.String()
}

// ListServerNames returns the names of the servers that satisfy isSelected, or of all if it is nil.
func (o *Overlay) ListServerNames(ids []wire.ID, isSelected func(wire.ID) bool) []string {
	names := []string{}
	for _, id := range ids {
		if isSelected == nil || isSelected(id) {
			names = append(names, o.GetServerName(id))
		}
	}
	return names
}
