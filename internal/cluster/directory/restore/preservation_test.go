package restore_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/directory/state"
)

// replacedFields matches the fields that are no state of a backup.
var replacedFields = regexp.MustCompile(strings.Join([]string{
	`^\.rollback\.`,                         // It describes the import itself.
	`^\.handsets\.min_renewed_issued_at_s$`, // It counts only the renewals of the target.
	`\.member_count$`,                       // It follows from the members.
	`\.undelivered_members$`,                // Only the answer to a query has it.
	`\.members\.(is_inherited|is_named|keeps_receive_only|restriction)$`, // Only changes and audit records have them.
	// A restriction has only a name and the two permissions of a member.
	`\.restrictions\.(is_inherited|is_named|keeps_receive_only|restriction|is_restricted|is_self_added|is_selected_by_name|selection|version_age)$`,
}, "|"))

// fillMessage gives every field a value other than its default, so that a new field is tested without a change here.
func fillMessage(message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case depth == 0 && field.Message() != nil:
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(fillValue(field.MapKey(), protoreflect.Value{}, 0).MapKey(), fillValue(field.MapValue(), entries.NewValue(), depth))
		case field.IsList():
			list := message.Mutable(field).List()
			list.Append(fillValue(field, list.NewElement(), depth))
		default:
			message.Set(field, fillValue(field, message.NewField(field), depth))
		}
	}
}

func fillValue(field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		fillMessage(empty.Message(), depth-1)
		return empty
	case protoreflect.StringKind:
		return protoreflect.ValueOf("name")
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(wire.HandsetID("name").Bytes())
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(true)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(1)
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		return protoreflect.ValueOf(int32(2))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(2))
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		return protoreflect.ValueOf(int64(2))
	default:
		return protoreflect.ValueOf(uint64(2))
	}
}

// listChangedFields returns the path of each field of saved that restored lacks, or has with another value.
func listChangedFields(path string, saved, restored protoreflect.Message) (changed []string) {
	saved.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		fieldPath, other := path+"."+string(field.Name()), restored.Get(field)
		switch {
		case value.Equal(other):
		case field.IsList() && field.Message() != nil && other.List().Len() > 0:
			changed = append(changed, listChangedFields(fieldPath, value.List().Get(0).Message(), other.List().Get(0).Message())...)
		case !field.IsList() && !field.IsMap() && field.Message() != nil && restored.Has(field):
			changed = append(changed, listChangedFields(fieldPath, value.Message(), other.Message())...)
		default:
			changed = append(changed, fieldPath)
		}
		return true
	})
	slices.Sort(changed)
	return changed
}

func TestRestorePreservesEveryFieldOfTheDirectory(t *testing.T) {
	saved := &wire.DirectorySnapshot{}
	fillMessage(saved.ProtoReflect(), 5)
	saved.FormatVersion, saved.MinorVersion, saved.IsImport, saved.Restore = state.FormatVersion, state.InputsMinorVersion, false, nil
	saved.ClosedIncidents[0].Name, saved.DeletedGroups = "closed", nil
	standing := &wire.GroupRecord{}
	fillMessage(standing.ProtoReflect(), 0)
	standing.Name, standing.IsIncident, standing.ExcludedMembers = "deleted", false, nil
	saved.DeletedGroups = append(saved.DeletedGroups, standing)
	assignment := &wire.AssignmentChange{}
	fillMessage(assignment.ProtoReflect(), 3)
	saved.Outbox[0].Change = &wire.DirectoryChange_Assignment{Assignment: assignment}
	exported := wire.MustMarshal(&wire.RangeSnapshot{
		RangeCount: 1, Modules: []*wire.RangeModuleState{{Module: uint32(wire.ModuleDirectory), State: wire.MustMarshal(saved)}},
	})
	corrected, _, err := new(restore.AccessHistory).CorrectSnapshot(exported, restore.Import{Time: time.UnixMilli(3)})
	require.NoError(t, err)
	imported, restored := &wire.RangeSnapshot{}, &wire.DirectorySnapshot{}
	require.NoError(t, proto.Unmarshal(corrected, imported))
	successor, _, err := state.New(1).DecodeSuccessor(imported.Modules[0].State, 1, true)
	require.NoError(t, err)
	require.NoError(t, proto.Unmarshal(successor.EncodeSnapshot(), restored))
	changed := listChangedFields("", saved.ProtoReflect(), restored.ProtoReflect())
	assert.Empty(t, slices.DeleteFunc(changed, replacedFields.MatchString))
}
