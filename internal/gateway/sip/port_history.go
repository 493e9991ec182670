package sip

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"ringtalk/client"
)

// maxEndedUses bounds the portUses of one account whose calls have ended.
const maxEndedUses = 1024

// portUse is a call whose phone may send to Port and the next one. It lasts until the phone confirms the call's end.
type portUse struct {
	Port uint16 `json:"port"`
	// Source and SSRC are those of the call's latest RTP stream. Source is invalid before the first packet.
	Source netip.AddrPort `json:"source"`
	SSRC   uint32         `json:"ssrc"`
	// OfferedPorts are the latest ones of the phone's SDP, for audio and for floor control.
	OfferedPorts [2]uint16 `json:"offered_ports"`

	account  string
	isActive bool
}

// hasPhonePort reports whether the call's phone has offered port, or has sent RTP from it.
func (u portUse) hasPhonePort(port uint16) bool {
	return port == u.Source.Port() || slices.Contains(u.OfferedPorts[:], port)
}

// portFile is the stored form of one account's portUses.
type portFile struct {
	Version int       `json:"version"`
	Uses    []portUse `json:"uses"`
}

// portHistory keeps a call from the ports of an earlier one whose phone may still send, also across a crash. Without SRTP
// and behind one NAT, nothing in a packet tells that phone from the caller. It is safe for concurrent use.
type portHistory struct {
	ports  PortRange
	logger *slog.Logger
	// changed has room for one request to save.
	changed chan struct{}

	mutex sync.Mutex
	// uses is ordered by age within each account.
	uses      []*portUse
	stores    map[string]client.AlarmStore
	isUnsaved map[string]bool
}

func newPortHistory(ports PortRange, logger *slog.Logger) *portHistory {
	return &portHistory{
		ports: ports, logger: logger, changed: make(chan struct{}, 1),
		stores: map[string]client.AlarmStore{}, isUnsaved: map[string]bool{},
	}
}

// loadAccount precedes the first call. An unreadable store counts as empty, because calls must not depend on the disk.
func (h *portHistory) loadAccount(account string, store client.AlarmStore) {
	var file portFile
	content, err := store.Load()
	if len(content) > 0 {
		err = json.Unmarshal(content, &file)
	}
	if h.stores[account] = store; err != nil {
		h.logger.Error("cannot read the media ports of earlier calls", "user", account, "error", err)
	}
	for _, use := range file.Uses {
		use.account = account
		h.uses = append(h.uses, &use)
	}
}

// listCandidates returns the even ports in order of preference: those without a use, those that only account has used,
// and then the others.
func (h *portHistory) listCandidates(account string) []uint16 {
	ranks := map[uint16]int{}
	h.mutex.Lock()
	for _, use := range h.uses {
		if ranks[use.Port] = max(ranks[use.Port], 1); use.account != account {
			ranks[use.Port] = 2
		}
	}
	h.mutex.Unlock()
	var byRank [3][]uint16
	pairCount := (int(h.ports.Last) - int(h.ports.First) + 1) / 2
	firstPair := rand.IntN(pairCount)
	for index := range pairCount {
		port := h.ports.First + uint16(2*((firstPair+index)%pairCount))
		byRank[ranks[port]] = append(byRank[ranks[port]], port)
	}
	return slices.Concat(byRank[:]...)
}

// beginUse also returns the calls of other accounts whose streams may still arrive at port. Those of account are
// omitted, because a phone that dials again may keep its SSRC.
func (h *portHistory) beginUse(account string, port uint16) (added *portUse, foreign []portUse) {
	added = &portUse{Port: port, account: account, isActive: true}
	h.updateUse(added, func() {
		endedCount := 0
		for index, use := range slices.Backward(h.uses) {
			if use.account != account && use.Port == port && use.Source.IsValid() {
				foreign = append(foreign, *use)
			} else if use.account == account && !use.isActive {
				if endedCount++; endedCount > maxEndedUses {
					h.uses = slices.Delete(h.uses, index, index+1)
				}
			}
		}
		h.uses = append(h.uses, added)
	})
	return added, foreign
}

func (h *portHistory) setStream(use *portUse, stream streamID) {
	h.updateUse(use, func() { use.Source, use.SSRC = stream.source, stream.ssrc })
}

// setOfferedPorts keeps the previous port of a stream that is disabled, whose port is zero.
func (h *portHistory) setOfferedPorts(use *portUse, audioPort, floorPort uint16) {
	h.updateUse(use, func() {
		use.OfferedPorts = [2]uint16{cmp.Or(audioPort, use.OfferedPorts[0]), cmp.Or(floorPort, use.OfferedPorts[1])}
	})
}

// endUse keeps ended if its phone may still send.
func (h *portHistory) endUse(ended *portUse, mayStillSend bool) {
	h.updateUse(ended, func() {
		ended.isActive = false
		h.uses = slices.DeleteFunc(h.uses, func(use *portUse) bool { return use == ended && !mayStillSend })
	})
}

func (h *portHistory) updateUse(use *portUse, update func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update()
	h.isUnsaved[use.account] = true
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

// saveChanges writes each change in the background, until ctx ends.
func (h *portHistory) saveChanges(ctx context.Context) {
	for isRunning, hasFailed := true, false; isRunning; {
		select {
		case <-h.changed:
		case <-ctx.Done():
			isRunning = false
		}
		for account, file := range h.takeUnsavedFiles() {
			content, _ := json.Marshal(file) // No field can fail.
			err := h.stores[account].Save(content)
			if err != nil && !hasFailed {
				h.logger.Error("cannot keep the calls' media ports across a restart", "user", account, "error", err)
			}
			hasFailed = err != nil
		}
	}
}

func (h *portHistory) takeUnsavedFiles() map[string]*portFile {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	files := map[string]*portFile{}
	for account := range h.isUnsaved {
		files[account] = &portFile{Version: 1}
	}
	for _, use := range h.uses {
		if file := files[use.account]; file != nil {
			file.Uses = append(file.Uses, *use)
		}
	}
	clear(h.isUnsaved)
	return files
}
