package restore

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/replica"
)

// A release of protocol version 2 discards the state of AccessMinorVersion. Its servers refuse an export of
// replica.ExtendedExportVersion. Its restore command keeps that version, but lowers the directory's minor version if
// it encodes the state again.

var errRewrittenExport = errors.New("the restore command of an earlier release has discarded a part of the snapshot; " +
	"use the ringtalk command of the servers' release")

// SetExportVersion gives an exported range replica.ExtendedExportVersion if it has state of AccessMinorVersion,
// and replica.Version4ExportVersion if it has state of InputsMinorVersion, or floors after their first format version.
func SetExportVersion(exported []byte) ([]byte, error) {
	snapshot := &wire.RangeSnapshot{}
	if err := proto.Unmarshal(exported, snapshot); err != nil {
		return nil, fmt.Errorf("decode range snapshot: %w", err)
	}
	var minorVersion, floorVersion uint64
	for _, module := range snapshot.Modules {
		switch module.Module {
		case uint32(wire.ModuleDirectory):
			minorVersion = readVarintField(module.State, &wire.DirectorySnapshot{}, "minor_version")
		case uint32(wire.ModuleFloor):
			floorVersion = readVarintField(module.State, &wire.FloorSnapshot{}, "format_version")
		}
	}
	switch {
	case minorVersion >= state.InputsMinorVersion || floorVersion > 1:
		snapshot.FormatVersion = replica.Version4ExportVersion
	case minorVersion >= state.AccessMinorVersion:
		snapshot.FormatVersion = replica.ExtendedExportVersion
	default:
		return exported, nil
	}
	return wire.MustMarshal(snapshot), nil
}

// readVarintField returns one field of encoded, which has the type of message, without decoding the others.
func readVarintField(encoded []byte, message proto.Message, name protoreflect.Name) uint64 {
	field := message.ProtoReflect().Descriptor().Fields().ByName(name)
	for len(encoded) > 0 {
		number, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			break
		}
		if number == field.Number() {
			version, _ := protowire.ConsumeVarint(encoded[protowire.SizeTag(number):])
			return version
		}
		encoded = encoded[length:]
	}
	return 0
}
