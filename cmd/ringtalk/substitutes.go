package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory/incident"
	"ringtalk/internal/network/httpapi"
)

// withOpenSubstitute adapts a command whose first argument names a group. If none has that name, it repeats the command
// for the incident that is open under a substitute of it.
func withOpenSubstitute(run func(*adminSession, []string) error) func(*adminSession, []string) error {
	return func(s *adminSession, args []string) error {
		err := run(s, args)
		if httpapi.GetStatus(err) != http.StatusNotFound {
			return err
		}
		open, incidentErr := s.client.GetIncident(s.ctx, args[0])
		if incidentErr != nil || open.Name == args[0] {
			return err
		}
		return run(s, append([]string{open.Name}, args[1:]...))
	}
}

// withRecordedSubstitute is withOpenSubstitute for the arguments GROUP TOKEN, and includes the closed incidents.
func withRecordedSubstitute(run func(*adminSession, []string) error) func(*adminSession, []string) error {
	return func(s *adminSession, args []string) error {
		err := run(s, args)
		if httpapi.GetStatus(err) != http.StatusNotFound {
			return err
		}
		token, _ := parseToken(args[1]) // run has accepted it.
		names := incident.ListSubstituteNames(args[0])
		var requests errgroup.Group
		for index, name := range names {
			requests.Go(func() error {
				if _, err := s.client.FetchRecording(s.ctx, name, token); err != nil {
					names[index] = ""
				}
				return nil
			})
		}
		_ = requests.Wait()
		switch names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) {
		case 0:
			return err
		case 1:
			return run(s, append(names, args[1:]...))
		default:
			return fmt.Errorf("token %d is in the incidents %s; name one of them", token, strings.Join(names, ", "))
		}
	}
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
