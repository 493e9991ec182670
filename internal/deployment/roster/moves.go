package roster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

// An incident's member whose record is without a selected group or tag for an instant leaves the incident, and loses
// its earlier bursts. An import therefore removes none of its groups or tags until its record has its new groups.

const (
	moveTimeout      = time.Minute
	movePollInterval = 250 * time.Millisecond
)

func (p Plan) isMoved(handset string) bool { return len(p.addedGroups[handset]) > 0 }

// splitMoves returns the changes that can be applied at once, and those that must follow waitForAddedGroups.
func (p Plan) splitMoves() (immediate, deferred Plan) {
	for _, change := range p.Handsets {
		if p.isMoved(change.Name) && change.Tags != nil {
			deferred.Handsets = append(deferred.Handsets, directory.HandsetChange{
				Mode: directory.ModeUpdate, Name: change.Name, Tags: change.Tags,
			})
			change.Tags = nil
		}
		immediate.Handsets = append(immediate.Handsets, change)
	}
	for _, change := range p.Groups {
		removed, removal := change.RemovedMembers, directory.GroupChange{Mode: directory.ModeUpdate, Name: change.Name}
		change.RemovedMembers = nil
		for _, name := range removed {
			if p.isMoved(name) {
				removal.RemovedMembers = append(removal.RemovedMembers, name)
			} else {
				change.RemovedMembers = append(change.RemovedMembers, name)
			}
		}
		if len(change.Members)+len(change.RemovedMembers) > 0 {
			immediate.Groups = append(immediate.Groups, change)
		}
		if len(removal.RemovedMembers) > 0 {
			deferred.Groups = append(deferred.Groups, removal)
		}
	}
	return immediate, deferred
}

// waitForAddedGroups polls the handsets' records, which the groups' ranges update asynchronously.
func (p Plan) waitForAddedGroups(ctx context.Context, client *admin.Client) error {
	lacksGroup := func(handset admin.Handset) bool {
		return slices.ContainsFunc(p.addedGroups[handset.Name], func(group string) bool {
			return !slices.Contains(handset.Groups, group)
		})
	}
	for deadline := time.Now().Add(moveTimeout); ; time.Sleep(movePollInterval) {
		handsets, err := client.ListHandsets(ctx)
		index := slices.IndexFunc(handsets, lacksGroup)
		if err != nil || index < 0 {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the record of handset %q lacks a new group after %s", handsets[index].Name, moveTimeout)
		}
	}
}
