package identity

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"ringtalk/internal/base/inputfile"
)

// PEM block types.
const (
	certificateBlock  = "RINGTALK CERTIFICATE"
	privateKeyBlock   = "RINGTALK X25519 PRIVATE KEY"
	authorityKeyBlock = "RINGTALK AUTHORITY ED25519 PUBLIC KEY"
	authorityBlock    = "RINGTALK AUTHORITY PRIVATE KEYS"
	shareBlock        = "RINGTALK AUTHORITY SHARE"
)

func appendBlock(text []byte, blockType string, content []byte) []byte {
	return append(text, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})...)
}

func findBlocks(text []byte, blockType string) (contents [][]byte) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			contents = append(contents, block.Bytes)
		}
	}
	return contents
}

func findSingleBlock(text []byte, blockType string) ([]byte, error) {
	contents := findBlocks(text, blockType)
	if len(contents) != 1 {
		return nil, fmt.Errorf("found %d PEM blocks of type %q, expected 1", len(contents), blockType)
	}
	return contents[0], nil
}

func loadFile[T any](path, description string, parse func([]byte) (*T, error)) (*T, error) {
	text, err := inputfile.ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", description, err)
	}
	value, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("load %s from %s: %w", description, path, err)
	}
	return value, nil
}

// WriteSecretFile replaces the file at path atomically and durably, with mode 0600.
func WriteSecretFile(path string, content []byte) error {
	return StreamSecretFile(path, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// StreamSecretFile is WriteSecretFile for the content that write produces. If write fails, the file is unchanged.
func StreamSecretFile(path string, write func(io.Writer) error) error {
	return StreamSecretFileAs(path, func(output io.Writer) (string, error) { return path, write(output) })
}

// StreamSecretFileAs is StreamSecretFile for a write that chooses the final path, in the directory of path.
func StreamSecretFileAs(path string, write func(io.Writer) (finalPath string, err error)) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer directory.Close()
	temporary, isLocked, err := createTemporaryFile(path)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(temporary.Name())
	defer temporary.Close() // The lock must outlast the rename.
	finalPath, err := write(temporary)
	if err = errors.Join(err, temporary.Sync()); !isLocked {
		err = errors.Join(err, temporary.Close()) // Windows cannot rename an open file.
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := os.Rename(temporary.Name(), finalPath); err != nil {
		return err
	}
	return directory.Sync()
}
