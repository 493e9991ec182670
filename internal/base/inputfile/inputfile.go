// Package inputfile reads the files that users name, which may be of any size or saved by any editor.
package inputfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxTextSize bounds a file of keys or settings, in bytes.
const maxTextSize = 16 << 20

// Read returns the content of the file or pipe at path, unless it exceeds maxSize bytes.
func Read(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	var content []byte
	if err == nil && info.Size() <= maxSize {
		content, err = io.ReadAll(io.LimitReader(file, maxSize+1)) // A pipe has no size.
	}
	if err == nil && max(info.Size(), int64(len(content))) > maxSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d MiB", path, maxSize>>20)
	}
	return content, err
}

// ReadText is Read for a file of keys or settings. It converts text with a byte order mark to plain UTF-8.
func ReadText(path string) ([]byte, error) {
	content, err := Read(path, maxTextSize)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	return content, err
}

// DecodeYAML decodes content into value. An unknown key is an error.
func DecodeYAML(content []byte, value any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	return decoder.Decode(value)
}

// ResolvePaths makes each relative path in fields start at the directory of configPath. Empty fields stay empty.
func ResolvePaths(configPath string, fields ...*string) {
	for _, field := range fields {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(configPath), *field)
		}
	}
}
