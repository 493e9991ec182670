package directory

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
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

// EnrollmentCode is the binary form of a code.
type EnrollmentCode [codeSize]byte

// GenerateCode returns a random code for a handset whose record is in rangeID.
func GenerateCode(entropy io.Reader, rangeID wire.RangeID) (code EnrollmentCode, err error) {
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

// ParseCode accepts a code as a person types it, or a sign-in link.
func ParseCode(text string, rangeCount int) (EnrollmentCode, error) {
	decoded, err := codeEncoding.DecodeString(normalizeCode(text))
	if err != nil || len(decoded) != codeSize || int(EnrollmentCode(decoded).GetRange()) >= rangeCount {
		const message = "enrollment code is malformed, expected the form XXXX-XXXX-XXXX-XXXX-XXXX or a sign-in link"
		return EnrollmentCode{}, &apierror.Error{
			Code:    apierror.CodeInvalid,
			Message: message,
			Reason:  apierror.ReasonCodeMalformed,
		}
	}
	return EnrollmentCode(decoded), nil
}

// GetRange returns the range of the handset's record.
func (c EnrollmentCode) GetRange() wire.RangeID { return wire.RangeID(binary.BigEndian.Uint16(c[:])) }

func (c EnrollmentCode) String() string {
	var blocks []string
	for text := codeEncoding.EncodeToString(c[:]); text != ""; text = text[codeBlockWidth:] {
		blocks = append(blocks, text[:codeBlockWidth])
	}
	return strings.Join(blocks, "-")
}

// ComputeHash returns the SHA-256 digest of data.
func ComputeHash(data []byte) []byte {
	digest := sha256.Sum256(data)
	return digest[:]
}

// CodeLifetime is how long an enrollment code can be used.
const CodeLifetime = 30 * 24 * time.Hour

// Approval is the directory's permission to issue a certificate with exactly these fields.
type Approval struct {
	Handset  string
	Role     identity.Role
	IssuedAt time.Time
}
