package directory

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"io"
	"net/url"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"ringtalk/internal/base/wire"
)

// An enrollment code is the range of the handset's record followed by an 80-bit secret, in
// Crockford's base 32, in blocks of four characters. Any server can route it without an index.
const (
	codeRangeSize  = 2
	codeSize       = codeRangeSize + 10
	codeBlockWidth = 4
	linkParameter  = "code="
)

var (
	codeEncoding = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ").WithPadding(base32.NoPadding)
	// codeNormalizer replaces the letters that are mistaken for digits.
	codeNormalizer = strings.NewReplacer("O", "0", "I", "1", "L", "1")
)

type enrollmentCode [codeSize]byte

func generateCode(entropy io.Reader, rangeID wire.RangeID) (code enrollmentCode, err error) {
	binary.BigEndian.PutUint16(code[:], uint16(rangeID))
	if _, err := io.ReadFull(entropy, code[codeRangeSize:]); err != nil {
		return code, fmt.Errorf("generate enrollment code: %w", err)
	}
	return code, nil
}

// FormatSignInLink returns the address at which a browser signs in with code.
func FormatSignInLink(baseURL, code string) string {
	return strings.TrimRight(baseURL, "/") + "/#" + linkParameter + code
}

// normalizeCode extracts the code from a sign-in link, and removes spaces, dashes and other punctuation.
func normalizeCode(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		text = unescaped
	}
	if _, value, isLink := strings.Cut(text, linkParameter); isLink {
		text, _, _ = strings.Cut(value, "&")
	}
	isSeparator := func(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Digit) }
	return codeNormalizer.Replace(
		strings.Join(strings.FieldsFunc(strings.ToUpper(norm.NFKC.String(text)), isSeparator), ""))
}

func parseCode(text string, rangeCount int) (enrollmentCode, error) {
	decoded, err := codeEncoding.DecodeString(normalizeCode(text))
	if err != nil || len(decoded) != codeSize || int(enrollmentCode(decoded).getRange()) >= rangeCount {
		const message = "enrollment code is malformed, expected the form XXXX-XXXX-XXXX-XXXX-XXXX or a sign-in link"
		return enrollmentCode{}, &Error{Code: CodeInvalid, Message: message, Reason: ReasonCodeMalformed}
	}
	return enrollmentCode(decoded), nil
}

func (c enrollmentCode) getRange() wire.RangeID { return wire.RangeID(binary.BigEndian.Uint16(c[:])) }

func (c enrollmentCode) String() string {
	var blocks []string
	for text := codeEncoding.EncodeToString(c[:]); text != ""; text = text[codeBlockWidth:] {
		blocks = append(blocks, text[:codeBlockWidth])
	}
	return strings.Join(blocks, "-")
}

func computeHash(data []byte) []byte {
	digest := sha256.Sum256(data)
	return digest[:]
}
