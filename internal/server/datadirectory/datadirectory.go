// Package datadirectory defines the content of a server's data directory: the replicas' store, and
// a copy of the membership table from which the server restarts. Package server adds the files
// sessions, revocations, link_limit and audit_gap.
package datadirectory

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/overlay"
)

const (
	// MembersFileName is the file of the membership table.
	MembersFileName      = "members.json"
	membersFormatVersion = 1
)

// Member is the stored part of an overlay.Member.
type Member struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Address is a host:port, or empty if unknown.
	Address  string        `json:"address"`
	State    overlay.State `json:"state,omitempty"`
	Version  uint64        `json:"version,omitempty"`
	BootID   uint64        `json:"boot_id,omitempty"`
	URL      string        `json:"url,omitempty"`
	IsFailed bool          `json:"is_failed,omitempty"`
	// Earlier releases ignore these.
	LossNumber           uint64 `json:"loss_number,omitempty"`
	RepairedLossNumber   uint64 `json:"repaired_loss_number,omitempty"`
	AwaitsCopies         bool   `json:"awaits_copies,omitempty"`
	CertificateIssuedAtS int64  `json:"certificate_issued_at_s,omitempty"`
	DrainRequestVersion  uint64 `json:"drain_request_version,omitempty"`
	IsDrainRequested     bool   `json:"is_drain_requested,omitempty"`
	Capacity             uint32 `json:"capacity,omitempty"`
	DoubleLossAtS        uint64 `json:"double_loss_at_s,omitempty"`
}

type membersFile struct {
	FormatVersion int      `json:"format_version"`
	Members       []Member `json:"members"`
}

// GetStorePath returns the directory of the replicas' store.
func GetStorePath(directory string) string { return filepath.Join(directory, "store") }

// SaveMembers replaces the stored membership table atomically.
func SaveMembers(directory string, members []Member) error {
	return identity.WriteSecretFile(filepath.Join(directory, MembersFileName), EncodeMembers(members))
}

// EncodeMembers returns the content of the file MembersFileName.
func EncodeMembers(members []Member) []byte {
	content, _ := json.Marshal(membersFile{FormatVersion: membersFormatVersion, Members: members}) // No field can fail.
	return content
}

// LoadMembers returns the stored membership table, which is empty in a new directory.
func LoadMembers(directory string) ([]Member, error) {
	path := filepath.Join(directory, MembersFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file membersFile
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if file.FormatVersion != membersFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, file.FormatVersion, membersFormatVersion)
	}
	return file.Members, nil
}
