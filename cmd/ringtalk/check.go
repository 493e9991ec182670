package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"ringtalk/internal/testing/checker"
)

func init() {
	var options checker.Options
	var reportPath string
	command := &cobra.Command{
		Use:   "check HISTORY.jsonl...",
		Short: "Check recorded histories against the promises P1 to P9",
		Long: "Check the union of the history files (plain, .gz or .zst) against the promises P1 to P9.\n" +
			"Exit status: 0 no violation, 1 violation, 2 bad input.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			report, err := checker.CheckFiles(paths, options)
			if err != nil {
				return err
			}
			return publishReport(command, report, reportPath)
		},
	}
	command.Flags().DurationVar(&options.ClockError, "clock-error", 0, "bound on the difference between the recorders' clocks")
	command.Flags().StringVar(&reportPath, "report", "", "write the full report to this JSON `file`")
	rootCommand.AddCommand(command)
}

// checkedReport is a report that includes a checker.Report.
type checkedReport interface {
	FormatSummary() string
	CountViolations() int
}

// publishReport prints the summary, writes the report unless reportPath is empty, and returns
// errViolation if a promise was violated.
func publishReport(command *cobra.Command, report checkedReport, reportPath string) error {
	fmt.Fprint(command.OutOrStdout(), report.FormatSummary())
	if reportPath != "" {
		encoded, err := json.MarshalIndent(report, "", "  ")
		if err == nil {
			err = os.WriteFile(reportPath, append(encoded, '\n'), 0o644)
		}
		if err != nil {
			return fmt.Errorf("write report: %w", err)
		}
	}
	if report.CountViolations() > 0 {
		return errViolation
	}
	return nil
}
