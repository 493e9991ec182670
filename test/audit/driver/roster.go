package driver

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"ringtalk/client"
	"ringtalk/test/audit/record"
)

const maxConcurrentEnrollments = 16

func (d *driver) enrollRoster(ctx context.Context) error {
	roster := []byte("name,role,groups,receive_only_groups,tags\n")
	for _, m := range d.members {
		roster = append(roster, m.formatRosterRow()...)
	}
	rosterPath, codesPath := filepath.Join(d.WorkDirectory, "roster.csv"), filepath.Join(d.WorkDirectory, "codes.csv")
	if err := os.WriteFile(rosterPath, roster, 0o600); err != nil {
		return err
	}
	for _, arguments := range [][]string{
		{"roster", "import", rosterPath, "--codes", codesPath, "--reissue-codes"},
		{"group", "set", busiestGroup, "--max-burst", busiestMaxBurst.String()},
	} {
		if _, err := d.runCommand(ctx, arguments...); err != nil {
			return err
		}
	}
	if err := d.enrollHandsets(ctx, codesPath); err != nil {
		return err
	}
	for _, m := range d.members {
		if m.group != "" && m.name != outsiderName {
			d.recordChange(record.Entry{Kind: record.Admit, Group: m.group, IsReceiveOnly: m.name == receiveOnlyName},
				m.name)
		}
	}
	return nil
}

func (d *driver) enrollHandsets(ctx context.Context, codesPath string) error {
	content, err := os.ReadFile(codesPath)
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err != nil {
		return fmt.Errorf("parse %s: %w", codesPath, err)
	}
	codes := map[string]string{}
	for _, row := range rows {
		codes[row[0]] = row[1]
	}
	enrollments, ctx := errgroup.WithContext(ctx)
	enrollments.SetLimit(maxConcurrentEnrollments)
	for _, m := range d.members {
		enrollments.Go(func() error {
			_, err := d.runCommand(ctx, "enroll", codes[m.name], d.getCredentialsPath(m))
			return err
		})
	}
	return enrollments.Wait()
}

func (d *driver) getCredentialsPath(m member) string {
	return filepath.Join(d.WorkDirectory, m.name+".credentials")
}

func (d *driver) loadCredentials() error {
	for _, m := range d.members {
		credentials, err := client.LoadCredentials(d.getCredentialsPath(m))
		if err != nil {
			return err
		}
		d.credentials = append(d.credentials, credentials)
	}
	return nil
}

// recordFinalMembers reads back what the confirmed changes should have left.
func (d *driver) recordFinalMembers(ctx context.Context) error {
	type named struct{ Name string }
	var groups []named
	if err := d.fetchJSON(ctx, &groups, "group", "list"); err != nil {
		return err
	}
	for _, group := range groups {
		var definition struct{ Members []named }
		if err := d.fetchJSON(ctx, &definition, "member", "list", group.Name); err != nil {
			return err
		}
		for _, listed := range definition.Members {
			d.recordEntry(record.Entry{Kind: record.Listed, Time: d.getTime(), Group: group.Name, Handset: listed.Name})
		}
	}
	return nil
}

func (d *driver) fetchJSON(ctx context.Context, result any, arguments ...string) error {
	output, err := d.runCommand(ctx, append(arguments, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, result)
}
