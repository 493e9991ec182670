package identity

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"

	"ringtalk/internal/base/wire"
)

const (
	shareVersion = 1
	// shareValueSize holds any number below sharePrime.
	shareValueSize = 160
	// slopeSize exceeds shareValueSize, so that the slope is uniform modulo sharePrime.
	slopeSize = shareValueSize + 32
)

// sharePrime is the Mersenne prime 2^1279 - 1, which exceeds every encoded Authority.
var sharePrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 1279), big.NewInt(1))

// ErrOnlyShare means that a file holds a Share where the CA key is required.
var ErrOnlyShare = errors.New("the file holds only a server's share of the CA key, which is in the overlay directory")

// Share is one point of a line whose value at zero is an encoded Authority (Shamir's scheme with a
// threshold of two). One share reveals nothing. Two of the same Epoch and different Holder give the key.
type Share struct {
	Version   uint8
	OverlayID wire.ID
	// Secret is the same in all shares of one Authority, and known only to their holders.
	Secret [sha256.Size]byte
	// Epoch selects the line. A share of an earlier epoch is useless once all servers have moved on.
	Epoch  uint64
	Holder wire.ID
	Value  [shareValueSize]byte
}

func (a *Authority) deriveBytes(label string, size int) []byte {
	derived, _ := hkdf.Key(sha256.New, a.encode(), nil, label, size) // Only an excessive size is an error.
	return derived
}

// DeriveShare returns the share of a holder, which must not be zero.
func (a *Authority) DeriveShare(holder wire.ID, epoch uint64) *Share {
	share := &Share{Version: shareVersion, OverlayID: a.overlayID, Epoch: epoch, Holder: holder}
	copy(share.Secret[:], a.deriveBytes("ringtalk share secret", sha256.Size))
	value := new(big.Int).SetBytes(a.deriveBytes(fmt.Sprint("ringtalk share slope ", epoch), slopeSize))
	value.Mul(value, new(big.Int).SetBytes(holder[:])).Add(value, new(big.Int).SetBytes(a.encode()))
	value.Mod(value, sharePrime).FillBytes(share.Value[:])
	return share
}

// Combine returns the Authority of two shares.
func (s *Share) Combine(other *Share) (*Authority, error) {
	x1, y1 := new(big.Int).SetBytes(s.Holder[:]), new(big.Int).SetBytes(s.Value[:])
	x2, y2 := new(big.Int).SetBytes(other.Holder[:]), new(big.Int).SetBytes(other.Value[:])
	if inverse := new(big.Int).ModInverse(new(big.Int).Sub(x2, x1), sharePrime); inverse != nil {
		// The value at zero is (y1*x2 - y2*x1) / (x2 - x1).
		value := y1.Sub(y1.Mul(y1, x2), y2.Mul(y2, x1))
		authority, err := decodeAuthority(value.Mul(value, inverse).Mod(value, sharePrime).Bytes())
		if err == nil && s.IsShareOf(authority) {
			return authority, nil
		}
	}
	return nil, errors.New("the shares are of one holder, or of different keys or epochs")
}

// IsShareOf reports whether authority derives this share.
func (s *Share) IsShareOf(authority *Authority) bool {
	return *s == *authority.DeriveShare(s.Holder, s.Epoch)
}

// ComputeProof returns the value with which a server shows that it has a share of the same key.
func (s *Share) ComputeProof(server wire.ID) []byte {
	proof := hmac.New(sha256.New, s.Secret[:])
	proof.Write(server[:])
	return proof.Sum(nil)
}

// Marshal returns the share as PEM text.
func (s *Share) Marshal() []byte {
	content, _ := binary.Append(nil, binary.BigEndian, s) // Every field has a fixed size.
	text := fmt.Appendf(nil, "One share of the Ringtalk certificate authority of overlay %s. Keep this file secret.\n", s.OverlayID)
	return appendBlock(text, shareBlock, content)
}

// ParseShare decodes the output of Share.Marshal.
func ParseShare(text []byte) (*Share, error) {
	content, err := findSingleBlock(text, shareBlock)
	if err != nil {
		return nil, err
	}
	share := &Share{}
	size, _ := binary.Decode(content, binary.BigEndian, share)
	if size != len(content) || share.Version != shareVersion {
		return nil, fmt.Errorf("share is not in format version %d", shareVersion)
	}
	return share, nil
}

// LoadShare reads a file written by Share.Save.
func LoadShare(path string) (*Share, error) { return loadFile(path, "share of the CA key", ParseShare) }

// Save replaces the file at path atomically and durably. Only its owner can read it.
func (s *Share) Save(path string) error { return WriteSecretFile(path, s.Marshal()) }
