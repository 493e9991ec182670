package checker

import "ringtalk/internal/testing/history"

// addOrder adds the burst as an order, of which c loses lostCount frames. b acknowledges it, and the talker gets status.
func (b *historyBuilder) addOrder(lostCount uint32, status history.OrderStatus) {
	b.addLossyBurst(lostCount)
	b.addRecord(history.TypeOrderAcknowledged, 4500, "b").Token = 1
	b.addRecord(history.TypeOrderAnswerStored, 4700, "b").Token = 1
	record := b.addRecord(history.TypeOrderStatus, 8000, "a")
	record.Token, record.EndTime, record.Status = 1, 8100*millisecond, &status
}

var orderCases = []ruleCase{
	{"status counts a listener that lost a frame", ruleOverstatedOrder, func(b *historyBuilder, violates bool) {
		b.addOrder(selectValue[uint32](violates, 1, 0), history.OrderStatus{HeardCount: 2, AcknowledgedCount: 1})
	}},
	{"status invents an acknowledgement", ruleOverstatedOrder, func(b *historyBuilder, violates bool) {
		b.addOrder(0, history.OrderStatus{AcknowledgedCount: selectValue(violates, 2, 1)})
	}},
	{"status lacks a stored acknowledgement", ruleLostAcknowledgement, func(b *historyBuilder, violates bool) {
		b.addOrder(0, history.OrderStatus{IsPartial: !violates})
	}},
	{"one erased disk loses an acknowledgement", ruleLostAcknowledgement, func(b *historyBuilder, violates bool) {
		b.addOrder(0, history.OrderStatus{})
		b.addFault(6000, 7000, "wipe").Targets = selectValue(violates, []string{"s1"}, []string{"s1", "s2"})
		b.addRestriction(6000, 6500, history.ActionRestore, "")
	}},
	{"an erased site loses an acknowledgement", ruleLostAcknowledgement, func(b *historyBuilder, violates bool) {
		b.addOrder(0, history.OrderStatus{AcknowledgedCount: selectValue(violates, 0, 1)})
		b.addFault(6000, 7000, "wipe").Targets = []string{"s1", "s2"}
	}},
	{"an acknowledgement after an erased majority is lost", ruleLostAcknowledgement, func(b *historyBuilder, violates bool) {
		b.addOrder(0, history.OrderStatus{})
		erasedAt := selectValue[history.Time](violates, 4000, 4600)
		b.addFault(erasedAt, 7000, "wipe").Targets = []string{"s1", "s2"}
		b.addRestriction(erasedAt, 6500, history.ActionRestore, "")
	}},
}
