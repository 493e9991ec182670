// Package identity defines who a node is: the overlay's certificate authority, the compact
// certificates that it signs, and the credentials with which a node authenticates.
//
// Every function takes its time and entropy as parameters, so results are reproducible.
package identity

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"ringtalk/internal/base/wire"
)

// MaxNameLength is the longest node name, in bytes.
const MaxNameLength = 128

// Kind distinguishes servers from handsets. The values are stored.
type Kind uint8

// The kinds of node.
const (
	KindServer  Kind = 1
	KindHandset Kind = 2
)

// String returns "server" or "handset".
func (k Kind) String() string {
	switch k {
	case KindServer:
		return "server"
	case KindHandset:
		return "handset"
	}
	return fmt.Sprintf("kind(%d)", uint8(k))
}

// Role is the administrative privilege of a node. The values are stored, and rise with privilege.
type Role uint8

// The roles.
const (
	RoleCrew       Role = 0
	RoleDispatcher Role = 1
	RoleOperator   Role = 2
)

var roleNames = [...]string{RoleCrew: "crew", RoleDispatcher: "dispatcher", RoleOperator: "operator"}

// String returns the name that ParseRole accepts.
func (r Role) String() string {
	if int(r) >= len(roleNames) {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return roleNames[r]
}

// ParseRole converts "crew", "dispatcher" or "operator".
func ParseRole(name string) (Role, error) {
	for role, roleName := range roleNames {
		if name == roleName {
			return Role(role), nil
		}
	}
	return 0, fmt.Errorf("unknown role %q: expected crew, dispatcher or operator", name)
}

// Identity is what a certificate states about a node.
type Identity struct {
	// ID is the Node-ID, derived from Kind and Name.
	ID        wire.ID
	OverlayID wire.ID
	Name      string
	Kind      Kind
	Role      Role
	// Serial distinguishes the certificates of one node.
	Serial uint64
	// IssuedAt and ExpiresAt are in UTC, with millisecond resolution.
	IssuedAt  time.Time
	ExpiresAt time.Time
	// IsDelegated means that the key is a gateway's, which the handset has authorized until ExpiresAt.
	IsDelegated bool

	issuerPrefix [issuerPrefixSize]byte
}

// IsServer reports whether the node is a server.
func (i Identity) IsServer() bool { return i.Kind == KindServer }

// CheckExpiry returns an error that wraps ErrExpired and names the certificate and its expiry
// date, if now is after ExpiresAt.
func (i Identity) CheckExpiry(now time.Time) error {
	if now.After(i.ExpiresAt) {
		return fmt.Errorf("%w: %s %q, serial %016x, was valid until %s",
			ErrExpired, i.Kind, i.Name, i.Serial, i.ExpiresAt.Format(time.RFC3339))
	}
	return nil
}

// ValidateName checks that a certificate can carry name.
func ValidateName(name string) error {
	isPrintable := utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
	if name == "" || len(name) > MaxNameLength || !isPrintable {
		return fmt.Errorf("name %q is not 1 to %d bytes of UTF-8 without control characters", name, MaxNameLength)
	}
	return nil
}

func (i Identity) validate() error {
	switch {
	case i.Kind != KindServer && i.Kind != KindHandset:
		return fmt.Errorf("unknown node kind %d", i.Kind)
	case int(i.Role) >= len(roleNames):
		return fmt.Errorf("unknown role %d", i.Role)
	}
	return ValidateName(i.Name)
}

func deriveNodeID(kind Kind, name string) wire.ID {
	if kind == KindServer {
		return wire.ServerID(name)
	}
	return wire.HandsetID(name)
}
