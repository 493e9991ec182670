package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

const (
	// nameCheckTimeout keeps a handset's range that has no majority from delaying the change of a group.
	nameCheckTimeout     = 3 * time.Second
	nameCheckConcurrency = 8
)

// changeGroup applies change and names its members that are no handsets. Such a member is valid, because its
// handset may be added later, unless it is another spelling of an existing handset.
func changeGroup(s *adminSession, change directory.GroupChange, outcome string) error {
	unknownNames, err := listUnknownMembers(s, change.Members)
	if err == nil {
		err = s.client.ChangeGroup(s.ctx, change)
	}
	if err != nil || len(unknownNames) == 0 {
		return s.confirmChange(err, "group", change.Name, outcome)
	}
	warning := fmt.Sprintf("no handset is named %s; run 'ringtalk handset add', or 'member remove' for a misspelled name",
		strings.Join(unknownNames, ", "))
	result := map[string]string{"group": change.Name, "outcome": outcome, "warning": warning}
	return s.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "group %q %s\n", change.Name, outcome)
		fmt.Fprintln(s.command.ErrOrStderr(), "warning:", warning)
	})
}

// listUnknownMembers omits the names whose range does not answer within nameCheckTimeout.
func listUnknownMembers(s *adminSession, members []directory.MemberSpec) ([]string, error) {
	ctx, cancel := context.WithTimeout(s.ctx, nameCheckTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(nameCheckConcurrency)
	names := make([]string, len(members))
	for index, member := range members {
		group.Go(func() error {
			handset, err := s.client.GetHandset(ctx, member.Name)
			isNewName := httpapi.GetStatus(err) == http.StatusNotFound
			if isNewName || handset.State == directory.StateUndefined && !handset.IsConnected {
				names[index] = member.Name
			}
			if isNewName {
				return checkSpelling(ctx, s, member.Name)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), err
}

// checkSpelling refuses a name that differs from a handset's only in case or separators.
func checkSpelling(ctx context.Context, s *adminSession, name string) error {
	words := splitName(name)
	result, _ := s.client.SearchHandsets(ctx, strings.Join(words, " ")) // Without an answer, the warning remains.
	for _, match := range result.Matches {
		if match.Name != name && slices.Equal(splitName(match.Name), words) {
			return fmt.Errorf("handset %q does not exist, but %q does; correct the name, or first run 'ringtalk handset add'",
				name, match.Name)
		}
	}
	return nil
}

var nameWordPattern = regexp.MustCompile(`[\pL\pM]+|\pN+`)

// splitName returns the runs of letters and of digits in name, in lower case.
func splitName(name string) []string { return nameWordPattern.FindAllString(strings.ToLower(name), -1) }
