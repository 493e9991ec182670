package export

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/recording/receipt"
)

// answerSource has one recording, and returns the next of answers for each query about it.
type answerSource struct {
	*listSource
	answers []receipt.Delivery
}

func (s *answerSource) FetchDeliveries(string, uint64) ([]receipt.Delivery, error) {
	answer := s.answers[0]
	answer.Handset, s.answers = "bob", s.answers[1:]
	return []receipt.Delivery{answer}, nil
}

// exportAnswers exports into one directory until it has used all answers, and returns two columns of heard.csv.
func exportAnswers(t *testing.T, answers ...receipt.Delivery) (exportCount int, outcome, mayChange string) {
	source, path := &answerSource{newSingleSource("north", ""), answers}, t.TempDir()
	for ; len(source.answers) > 0; exportCount++ {
		selection, err := Select(source, Filter{})
		require.NoError(t, err)
		_, err = selection.WriteDirectory(t.Context(), source, path, func(int) {})
		require.NoError(t, err)
	}
	rows := readTable(t, path, heardName)
	require.Len(t, rows, 2)
	require.Contains(t, rows[0], "may_change")
	return exportCount, rows[1][slices.Index(rows[0], "outcome")], rows[1][slices.Index(rows[0], "may_change")]
}

func TestExportWaitsForTheReportsAboutARecentBurst(t *testing.T) {
	early := receipt.Delivery{Outcome: receipt.OutcomeUnknown, MayChange: true, ReportsDueInMs: 10}
	exportCount, outcome, mayChange := exportAnswers(t, early, receipt.Delivery{Outcome: receipt.OutcomeLive})
	assert.Equal(t, []any{1, "live", "false"}, []any{exportCount, outcome, mayChange})

	early.ReportsDueInMs = time.Hour.Milliseconds() // The servers' clocks have been set back.
	exportCount, outcome, mayChange = exportAnswers(t, early)
	assert.Equal(t, []any{1, "unknown", "true"}, []any{exportCount, outcome, mayChange})
}

func TestExportKeepsAnInferredAnswerUnlessTheServersWithdrawIt(t *testing.T) {
	since := time.Unix(1_800_000_000, 0)
	inferred := receipt.Delivery{Outcome: receipt.OutcomeOtherGroup, Since: since, MayChange: true}
	for name, test := range map[string]struct {
		later    receipt.Delivery
		expected string
	}{
		"a later report withdraws it": {receipt.Delivery{Since: since}, "unknown"},
		"its stores do not answer":    {receipt.Delivery{Since: since, MayLackReports: true}, "other_group"},
		"its reports have been lost":  {receipt.Delivery{}, "other_group"},
	} {
		test.later.Outcome = receipt.OutcomeUnknown
		_, outcome, mayChange := exportAnswers(t, inferred, test.later)
		assert.Equal(t, test.expected, outcome, name)
		assert.Equal(t, "true", mayChange, name)
	}
}
