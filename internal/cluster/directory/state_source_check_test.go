package directory

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

func TestSourceCheckDoesNotOverwriteALaterSelection(t *testing.T) {
	f := newStateFixture()
	f.upgrade()
	f.changeGroup(t, GroupChange{
		Name: "storm", IsIncident: true, IsDerived: true, Members: NewMembers("ann"),
		selections: map[string]*wire.MemberSelection{"ann": newGroupSelection("north", 2)},
	})
	check := &wire.SourceCheck{Incident: "storm", Handset: "ann"}
	check.Base = proto.CloneOf(f.findSelection(check))
	check.Lapse = &wire.SelectionLapse{Incident: "storm", Handset: "ann", SelectionVersion: check.Base.Version}
	for _, groupVersion := range []uint64{1, 2} {
		check.Base.Groups[0].Version = groupVersion
		result := f.apply(marshal(&wire.DirectoryCommand{
			FormatVersion: formatVersion, MinorVersion: accessMinorVersion, SourceChecks: []*wire.SourceCheck{check},
		})).result
		assert.Equal(t, groupVersion == 1, len(result.FailedChecks) == 1)
		assert.Equal(t, groupVersion == 1, f.findSelection(check) != nil)
	}
}
