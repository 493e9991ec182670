package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/incident"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/status"
)

// findOpenSubstitute returns the incident that is open under a substitute of name, or an empty string.
func findOpenSubstitute(s *adminSession, name string) string {
	list, _ := s.client.ListIncidents(s.ctx) // Without an answer, the result of the command for name remains.
	for _, substitute := range incident.ListSubstituteNames(name) {
		if slices.ContainsFunc(list.Incidents, func(open directory.GroupInfo) bool { return open.Name == substitute }) {
			return substitute
		}
	}
	return ""
}

// withOpenSubstitute adapts a command whose first argument names a group. If none has that name, or its range does not
// answer, it repeats the command for the incident that is open under a substitute of it.
func withOpenSubstitute(run func(*adminSession, []string) error) func(*adminSession, []string) error {
	return retryWithSubstitute(run, true)
}

// withChangedSubstitute is withOpenSubstitute for a change. A range that does not answer may have a group of that name,
// which success would claim to have changed, so the error then names the substitute.
func withChangedSubstitute(run func(*adminSession, []string) error) func(*adminSession, []string) error {
	return retryWithSubstitute(run, false)
}

func retryWithSubstitute(run func(*adminSession, []string) error, retriesIfUnavailable bool) func(*adminSession, []string) error {
	return func(s *adminSession, args []string) error {
		err := run(s, args)
		isUnavailable := httpapi.GetStatus(err) == http.StatusServiceUnavailable
		if !isUnavailable && httpapi.GetStatus(err) != http.StatusNotFound {
			return err
		}
		switch substitute := findOpenSubstitute(s, args[0]); {
		case substitute == "":
			return err
		case isUnavailable && !retriesIfUnavailable:
			return fmt.Errorf("%w; to change the incident that was opened under this name, pass %q", err, substitute)
		default:
			return runWithSubstitute(s, run, args, substitute)
		}
	}
}

func runWithSubstitute(s *adminSession, run func(*adminSession, []string) error, args []string, substitute string) error {
	fmt.Fprintf(s.command.ErrOrStderr(), "using the incident %q in place of %q\n", substitute, args[0])
	return run(s, append([]string{substitute}, args[1:]...))
}

// fetchGroupStatus calls fetch for name. Without a majority or an emergency there, it prefers an open substitute.
func fetchGroupStatus(s *adminSession, name string, fetch func(context.Context, string) (status.Group, error)) (status.Group, error) {
	own, err := fetch(s.ctx, name)
	if err != nil || own.HasMajority || len(own.Emergencies) > 0 {
		return own, err
	}
	substitute := findOpenSubstitute(s, name)
	if substitute == "" {
		return own, nil
	}
	fmt.Fprintf(s.command.ErrOrStderr(), "using the incident %q, because the range of %q has no majority\n", substitute, name)
	return fetch(s.ctx, substitute)
}

// withRecordedSubstitute is withOpenSubstitute for the arguments GROUP TOKEN, and includes the closed incidents. Each
// name has tokens of its own, so the burst of a substitute is the answer only if the servers know that no group has had the name.
func withRecordedSubstitute(run func(*adminSession, []string) error) func(*adminSession, []string) error {
	return func(s *adminSession, args []string) error {
		err := run(s, args)
		if status := httpapi.GetStatus(err); status != http.StatusNotFound && status != http.StatusServiceUnavailable {
			return err
		}
		token, _ := parseToken(args[1]) // run has accepted it.
		names := listRecordedSubstitutes(s, args[0], token)
		if len(names) == 0 {
			return err
		}
		if refusal, _ := errors.AsType[*httpapi.Error](err); len(names) > 1 || refusal.Reason != string(apierror.ReasonGroupUnknown) {
			return fmt.Errorf("%w; for the burst of an incident that was opened under this name, pass one of %q", err, names)
		}
		return runWithSubstitute(s, run, args, names[0])
	}
}

// listRecordedSubstitutes returns the substitutes of name that have a recording with token.
func listRecordedSubstitutes(s *adminSession, name string, token uint64) []string {
	names := incident.ListSubstituteNames(name)
	var requests errgroup.Group
	for index, substitute := range names {
		requests.Go(func() error {
			if _, err := s.client.FetchRecording(s.ctx, substitute, token); err != nil {
				names[index] = ""
			}
			return nil
		})
	}
	_ = requests.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// listAuditWithSubstitutes is ListAudit that includes the substitutes of filter.Target.
func listAuditWithSubstitutes(s *adminSession, filter audit.Filter) ([]audit.Entry, error) {
	if filter.Target == "" {
		return s.client.ListAudit(s.ctx, filter)
	}
	targets := append(incident.ListSubstituteNames(filter.Target), filter.Target)
	lists := make([][]audit.Entry, len(targets))
	var requests errgroup.Group
	requests.SetLimit(nameCheckConcurrency)
	for index, target := range targets {
		requests.Go(func() (err error) {
			own := filter
			own.Target = target
			lists[index], err = s.client.ListAudit(s.ctx, own)
			return err
		})
	}
	err := requests.Wait()
	entries := append([]audit.Entry{}, slices.Concat(lists...)...)
	slices.SortFunc(entries, func(a, b audit.Entry) int { return strings.Compare(string(b.ID), string(a.ID)) })
	return slices.CompactFunc(entries, func(a, b audit.Entry) bool { return a.ID == b.ID }), err
}
