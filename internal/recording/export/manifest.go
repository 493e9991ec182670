package export

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/recording/receipt"
)

// checksumFormat ends each line of the manifest. Lines of earlier releases lack it.
const (
	checksumKey    = `,"line_crc32":"`
	checksumFormat = checksumKey + "%08x\"}\n"
)

// appendLine is safe for concurrent use, because the file serializes its writes.
func (d *outputDirectory) appendLine(line any) error {
	encoded, err := json.Marshal(line)
	if err != nil {
		return err
	}
	encoded = bytes.TrimSuffix(encoded, []byte("}"))
	_, err = d.manifest.Write(fmt.Appendf(encoded, checksumFormat, crc32.ChecksumIEEE(encoded)))
	return err
}

func decodeManifestLine(encoded []byte) (line manifestLine, isIntact bool) {
	content, _, hasChecksum := bytes.Cut(encoded, []byte(checksumKey))
	if hasChecksum && string(encoded[len(content):]) != fmt.Sprintf(checksumFormat, crc32.ChecksumIEEE(content)) {
		return line, false
	}
	if json.Unmarshal(encoded, &line) != nil {
		return line, false
	}
	return line, filepath.IsLocal(line.File) || line.File == "" &&
		(line.Failure != "" || line.IncompleteExports != nil || !line.RecheckedAt.IsZero())
}

// checkCompleteness returns an error if the tables name a recording that items lack, so that new ones would drop its
// rows.
func (d *outputDirectory) checkCompleteness(items []*item) error {
	checksums, err := os.ReadFile(filepath.Join(d.path, checksumsName))
	if os.IsNotExist(err) {
		return nil
	}
	isKnown := map[string]bool{}
	for _, item := range items {
		isKnown[strings.TrimSuffix(item.File, path.Ext(item.File))] = true
	}
	var missing []string
	for line := range strings.Lines(string(checksums)) {
		_, name, _ := strings.Cut(strings.TrimSpace(line), "  ")
		if extension := path.Ext(name); (extension == ".opus" || extension == ".raw") && !isKnown[strings.TrimSuffix(name, extension)] {
			missing = append(missing, name)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%s is damaged: it lacks %d recordings of %s, such as %s; the tables are unchanged. "+
			"Export their period into this directory again, or use a new directory",
			filepath.Join(d.path, manifestName), len(missing), checksumsName, missing[0])
	}
	return err
}

// keepEarlierAnswers returns a with the answers of earlier for which the servers now have less evidence.
func (a audience) keepEarlierAnswers(earlier audience) audience {
	if len(a.Deliveries) == 0 {
		return earlier
	}
	indexes, state := map[string]int{}, a.Deliveries[0]
	for index, delivery := range a.Deliveries {
		indexes[delivery.Handset] = index
	}
	for _, saved := range earlier.Deliveries {
		saved.IsMembershipUnknown, saved.MayLackReports = state.IsMembershipUnknown, state.MayLackReports
		index, isListed := indexes[saved.Handset]
		if !isListed {
			a.Deliveries = append(a.Deliveries, saved)
			continue
		}
		current := &a.Deliveries[index]
		other := saved
		// The saved answer followed from the handset's last report, and the servers that have its reports no longer infer it.
		isWithdrawn := !saved.Since.IsZero() && !hasHeard(saved) && !current.Since.IsZero() && !current.MayLackReports
		if saved.Outcome != receipt.OutcomeUnknown && !isWithdrawn &&
			(current.Outcome == receipt.OutcomeUnknown || current.MayLackReports && !hasHeard(*current)) {
			saved.MayChange = true
			*current, other = saved, *current
		}
		// No report withdraws an answer to an order.
		if current.AcknowledgedAt.IsZero() {
			current.AcknowledgedAt = other.AcknowledgedAt
		}
		if current.ReadBackToken == 0 && current.ReadBackAt.IsZero() {
			current.ReadBackAt, current.ReadBackToken = other.ReadBackAt, other.ReadBackToken
		}
		current.DisplayName = cmp.Or(current.DisplayName, other.DisplayName)
	}
	slices.SortFunc(a.Deliveries, func(a, b receipt.Delivery) int { return strings.Compare(a.Handset, b.Handset) })
	return a
}

// invalidateAnswers makes those answers unknown that may not hold for a recording which has grown to frameCount frames.
func (a audience) invalidateAnswers(frameCount int) {
	for index := range a.Deliveries {
		saved := &a.Deliveries[index]
		isStillValid := saved.Outcome == receipt.OutcomeTalker || saved.Outcome == receipt.OutcomeNotMember ||
			saved.Outcome == receipt.OutcomeUnknown || saved.Outcome == receipt.OutcomeLive && saved.PlayedFrameCount >= frameCount
		if saved.FrameCount = frameCount; !isStillValid {
			saved.Outcome, saved.IsReplayed, saved.Since = receipt.OutcomeUnknown, false, time.Time{}
			saved.Explanation = "The recording has grown since this answer: " + saved.Explanation
		}
	}
}

func hasHeard(delivery receipt.Delivery) bool {
	outcomes := []receipt.Outcome{receipt.OutcomeLive, receipt.OutcomeReplayed, receipt.OutcomeTalker}
	return slices.Contains(outcomes, delivery.Outcome)
}
