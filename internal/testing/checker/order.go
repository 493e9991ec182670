package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

const (
	// A status may be reused for statusAgePerMember, and may have been requested up to statusQueryDuration before that.
	statusAgePerMember  = 25 * time.Microsecond
	statusQueryDuration = time.Second
	// The deadlines after the release at which the talker's status should count every listener that heard the order.
	dueStatusDeadline  = 2 * time.Second
	lateStatusDeadline = 5 * time.Second
)

// OrderFigures measures the orders whose talkers got a status.
type OrderFigures struct {
	Count int `json:"count"`
	// HeardPairs counts the listeners that played a whole order. The other two count those that a status had reported
	// to the talker 2 s and 5 s after the release.
	HeardPairs       int `json:"heard_pairs"`
	ReportedWithin2s int `json:"reported_within_2_s"`
	ReportedWithin5s int `json:"reported_within_5_s"`
}

func (f OrderFigures) String() string {
	return fmt.Sprintf("%d; of %d listeners that heard one, the talker knew %d after 2 s and %d after 5 s",
		f.Count, f.HeardPairs, f.ReportedWithin2s, f.ReportedWithin5s)
}

// orderHistory has the answers to one order, with each handset's earliest time, and the statuses of its talker.
type orderHistory struct {
	acknowledgedAt, storedAt map[string]history.Time
	statuses                 []orderStatus
}

type orderStatus struct {
	interval
	history.OrderStatus
}

func (g *groupHistory) addOrderRecord(record *history.Record) {
	if g.orders == nil {
		g.orders = map[uint64]*orderHistory{}
	}
	order := getOrCreate(g.orders, record.Token, func() *orderHistory {
		return &orderHistory{acknowledgedAt: map[string]history.Time{}, storedAt: map[string]history.Time{}}
	})
	times := order.acknowledgedAt
	if record.Type == history.TypeOrderAnswerStored {
		times = order.storedAt
	}
	if earlier, isKnown := times[record.Handset]; record.Status != nil {
		order.statuses = append(order.statuses, orderStatus{interval{record.Time, record.EndTime}, *record.Status})
	} else if !isKnown || record.Time < earlier {
		times[record.Handset] = record.Time
	}
}

func countTimesUntil(times map[string]history.Time, end history.Time) (count int) {
	for _, instant := range times {
		if instant <= end {
			count++
		}
	}
	return count
}

// checkOrders requires that a status claims nothing that did not happen, and has each confirmed acknowledgement.
func (a *analysis) checkOrders(group *groupHistory) {
	for _, token := range slices.Sorted(maps.Keys(group.orders)) {
		order, hold := group.orders[token], group.holdsByToken[token]
		if hold == nil || len(order.statuses) == 0 {
			continue
		}
		// The final burst of a talker that was killed can lack its last frames.
		heardCount, playingCount := group.countListeners(token, hold.frameCount)
		maxHeardCount := playingCount
		if hold.endReason == handset.ReasonReleased {
			maxHeardCount = heardCount
		}
		dueCount, lateCount := 0, 0
		for _, status := range order.statuses {
			a.checkOrderStatus(group, token, status, maxHeardCount)
			if delay := (status.end - hold.endTime).Duration(); delay <= dueStatusDeadline {
				dueCount, lateCount = status.HeardCount, max(lateCount, status.HeardCount)
			} else if delay <= lateStatusDeadline {
				lateCount = max(lateCount, status.HeardCount)
			}
		}
		figures := &a.report.Orders
		figures.Count, figures.HeardPairs = figures.Count+1, figures.HeardPairs+heardCount
		figures.ReportedWithin2s += min(dueCount, heardCount)
		figures.ReportedWithin5s += min(lateCount, heardCount)
	}
}

func (a *analysis) checkOrderStatus(group *groupHistory, token uint64, status orderStatus, maxHeardCount int) {
	order := group.orders[token]
	acknowledgedCount := countTimesUntil(order.acknowledgedAt, status.end+a.clockError)
	if status.HeardCount > maxHeardCount || status.AcknowledgedCount > acknowledgedCount {
		a.addViolation(ruleOverstatedOrder, status.end,
			"the status of token %d of %s says that %d heard and %d acknowledged it, but at most %d and %d did",
			token, group.name, status.HeardCount, status.AcknowledgedCount, maxHeardCount, acknowledgedCount)
	}
	maxAge := history.ConvertDuration(time.Duration(status.MemberCount)*statusAgePerMember + statusQueryDuration)
	erasedAt, storedCount := a.findErasureOfBothCopies(group, status.end), 0
	for name, storedAt := range order.storedAt {
		if storedAt <= status.start-maxAge-a.clockError && order.acknowledgedAt[name] >= erasedAt {
			storedCount++
		}
	}
	if !status.IsPartial && status.AcknowledgedCount < storedCount {
		a.addViolation(ruleLostAcknowledgement, status.end,
			"the status of token %d of %s has %d acknowledgements, but %d were confirmed as stored",
			token, group.name, status.AcknowledgedCount, storedCount)
	}
}

// findErasureOfBothCopies returns the last time before end at which a majority of a range was erased, or zero. P7 covers
// the loss of one site, which needs no recovery however many disks it has.
func (a *analysis) findErasureOfBothCopies(group *groupHistory, end history.Time) (erasedAt history.Time) {
	recoveries := a.listRestrictions(&handsetHistory{}, group, history.ActionRestore)
	for _, f := range a.faults.scheduled {
		if f.Action == string(workload.ActionWipe) && len(f.Targets) > 1 && f.Time < end &&
			slices.ContainsFunc(recoveries, f.window.overlaps) {
			erasedAt = max(erasedAt, f.Time+a.clockError)
		}
	}
	return erasedAt
}

// countListeners returns how many members played at least frameCount frames of a burst, and how many played any.
func (g *groupHistory) countListeners(token uint64, frameCount int) (heardCount, playingCount int) {
	for _, listener := range g.sortedMembers {
		playedCount := 0
		first, _ := slices.BinarySearchFunc(listener.runs, token, func(run playRun, token uint64) int {
			return cmp.Compare(run.token, token)
		})
		for index := first; index < len(listener.runs) && listener.runs[index].token == token; index++ {
			playedCount += listener.runs[index].countFrames()
		}
		if playedCount > 0 {
			playingCount++
		}
		if playedCount >= max(frameCount, 1) {
			heardCount++
		}
	}
	return heardCount, playingCount
}
