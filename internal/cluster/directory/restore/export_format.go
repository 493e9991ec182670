package restore

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/replica"
)

// A release of protocol version 2 discards the state of AccessMinorVersion. Its servers refuse an export of
// replica.ExtendedExportVersion. Its restore command keeps that version, but lowers the directory's minor version if
// it encodes the state again.

var errRewrittenExport = errors.New("the restore command of an earlier release has discarded a part of the snapshot; " +
	"use the ringtalk command of the servers' release")

// RequiresVersion4 reports whether an overlay with a server of wire.ProtocolVersion3 refuses to import exported.
func RequiresVersion4(exported []byte) (bool, error) {
	snapshot := &wire.RangeSnapshot{}
	err := proto.Unmarshal(exported, snapshot)
	return snapshot.FormatVersion == replica.Version4ExportVersion, err
}

// SetExportVersion gives an exported range replica.ExtendedExportVersion if it has state of AccessMinorVersion,
// and replica.Version4ExportVersion if it has state of InputsMinorVersion.
func SetExportVersion(exported []byte) ([]byte, error) {
	snapshot := &wire.RangeSnapshot{}
	if err := proto.Unmarshal(exported, snapshot); err != nil {
		return nil, fmt.Errorf("decode range snapshot: %w", err)
	}
	for _, module := range snapshot.Modules {
		if module.Module == uint32(wire.ModuleDirectory) && readMinorVersion(module.State) >= state.AccessMinorVersion {
			snapshot.FormatVersion = replica.ExtendedExportVersion
			if readMinorVersion(module.State) >= state.InputsMinorVersion {
				snapshot.FormatVersion = replica.Version4ExportVersion
			}
			return wire.MustMarshal(snapshot), nil
		}
	}
	return exported, nil
}

// readMinorVersion returns the minor version of an encoded wire.DirectorySnapshot without decoding its records.
func readMinorVersion(encoded []byte) uint64 {
	field := (&wire.DirectorySnapshot{}).ProtoReflect().Descriptor().Fields().ByName("minor_version")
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
