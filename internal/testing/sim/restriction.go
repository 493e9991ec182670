package sim

import (
	"time"

	"ringtalk/internal/testing/history"
)

// Restriction is a period in which an operator limits what a handset may do. The checker permits a
// refusal such as not_member, or a hold that ends as revoked, only during one.
type Restriction struct {
	cluster *Cluster
	record  history.Record
}

// BeginRestriction records that an operator asks for action, such as history.ActionRemove. An empty
// handsetName or groupName stands for all. The restriction lasts until End.
func (c *Cluster) BeginRestriction(action, handsetName, groupName string) *Restriction {
	c.Logger().Info("restriction begins", "action", action, "handset", handsetName, "group", groupName)
	restriction := &Restriction{c, history.Record{
		Type: history.TypeRestriction, Time: c.getHistoryTime(), Action: action, Handset: handsetName, Group: groupName,
	}}
	c.restrictions = append(c.restrictions, restriction)
	return restriction
}

// End records that the restriction has been lifted.
func (r *Restriction) End() {
	r.cluster.Logger().Info("restriction ends", "action", r.record.Action,
		"handset", r.record.Handset, "group", r.record.Group)
	r.record.EndTime = r.cluster.getHistoryTime()
}

// RecordGroupLimits tells the checker of a maximum burst or a queue limit other than the default,
// which zero stands for.
func (c *Cluster) RecordGroupLimits(groupName string, maxBurst time.Duration, queueLimit int) {
	c.sink.Add(&history.Record{
		Type: history.TypeGroupLimits, Time: c.getHistoryTime(), Group: groupName,
		MaxBurst: history.ConvertDuration(maxBurst), QueueLimit: queueLimit,
	})
}
