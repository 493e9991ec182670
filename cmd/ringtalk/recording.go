package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/export"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/server/admin"
)

func init() {
	parent := newParentCommand("recording", "Search, export and trace recorded bursts")
	parent.AddCommand(
		newRecordingListCommand(),
		newRecordingFilterCommand(cobra.Command{
			Use: "export DIRECTORY", Short: "Save recordings, their checksums and who heard them; a repetition adds what is new",
			Args: cobra.ExactArgs(1),
		}, exportRecordings),
		newAdminCommand(cobra.Command{
			Use: "retention [DURATION]", Short: "Show or set the retention of the groups without their own",
			Example: "  ringtalk recording retention 90d\n" +
				"  ringtalk group set north --retention 365d   # one group or closed incident, with its stored bursts",
			Args: cobra.MaximumNArgs(1),
		}, showOrSetRetention),
		newAdminCommand(cobra.Command{
			Use: "get GROUP TOKEN", Short: "Write one recording to standard output, as Ogg Opus or raw frames",
			Example: "  ringtalk recording get north 17 | ffplay -", Args: cobra.ExactArgs(2),
		}, withRecordedSubstitute(writeRecording)),
		newAdminCommand(cobra.Command{
			Use: "heard GROUP TOKEN [HANDSET]", Short: "Show whether each member, or one handset, heard a burst, or why not",
			Args: cobra.RangeArgs(2, 3),
		}, withRecordedSubstitute(printDelivery)),
	)
	rootCommand.AddCommand(parent)
}

// apiSource implements export.Source with the API.
type apiSource struct{ *adminSession }

func (s apiSource) Search(search query.Request) (query.Page, error) {
	return s.client.SearchRecordings(s.ctx, search)
}

func (s apiSource) Fetch(group string, token uint64) (query.Recording, error) {
	return s.client.FetchRecording(s.ctx, group, token)
}

func (s apiSource) FetchDeliveries(group string, token uint64) ([]receipt.Delivery, error) {
	list, err := s.client.FetchDeliveries(s.ctx, group, token)
	return list.Deliveries, err
}

func newRecordingListCommand() *cobra.Command {
	var limit int
	var cursor string
	template := cobra.Command{Use: "list", Short: "Search recordings, newest first", Args: cobra.NoArgs}
	command := newRecordingFilterCommand(template, func(s *adminSession, filter export.Filter, _ []string) error {
		page, err := export.SearchPage(apiSource{s}, filter, limit, cursor)
		if err != nil {
			return err
		}
		if page.NextCursor != "" {
			defer fmt.Fprintf(s.command.ErrOrStderr(), "older recordings exist; pass --cursor %s\n", page.NextCursor)
		}
		if len(page.UnreachableServers) > 1 {
			names := strings.Join(page.UnreachableServers, ", ")
			defer fmt.Fprintf(s.command.ErrOrStderr(), "the list may be incomplete: %s did not answer\n", names)
		} else if len(page.UnreachableSites) > 0 {
			defer fmt.Fprintf(s.command.ErrOrStderr(), "the list may lack bursts of a fallback group: site %s did not answer\n",
				page.UnreachableSites.FormatNames())
		}
		defer warnOfLoss(s, page.LostBefore)
		for _, entry := range page.UnstoredRecordings {
			defer fmt.Fprintf(s.command.ErrOrStderr(), "the list omits burst %d of %s, which is in progress or not stored yet\n",
				entry.Token, entry.Group)
		}
		if page.OmitsCalls {
			defer fmt.Fprintln(s.command.ErrOrStderr(), "the list omits the private calls of others, which only an operator may find")
		}
		// A list without a start always ends at the retention.
		if !page.LatestExpiry.IsZero() && (len(page.Recordings) == 0 || !filter.From.IsZero()) {
			defer fmt.Fprintln(s.command.ErrOrStderr(),
				"recordings that may have matched have expired, the last at", formatLocalTime(page.LatestExpiry))
		}
		return s.printResult(page, func(w io.Writer) {
			fmt.Fprintln(w, "STARTED\tGROUP\tTOKEN\tTALKER\tPRIORITY\tDURATION\tCOMPLETE\tDISPLAY NAME\tORDER\tVOICE MESSAGE CAPTURED")
			for _, entry := range page.Recordings {
				capturedAt := "-"
				if !entry.CapturedAt.IsZero() {
					capturedAt = formatLocalTime(entry.CapturedAt)
				}
				fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%d\t%s\t%t\t%s\t%t\t%s\n",
					formatLocalTime(entry.StartedAt), entry.Group, entry.Token, entry.Talker, entry.Priority,
					time.Duration(entry.FrameCount)*wire.FrameDuration, entry.IsComplete, entry.TalkerDisplayName,
					entry.IsOrder, capturedAt)
			}
		})
	})
	command.Flags().IntVar(&limit, "limit", query.DefaultSearchLimit, "most recordings to list")
	command.Flags().StringVar(&cursor, "cursor", "", "continue an earlier list")
	return command
}

func warnOfLoss(s *adminSession, lostBefore time.Time) {
	if !lostBefore.IsZero() {
		fmt.Fprintf(s.command.ErrOrStderr(), "recordings from before %s may have been lost together with their servers\n",
			formatLocalTime(lostBefore))
	}
}

