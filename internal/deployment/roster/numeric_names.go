package roster

import (
	"fmt"
	"maps"
	"regexp"
	"strings"

	"ringtalk/internal/cluster/directory"
)

var (
	// formattedInteger matches digits with or without thousands separators.
	formattedInteger = regexp.MustCompile(`^(\d+|\d{1,3}([. '’]\d{3})+)$`)
	// zeroFraction matches an integer that was written as a decimal number, such as 30001.0.
	zeroFraction = regexp.MustCompile(`^\d+\.0+$`)
	nonDigit     = regexp.MustCompile(`\D`)
)

// numericNames maps the digits of an integer, without leading zeros, to a name with that value.
type numericNames map[string]string

// normalizeInteger returns the key of name in numericNames. It is empty unless name is a positive integer.
func normalizeInteger(name string) string {
	if !formattedInteger.MatchString(name) {
		return ""
	}
	return strings.TrimLeft(nonDigit.ReplaceAllString(name, ""), "0")
}

func indexNumbers[T any](byName map[string]T) numericNames {
	numbers := numericNames{}
	for name := range byName {
		if digits := normalizeInteger(name); digits != "" {
			numbers[digits] = max(numbers[digits], name)
		}
	}
	return numbers
}

// indexUnlistedNumbers omits the handsets that have a row, since a file with both spellings means two handsets.
// With a contractorTag it also omits those that the contractors' file cannot list.
func indexUnlistedNumbers(rows []Row, current Snapshot, contractorTag string) numericNames {
	unlisted := maps.Clone(current.handsets)
	maps.DeleteFunc(unlisted, func(_ string, handset directory.HandsetInfo) bool {
		return !isDefined(handset) || contractorTag != "" && !isContractorOf(handset, contractorTag)
	})
	for _, row := range rows {
		delete(unlisted, row.Name)
	}
	return indexNumbers(unlisted)
}

// checkNewName refuses a number that a spreadsheet has probably reformatted. command creates such a name on purpose.
func (n numericNames) checkNewName(kind, name, command string) error {
	original := n[normalizeInteger(name)]
	if original == "" && zeroFraction.MatchString(name) {
		original, _, _ = strings.Cut(name, ".")
	}
	if original == "" {
		return nil
	}
	return fmt.Errorf("new %s %q looks like %q in a spreadsheet's number format; format the column as text, "+
		"or first run 'ringtalk %s' for it", kind, name, original, command)
}
