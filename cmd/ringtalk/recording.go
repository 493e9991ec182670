package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/recording"
	"ringtalk/internal/media/recording/export"
)

func init() {
	parent := newParentCommand("recording", "Search, export and trace recorded bursts")
	parent.AddCommand(
		newRecordingListCommand(),
		newRecordingExportCommand(),
		newAdminCommand(cobra.Command{
			Use: "get GROUP TOKEN", Short: "Write one recording to standard output, as Ogg Opus or raw frames",
			Example: "  ringtalk recording get north 17 | ffplay -", Args: cobra.ExactArgs(2),
		}, writeRecording),
		newAdminCommand(cobra.Command{
			Use: "heard GROUP TOKEN HANDSET", Short: "Show whether a handset heard a burst, or why not", Args: cobra.ExactArgs(3),
		}, printDelivery),
	)
	rootCommand.AddCommand(parent)
}

// apiSource implements export.Source with the API.
type apiSource struct{ *adminSession }

func (s apiSource) Search(query recording.Query) (recording.Page, error) {
	return s.client.SearchRecordings(s.ctx, query)
}

func (s apiSource) Fetch(group string, token uint64) (recording.Recording, error) {
	return s.client.FetchRecording(s.ctx, group, token)
}

func addRecordingFilters(command *cobra.Command, query *recording.Query) {
	command.Flags().StringVar(&query.Group, "group", "", "select only this group")
	command.Flags().StringVar(&query.Talker, "talker", "", "select only this handset's bursts")
	for name, bound := range map[string]*time.Time{"from": &query.From, "to": &query.To} {
		usage := "select the bursts that started " + map[string]string{"from": "from", "to": "up to"}[name] +
			" this `time`: RFC 3339, local as in \"2030-01-02 15:04\", or an age such as 2h"
		command.Flags().Func(name, usage, func(text string) (err error) {
			*bound, err = parseInstant(text)
			return err
		})
	}
}

func parseInstant(text string) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return time.Now().Add(-age), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		normalized := strings.Replace(strings.TrimSpace(text), " ", "T", 1)
		if instant, err := time.ParseInLocation(layout, normalized, time.Local); err == nil {
			return instant, nil
		}
	}
	return time.Time{}, errors.New("expected a time such as 2030-01-02T15:04:05Z or \"2030-01-02 15:04\", or an age such as 2h")
}

func newRecordingListCommand() *cobra.Command {
	var query recording.Query
	template := cobra.Command{Use: "list", Short: "Search recordings, newest first", Args: cobra.NoArgs}
	command := newAdminCommand(template, func(s *adminSession, _ []string) error {
		page, err := s.client.SearchRecordings(s.ctx, query)
		if err != nil {
			return err
		}
		if page.NextCursor != "" {
			defer fmt.Fprintf(s.command.ErrOrStderr(), "older recordings exist; pass --cursor %s\n", page.NextCursor)
		}
		if len(page.UnreachableServers) > 1 {
			names := strings.Join(page.UnreachableServers, ", ")
			defer fmt.Fprintf(s.command.ErrOrStderr(), "the list may be incomplete: %s did not answer\n", names)
		}
		return s.printResult(page, func(w io.Writer) {
			fmt.Fprintln(w, "STARTED\tGROUP\tTOKEN\tTALKER\tPRIORITY\tDURATION\tCOMPLETE")
			for _, entry := range page.Recordings {
				fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%d\t%s\t%t\n", entry.StartedAt.Format(time.RFC3339), entry.Group, entry.Token,
					entry.Talker, entry.Priority, time.Duration(entry.FrameCount)*wire.FrameDuration, entry.IsComplete)
			}
		})
	})
	addRecordingFilters(command, &query)
	command.Flags().IntVar(&query.Limit, "limit", recording.DefaultSearchLimit, "most recordings to list")
	command.Flags().StringVar(&query.Cursor, "cursor", "", "continue an earlier list")
	return command
}

func newRecordingExportCommand() *cobra.Command {
	var query recording.Query
	template := cobra.Command{Use: "export DIRECTORY", Short: "Write recordings and a CSV index", Args: cobra.ExactArgs(1)}
	command := newAdminCommand(template, func(s *adminSession, args []string) error { return exportRecordings(s, query, args[0]) })
	addRecordingFilters(command, &query)
	return command
}

func exportRecordings(s *adminSession, query recording.Query, outputDirectory string) error {
	if existing, _ := os.ReadDir(outputDirectory); len(existing) > 0 {
		return fmt.Errorf("directory %s is not empty", outputDirectory)
	}
	selection, err := export.Select(apiSource{s}, query)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	indexPath := filepath.Join(outputDirectory, export.IndexName)
	failureCount, err := selection.Write(apiSource{s}, func(name string, data []byte) error {
		return errors.Join(s.ctx.Err(), os.WriteFile(filepath.Join(outputDirectory, name), data, 0o600))
	})
	if err != nil {
		return err
	}
	if failureCount > 0 {
		return fmt.Errorf("the export is incomplete; the column error of %s names %d problems", indexPath, failureCount)
	}
	return s.printResult(map[string]any{"recording_count": len(selection.Entries), "index": indexPath}, func(w io.Writer) {
		fmt.Fprintf(w, "%d recordings exported; the index is %s\n", len(selection.Entries), indexPath)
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
	delivery, err := s.client.FetchDelivery(s.ctx, args[0], token, args[2])
	if err != nil {
		return err
	}
	return s.printResult(delivery, func(w io.Writer) { fmt.Fprintf(w, "%s: %s\n", delivery.Outcome, delivery.Explanation) })
}
