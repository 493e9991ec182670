package admin

import (
	"context"
	"slices"

	"ringtalk/internal/cluster/directory"
)

// RepairMemberships copies to the handsets' records the memberships that they lack after a restore or a recovery. It
// needs every range, so a failure goes into the report.
func (a *AccessCorrector) RepairMemberships(ctx context.Context) {
	a.repairErr = a.client.resendMissingMemberships(ctx)
}

func (c *Client) resendMissingMemberships(ctx context.Context) error {
	groups, err := c.ListGroupsWithMembers(ctx)
	if err != nil {
		return err
	}
	handsets, err := c.ListHandsets(ctx)
	if err != nil {
		return err
	}
	groupsByHandset := map[string][]string{}
	for _, handset := range handsets {
		groupsByHandset[handset.Name] = handset.Groups
	}
	var changes []directory.GroupChange
	for _, group := range groups {
		var missing []string
		for _, member := range group.Members {
			if _, isCopied := slices.BinarySearch(groupsByHandset[member.Name], group.Name); !isCopied {
				missing = append(missing, member.Name)
			}
		}
		change := directory.GroupChange{Mode: directory.ModeUpdate, Name: group.Name}
		for change.ResentMembers = range slices.Chunk(missing, maxBatchMembers) {
			changes = append(changes, change)
		}
	}
	return c.PutGroups(ctx, changes)
}