func exportRecordings(s *adminSession, filter export.Filter, args []string) error {
	selection, err := export.Select(apiSource{s}, filter)
	if err != nil {
		return errors.Join(err, export.SaveFailedSearch(s.ctx, filter, args[0], err))
	}
	summary, err := selection.WriteDirectory(s.ctx, apiSource{s}, args[0], func(doneCount int) {
		s.client.ReportProgress("exported", doneCount, len(selection.Entries), "recordings")
	})
	if err != nil {
		return err
	}
	for _, warning := range summary.Warnings {
		fmt.Fprintln(s.command.ErrOrStderr(), "warning:", warning)
	}
	if summary.InProgressCount > 0 {
		fmt.Fprintf(s.command.ErrOrStderr(), "%d bursts are in progress; the next export into this directory adds them\n",
			summary.InProgressCount)
	}
	if warnOfLoss(s, selection.LostBefore); summary.EarlierFailureCount > 0 {
		fmt.Fprintf(s.command.ErrOrStderr(), "earlier exports are incomplete: the column error of %s names %d of their problems\n",
			summary.IndexPath, summary.EarlierFailureCount)
	}
	if summary.FailureCount > 0 {
		return fmt.Errorf("the export is incomplete: the column error of %s names %d problems; repeat it to fetch the rest",
			summary.IndexPath, summary.FailureCount)
	}
	return s.printResult(summary, func(w io.Writer) {
		fmt.Fprintf(w, "%d recordings exported, %d of them new; the index is %s\n",
			summary.RecordingCount, summary.FetchedCount, summary.IndexPath)
	})
}

func showOrSetRetention(s *adminSession, args []string) (err error) {
	var setting admin.RetentionSetting
	if len(args) == 0 {
		setting, err = s.client.GetDefaultRetention(s.ctx)
	} else if err = setting.Retention.UnmarshalText([]byte(args[0])); err == nil {
		err = s.client.SetDefaultRetention(s.ctx, setting)
	}
	return s.printResponse(err, setting, func(w io.Writer) {
		fmt.Fprintln(w, "retention of the groups without their own:", setting.Retention)
	})
}

func parseToken(text string) (uint64, error) {
	token, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("token is %q, expected a number from `ringtalk recording list`", text)
	}
	return token, nil
}

func writeRecording(s *adminSession, args []string) error {
	token, err := parseToken(args[1])
	if err != nil {
		return err
	}
	fetched, err := s.client.FetchRecording(s.ctx, args[0], token)
	if err != nil {
		return err
	}
	if s.isJSON {
		return s.printResult(fetched, nil)
	}
	if !fetched.IsComplete {
		fmt.Fprintln(s.command.ErrOrStderr(), "the recording is incomplete: its talker has not uploaded every frame")
	}
	_, err = s.command.OutOrStdout().Write(export.Encode(fetched).Data)
	return err
}

func printDelivery(s *adminSession, args []string) error {
	token, err := parseToken(args[1])
	if err != nil {
		return err
	}
	if len(args) == 2 {
		return printDeliveries(s, args[0], token)
	}
	delivery, err := s.client.FetchDelivery(s.ctx, args[0], token, args[2])
	defer warnOfMissingReports(s, delivery)
	return s.printResponse(err, delivery, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s\n", delivery.Outcome, formatExplanation(delivery))
	})
}

func printDeliveries(s *adminSession, group string, token uint64) error {
	list, err := s.client.FetchDeliveries(s.ctx, group, token)
	if err != nil {
		return err
	}
	if len(list.Deliveries) > 0 && list.Deliveries[0].IsMembershipUnknown {
		defer fmt.Fprintln(s.command.ErrOrStderr(), "the list may be incomplete: the group's range did not name the members")
	}
	defer warnOfMissingReports(s, list.Deliveries...)
	return s.printResult(list, func(w io.Writer) {
		fmt.Fprintln(w, "HANDSET\tDISPLAY NAME\tOUTCOME\tEXPLANATION")
		for _, delivery := range list.Deliveries {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n",
				delivery.Handset, delivery.DisplayName, delivery.Outcome, formatExplanation(delivery))
		}
		totals := receipt.CountDeliveries(list.Deliveries)
		if len(list.Deliveries) > 0 && list.Deliveries[0].HasNoMemberList {
			fmt.Fprintf(w, "\na fallback group has no member list; heard by %d", totals.HeardCount)
		} else {
			fmt.Fprintf(w, "\nheard by %d of %d", totals.HeardCount, totals.MemberCount)
		}
		if totals.AcknowledgedCount+totals.ReadBackCount > 0 {
			fmt.Fprintf(w, ", acknowledged by %d, read back by %d", totals.AcknowledgedCount, totals.ReadBackCount)
		}
		fmt.Fprintln(w)
	})
}

func warnOfMissingReports(s *adminSession, deliveries ...receipt.Delivery) {
	if slices.ContainsFunc(deliveries, func(delivery receipt.Delivery) bool { return delivery.MayLackReports }) {
		fmt.Fprintln(s.command.ErrOrStderr(), "the answer may lack reports: some servers that store them did not answer")
	}
}

func formatExplanation(delivery receipt.Delivery) string {
	if delivery.Since.IsZero() {
		return delivery.Explanation
	}
	label := "Its last report before the burst is of"
	if delivery.MayChange {
		label = "This can still change: its last report is of"
	}
	return fmt.Sprintf("%s %s %s.", delivery.Explanation, label, formatLocalTime(delivery.Since))
}
