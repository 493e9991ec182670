package identity

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"ringtalk/internal/base/wire"
)

const (
	sealedKeyBlock   = "RINGTALK SEALED AUTHORITY"
	sealedKeyVersion = 1
)

// SealedKey is an Authority encrypted with the share of one Holder and Epoch. No other share decrypts it.
type SealedKey struct {
	Version    uint8
	Holder     wire.ID
	Epoch      uint64
	Ciphertext [shareValueSize]byte
}

// ShareFile is what a server's disk has of the CA key.
type ShareFile struct {
	Share
	// SealedKeys are for the shares of other holders that may have another epoch than Share.
	SealedKeys []SealedKey
}

// applyKeystream encrypts or decrypts content. A share belongs to one Authority, so it encrypts only one plaintext.
func (s *Share) applyKeystream(content *[shareValueSize]byte) {
	keystream, _ := hkdf.Key(sha256.New, s.Value[:], nil, "ringtalk sealed key", len(content)) // The size is valid.
	subtle.XORBytes(content[:], content[:], keystream)
}

// Seal encrypts the key for the share of holder and epoch.
func (a *Authority) Seal(holder wire.ID, epoch uint64) SealedKey {
	sealed := SealedKey{Version: sealedKeyVersion, Holder: holder, Epoch: epoch}
	new(big.Int).SetBytes(a.encode()).FillBytes(sealed.Ciphertext[:])
	a.DeriveShare(holder, epoch).applyKeystream(&sealed.Ciphertext)
	return sealed
}

// RecoverAuthority returns the key, given another holder's share of the same epoch or one that opens a SealedKey.
func (f *ShareFile) RecoverAuthority(other *Share) (*Authority, error) {
	for _, sealed := range f.SealedKeys {
		if sealed.Holder == other.Holder && sealed.Epoch == other.Epoch {
			other.applyKeystream(&sealed.Ciphertext)
			authority, err := decodeAuthority(new(big.Int).SetBytes(sealed.Ciphertext[:]).Bytes())
			if err == nil && f.IsShareOf(authority) {
				return authority, nil
			}
		}
	}
	return f.Combine(other)
}

// Equal reports whether both files have the same content.
func (f *ShareFile) Equal(other *ShareFile) bool {
	return f.Share == other.Share && slices.Equal(f.SealedKeys, other.SealedKeys)
}

func parseShareFile(text []byte) (*ShareFile, error) {
	share, err := ParseShare(text)
	if err != nil {
		return nil, err
	}
	file := &ShareFile{Share: *share}
	for _, content := range findBlocks(text, sealedKeyBlock) {
		var sealed SealedKey
		size, _ := binary.Decode(content, binary.BigEndian, &sealed)
		if size != len(content) || sealed.Version != sealedKeyVersion {
			return nil, fmt.Errorf("sealed key is not in format version %d", sealedKeyVersion)
		}
		file.SealedKeys = append(file.SealedKeys, sealed)
	}
	return file, nil
}

// LoadShareFile reads a file written by ShareFile.Save or Share.Save.
func LoadShareFile(path string) (*ShareFile, error) {
	return loadFile(path, "share of the CA key", parseShareFile)
}

// Save replaces the file at path atomically and durably. LoadShare can read it.
func (f *ShareFile) Save(path string) error {
	text := f.Marshal()
	for _, sealed := range f.SealedKeys {
		content, _ := binary.Append(nil, binary.BigEndian, sealed) // Every field has a fixed size.
		text = appendBlock(text, sealedKeyBlock, content)
	}
	return WriteSecretFile(path, text)
}

// ComputeSiteHolder returns the holder of the share that the servers of site have in common.
func ComputeSiteHolder(site string) wire.ID { return wire.HashID("site", site) }
