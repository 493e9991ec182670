package main

import (
	"context"
	"errors"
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
	var continuesEmpty, selectsReplaced bool
	restoreCommand := newAdminCommand(cobra.Command{
		Use: "restore {FILE | --empty}", Short: "Restore a backup into a running, empty overlay; no token is issued again",
		Args: func(_ *cobra.Command, args []string) error {
			if continuesEmpty && len(args) == 0 && !options.Overwrites || !continuesEmpty && len(args) == 1 {
				return nil
			}
			return errors.New("expected either one FILE, or --empty without --overwrite")
		},
	}, func(s *adminSession, args []string) error {
		if continuesEmpty {
			return continueEmpty(s, options.Ranges)
		}
		return restoreBackup(s, args[0], options)
	})
	restoreCommand.Flags().BoolVar(&continuesEmpty, "empty", false,
		"let the ranges that await a restore continue without one; they then refuse every earlier backup")
	restoreCommand.Flags().BoolVar(&options.Overwrites, "overwrite", false,
		"also replace ranges that hold groups or handsets")
	restoreCommand.Flags().Func("range", "restore only the range with this `number`; may be repeated", func(text string) error {
		rangeID, err := strconv.ParseUint(text, 10, 32)
		options.Ranges = append(options.Ranges, wire.RangeID(rangeID))
		return err
	})
	backupCommand := newAdminCommand(cobra.Command{
		Use: "backup FILE", Short: "Write all groups, handsets, revocations, open alarms and the audit log to a file",
		Long: "Write all groups, handsets, revocations, open alarms and the audit log to a file.\n" + recordingBackupAdvice,
		Args: cobra.ExactArgs(1),
	}, func(s *adminSession, args []string) error {
		if selectsReplaced {
			return writeBackup(s, args[0], backup.WriteReplaced)
		}
		return writeBackup(s, args[0], backup.Write)
	})
	backupCommand.Flags().BoolVar(&selectsReplaced, "replaced", false,
		"for each range with a conflict, write the state that 'recover' has replaced")
	rootCommand.AddCommand(restoreCommand, backupCommand)
}

func continueEmpty(s *adminSession, ranges []wire.RangeID) error {
	ranges, err := backup.ContinueEmpty(s.ctx, s.client, ranges)
	return s.printResponse(err, map[string]any{"ranges": ranges}, func(w io.Writer) {
		fmt.Fprintf(w, "%d ranges continue without a backup, and accept changes.\n", len(ranges))
	})
}

func writeBackup(
	s *adminSession, path string, write func(context.Context, *admin.Client, io.Writer) (backup.Manifest, error),
) error {
	var created backup.Manifest
	err := identity.StreamSecretFileAs(path, func(output io.Writer) (_ string, err error) {
		if created, err = write(s.ctx, s.client, output); len(created.PartialViews) > 0 {
			return path + partialBackupSuffix, err
		}
		return path, err
	})
	if err == nil && len(created.PartialViews) > 0 {
		err = fmt.Errorf("%s was not written, because data may be missing: %s; the rest is in %s",
			path, strings.Join(created.PartialViews, "; "), path+partialBackupSuffix)
	}
	return s.printResponse(err, created, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %d ranges to %s. It does not hold the CA key; keep a copy of authority.key too.\n",
			created.RangeCount, path)
		if len(created.OmittedFallbackGroups) > 0 {
			fmt.Fprintf(w, "It needs and holds nothing of %s; 'init' creates them again.\n",
				strings.Join(created.OmittedFallbackGroups, ", "))
		}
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
	keptSettings, err := decoded.ListKeptSettings(s.ctx, s.client)
	if err != nil {
		keptSettings = []string{"the retention and the call policy, which could not be read: " + err.Error()}
	}
	result := struct {
		backup.Manifest
		admin.AccessReport
		KeptSettings []string `json:"kept_settings,omitempty"`
	}{decoded.Manifest, report, keptSettings}
	return s.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Restored the state of %s.\n", formatLocalTime(decoded.CreatedAt))
		printSection(w, "WARNING: the backup is partial, because when it was written", decoded.PartialViews, strings.Clone)
		printSection(w, "Settings that keep their later value", keptSettings, strings.Clone)
		printAccessReport(w, report)
	})
}
