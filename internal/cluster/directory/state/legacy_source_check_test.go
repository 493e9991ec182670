package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

func TestSourceCheckDoesNotOverwriteALaterSelection(t *testing.T) {
	f := newStateFixture()
	f.upgrade()
	f.changeGroup(t, directory.GroupChange{
		Name: "storm", IsIncident: true, IsDerived: true, Members: directory.NewMembers("ann"),
		Selections: map[string]*wire.MemberSelection{"ann": NewGroupSelection("north", 2)},
	})
	check := &wire.SourceCheck{Incident: "storm", Handset: "ann"}
	check.Base = proto.CloneOf(f.findSelection(check))
	check.Lapse = &wire.SelectionLapse{Incident: "storm", Handset: "ann", SelectionVersion: check.Base.Version}
	for _, groupVersion := range []uint64{1, 2} {
		check.Base.Groups[0].Version = groupVersion
		result := f.Apply(wire.MustMarshal(&wire.DirectoryCommand{
			FormatVersion: FormatVersion, MinorVersion: AccessMinorVersion, SourceChecks: []*wire.SourceCheck{check},
		})).Result
		assert.Equal(t, groupVersion == 1, len(result.FailedChecks) == 1)
		assert.Equal(t, groupVersion == 1, f.findSelection(check) != nil)
	}
}
