package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/deployment/roster"
)

const confirmationTitle = "changes that need --confirm"

// rosterImport holds the flags of the commands that import a file.
type rosterImport struct {
	codesPath, encoding     string
	mapping                 roster.Mapping
	isDryRun, reissuesCodes bool
	isConfirmed             bool
	unlisted                roster.UnlistedPolicy
	// completeRows may change the rows before they are compared with the directory.
	completeRows func([]roster.Row, roster.Snapshot) error
}

func init() {
	flags := &rosterImport{completeRows: func([]roster.Row, roster.Snapshot) error { return nil }}
	template := cobra.Command{
		Use: "import FILE", Short: "Make handsets and memberships agree with a CSV file", Args: cobra.ExactArgs(1),
	}
	importCommand := newAdminCommand(template, func(s *adminSession, args []string) error {
		return flags.importFile(s, args[0])
	})
	flags.addTo(importCommand)
	command := newParentCommand("roster", "Import and export handsets and memberships as CSV")
	command.AddCommand(importCommand, newCardsCommand(),
		newAdminCommand(cobra.Command{Use: "export", Short: "Print the roster as CSV", Args: cobra.NoArgs},
			exportRoster))
	rootCommand.AddCommand(command)
}

func (f *rosterImport) addTo(command *cobra.Command) {
	f.mapping = roster.Mapping{}
	flags := command.Flags()
	flags.BoolVar(&f.isDryRun, "dry-run", false, "show what would change; with --json, every change")
	flags.StringVar(&f.codesPath, "codes", "", "`file` to which enrollment codes are appended (default FILE with the ending -codes.csv)")
	flags.BoolVar(&f.reissuesCodes, "reissue-codes", false, "issue a new code for each pending handset that has no usable one in the codes file")
	flags.BoolVar(&f.unlisted.Revokes, "revoke-unlisted", false,
		"revoke the handsets that have no row: for an import, all but operators and those with an expiry date; for mutual aid, only those with the tag")
	flags.BoolVar(&f.isConfirmed, "confirm", false,
		"apply a file that lifts restrictions, revokes most handsets, or gives a member's name to a contractor")
	flags.StringVar(&f.encoding, "encoding", "utf-8", "encoding of a file without a byte order mark, such as windows-1252")
	flags.Func("column", "`COLUMN=HEADING` reads a column from another heading; repeat it to join headings, and omit HEADING to ignore the column", f.mapping.Add)
}

func (f *rosterImport) getCodeFile(path string) roster.CodeFile {
	return roster.CodeFile{Path: cmp.Or(f.codesPath, strings.TrimSuffix(path, filepath.Ext(path))+"-codes.csv")}
}

func (f *rosterImport) importFile(s *adminSession, path string) error {
	codes := f.getCodeFile(path)
	plan, err := f.buildPlan(s, path, codes)
	if err != nil {
		return fmt.Errorf("import %s: nothing was applied:\n%w", path, err)
	}
	if f.isDryRun {
		return s.printResult(plan, func(w io.Writer) {
			printImportSummary(w, plan)
			fmt.Fprintln(w, "dry run: nothing was applied")
		})
	}
	if len(plan.Confirmations) > 0 && !f.isConfirmed {
		printSection(s.command.ErrOrStderr(), confirmationTitle, plan.Confirmations, strings.Clone)
		return fmt.Errorf("import %s: nothing was applied; check those changes, and repeat the command with --confirm", path)
	}
	if err := plan.Apply(s.ctx, s.client, codes); err != nil {
		return fmt.Errorf("import %s is incomplete; run it again with --reissue-codes to finish: %w", path, err)
	}
	return s.printResult(plan, func(w io.Writer) {
		printImportSummary(w, plan)
		if plan.Summary.CodesIssued > 0 {
			fmt.Fprintln(w, "the enrollment codes are in", codes.Path)
		}
	})
}

func (f *rosterImport) buildPlan(s *adminSession, path string, codes roster.CodeFile) (roster.Plan, error) {
	content, err := roster.ReadFile(path)
	if err != nil {
		return roster.Plan{}, err
	}
	parsed, err := roster.Parse(content, f.encoding, f.mapping)
	if err != nil {
		return roster.Plan{}, err
	}
	for _, column := range parsed.IgnoredColumns {
		fmt.Fprintf(s.command.ErrOrStderr(), "warning: column %q is unknown and is ignored\n", column)
	}
	storedCodes, err := codes.ReadCodes()
	if err != nil {
		return roster.Plan{}, err
	}
	current, err := roster.FetchSnapshot(s.ctx, s.client)
	if err == nil {
		err = f.completeRows(parsed.Rows, current)
	}
	if err != nil {
		return roster.Plan{}, err
	}
	needsCode := func(handset string) bool {
		return f.reissuesCodes && !storedCodes[handset].IsUsable(current.GetHandset(handset))
	}
	plan, err := roster.BuildPlan(parsed.Rows, current, f.unlisted.ContractorTag, needsCode)
	if f.unlisted.Importer = s.config.Credentials.Name; err == nil {
		err = plan.Check(parsed.Rows, current, f.unlisted.Importer)
	}
	if err == nil {
		err = plan.AddUnlisted(parsed.Rows, current, f.unlisted)
	}
	return plan, err
}

func printImportSummary(w io.Writer, plan roster.Plan) {
	summary := plan.Summary
	fmt.Fprintf(w, "handsets:\t%d listed, %d created, %d updated\n",
		summary.Rows, summary.HandsetsCreated, summary.HandsetsUpdated)
	fmt.Fprintf(w, "enrollment codes:\t%d issued\n", summary.CodesIssued)
	fmt.Fprintf(w, "groups:\t%d created\n", summary.GroupsCreated)
	fmt.Fprintf(w, "memberships:\t%d added, %d modified, %d removed\n",
		summary.MembershipsAdded, summary.MembershipsModified, summary.MembershipsRemoved)
	for _, promotion := range plan.Promotions {
		fmt.Fprintf(w, "granted to\t%s\n", promotion)
	}
	for _, removal := range plan.Removals {
		fmt.Fprintf(w, "removed from\t%s\n", removal)
	}
	printSection(w, confirmationTitle, plan.Confirmations, strings.Clone)
	printSection(w, "WARNING: listed handsets that cannot work as their row says", plan.Warnings, strings.Clone)
	printSection(w, fmt.Sprintf("%d handsets have no row and are revoked", len(plan.Revoked)),
		plan.Revoked, strings.Clone)
	title := fmt.Sprintf("%d handsets have no row and keep their access (see --revoke-unlisted)", len(plan.Unlisted))
	printSection(w, title, plan.Unlisted, strings.Clone)
}

func exportRoster(s *adminSession, _ []string) error {
	current, err := roster.FetchSnapshot(s.ctx, s.client)
	if err != nil {
		return err
	}
	if s.isJSON {
		return s.printResult(current.ExportRows(), nil)
	}
	return roster.Write(s.command.OutOrStdout(), current.ExportRows())
}
