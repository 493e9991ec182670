package main

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/server/admin"
)

const recordingBackupAdvice = "It holds no recordings: save them with 'ringtalk recording export DIRECTORY', " +
	"which fetches only what the directory lacks."

// partialBackupSuffix keeps an incomplete backup from replacing a complete one.
const partialBackupSuffix = ".partial"

func init() {
	var options backup.RestoreOptions
	restoreCommand := newAdminCommand(cobra.Command{
		Use: "restore FILE", Short: "Restore a backup into a running, empty overlay; no token is issued again", Args: cobra.ExactArgs(1),
	}, func(s *adminSession, args []string) error { return restoreBackup(s, args[0], options) })
	restoreCommand.Flags().BoolVar(&options.Overwrites, "overwrite", false,
		"also replace ranges that hold groups or handsets")
	restoreCommand.Flags().Func("range", "restore only the range with this `number`; may be repeated", func(text string) error {
		rangeID, err := strconv.ParseUint(text, 10, 32)
		options.Ranges = append(options.Ranges, wire.RangeID(rangeID))
		return err
	})
	rootCommand.AddCommand(restoreCommand, newAdminCommand(cobra.Command{
		Use: "backup FILE", Short: "Write all groups, handsets, revocations, open alarms and the audit log to a file",
		Long: "Write all groups, handsets, revocations, open alarms and the audit log to a file.\n" + recordingBackupAdvice,
		Args: cobra.ExactArgs(1),
	}, writeBackup))
}

func writeBackup(s *adminSession, args []string) error {
	var created backup.Manifest
	err := identity.StreamSecretFileAs(args[0], func(output io.Writer) (path string, err error) {
		if created, err = backup.Write(s.ctx, s.client, output); len(created.PartialViews) > 0 {
			return args[0] + partialBackupSuffix, err
		}
		return args[0], err
	})
	if err == nil && len(created.PartialViews) > 0 {
		err = fmt.Errorf("%s was not written, because alarms or audit entries may be missing: %s; all ranges are in %s",
			args[0], strings.Join(created.PartialViews, "; "), args[0]+partialBackupSuffix)
	}
	return s.printResponse(err, created, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %d ranges to %s. It does not hold the CA key; keep a copy of authority.key too.\n", created.RangeCount, args[0])
		fmt.Fprintln(w, recordingBackupAdvice)
	})
}

func restoreBackup(s *adminSession, path string, options backup.RestoreOptions) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	decoded, err := backup.Open(file, size)
	if err != nil {
		return fmt.Errorf("%s is not a valid backup: %w", path, err)
	}
	report, err := decoded.Restore(s.ctx, s.client, options)
	if err != nil {
		return err
	}
	result := struct {
		backup.Manifest
		admin.AccessReport
	}{decoded.Manifest, report}
	return s.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Restored the state of %s.\n", formatLocalTime(decoded.CreatedAt))
		printAccessReport(w, report)
	})
}
