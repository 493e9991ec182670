package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/roster"
)

func init() {
	command := newParentCommand("mutual-aid", "Admit contractors until a date, and end their access")
	command.AddCommand(newMutualAidStartCommand(), newAdminCommand(cobra.Command{
		Use: "end TAG", Short: "Revoke and delete every handset that has the tag and an expiry date", Args: cobra.ExactArgs(1),
	}, endMutualAid))
	rootCommand.AddCommand(command)
}

// parseFutureExpiry converts the value of --expires.
func parseFutureExpiry(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, errors.New(`the value is empty, expected a date, a time or "never"`)
	}
	expiresAt, err := roster.ParseExpiry(text, time.Local)
	if err == nil && !expiresAt.IsZero() && expiresAt.Before(time.Now()) {
		err = fmt.Errorf("%s has passed", formatLocalTime(expiresAt))
	}
	return expiresAt, err
}

func newMutualAidStartCommand() *cobra.Command {
	var aid roster.MutualAid
	var linkURL string
	flags := &rosterImport{completeRows: aid.CompleteRows}
	command := newAdminCommand(cobra.Command{
		Use:   "start TAG FILE",
		Short: "Import a roster of contractors with a tag and an expiry date, and write their sign-in cards",
		Long: "Import a roster of contractors with a tag and an expiry date, and write their sign-in cards.\n" +
			"Run it again to add rows or to change the date.",
		Args: cobra.ExactArgs(2),
	}, func(s *adminSession, args []string) error {
		if aid.Tag = args[0]; aid.ExpiresAt.IsZero() {
			return fmt.Errorf("mutual aid needs an expiry date; pass for example --expires %s",
				time.Now().AddDate(0, 0, 14).Format(time.DateOnly))
		}
		flags.unlisted.ContractorTag = aid.Tag
		if err := flags.importFile(s, args[1]); err != nil || flags.isDryRun {
			return err
		}
		return writeCards(s, flags.getCodeFile(args[1]), linkURL, aid.Tag)
	})
	flags.addTo(command)
	command.Flags().Func("expires", "last `day` of access, as YYYY-MM-DD in local time, or a time", func(text string) (err error) {
		aid.ExpiresAt, err = parseFutureExpiry(text)
		return err
	})
	addNameListFlag(command.Flags(), &aid.Groups, "group", "groups of every contractor, besides those in the file")
	addLinkFlag(command, &linkURL)
	return command
}

func endMutualAid(s *adminSession, args []string) error {
	result, err := s.client.EndMutualAid(s.ctx, args[0])
	return s.printResponse(err, result, func(w io.Writer) {
		if result.IsRepeated {
			fmt.Fprintln(w, "an earlier attempt has ended the mutual aid; `ringtalk audit` lists the deleted handsets")
			return
		}
		fmt.Fprintf(w, "%d handsets are revoked, deleted and removed from their groups\n", len(result.Deleted))
		if len(result.Kept) > 0 {
			fmt.Fprintln(w, "kept, because they have no expiry date:", strings.Join(result.Kept, ", "))
		}
	})
}

func addLinkFlag(command *cobra.Command, linkURL *string) {
	command.Flags().StringVar(linkURL, "link-url", "", "base `URL` that the cards lead to (default: the first --url)")
}

func newCardsCommand() *cobra.Command {
	var linkURL string
	command := newAdminCommand(cobra.Command{
		Use: "cards CODES_FILE", Short: "Write a printable page with a QR code for each unused code of an import",
		Args: cobra.ExactArgs(1),
	}, func(s *adminSession, args []string) error {
		if _, err := os.Stat(args[0]); err != nil {
			return err
		}
		return writeCards(s, roster.CodeFile{Path: args[0]}, linkURL)
	})
	addLinkFlag(command, &linkURL)
	return command
}

// writeCards writes the page beside codeFile, for the handsets with one of the tags or for all.
func writeCards(s *adminSession, codeFile roster.CodeFile, linkURL string, tags ...string) error {
	linkURL = cmp.Or(linkURL, s.config.URLs[0])
	if !strings.HasPrefix(linkURL, "https://") && !strings.HasPrefix(linkURL, "http://") {
		return fmt.Errorf("--link-url is %q, expected https://HOST:PORT", linkURL)
	}
	codes, err := codeFile.ReadCodes()
	if err != nil {
		return err
	}
	handsets, err := s.client.ListHandsets(s.ctx, tags...)
	if err != nil {
		return err
	}
	page, cardCount, err := roster.RenderCards(handsets, codes, linkURL)
	if err != nil {
		return err
	}
	path := strings.TrimSuffix(strings.TrimSuffix(codeFile.Path, filepath.Ext(codeFile.Path)), "-codes") + "-cards.html"
	if err := identity.WriteSecretFile(path, page); err != nil {
		return err
	}
	// Under --json, standard output has only the plan.
	fmt.Fprintf(s.command.ErrOrStderr(), "wrote %d sign-in cards to %s; print it from a browser\n", cardCount, path)
	return nil
}
