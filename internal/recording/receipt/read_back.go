package receipt

import (
	"maps"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/replication"
)

// maxReadBackCount bounds the bursts that are looked up for one handset's read-backs of an order.
const maxReadBackCount = 4

// addReadBackTalkers looks up the later bursts that handsets have named as their read-backs.
func (s *Service) addReadBackTalkers(e *evidence, done func()) {
	e.readBackTalkers = map[uint64]string{}
	isNamed := map[uint64]bool{}
	for _, receipts := range e.receipts {
		var tokens []uint64
		for _, receipt := range receipts {
			if e.info.IsOrder && receipt.IsAnswer() && receipt.ReadBackToken > e.info.Token {
				tokens = append(tokens, receipt.ReadBackToken)
			}
		}
		slices.Sort(tokens)
		tokens = slices.Compact(tokens)
		for _, token := range tokens[:min(len(tokens), maxReadBackCount)] {
			isNamed[token] = true
		}
	}
	rpc.VisitAll(slices.Sorted(maps.Keys(isNamed)), func(token uint64, finish func()) {
		key := ingest.NewBurstKey(wire.GroupID(e.info.Group), token, replication.AskStoresOrEveryone)
		s.Bursts.ListBursts(key, func(l *ingest.Listing) {
			if len(l.Bursts) > 0 && l.Bursts[0].Talker != "" {
				e.readBackTalkers[token] = l.Bursts[0].Talker
			} else if l.IsPartial {
				e.mayLackReadBacks = true
			}
			finish()
		})
	}, done)
}
