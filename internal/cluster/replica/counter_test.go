package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"ringtalk/internal/base/wire"
)

const (
	testModule       = wire.ModuleFloor
	counterStateSize = 12
)

// commandHistory detects two replicas that apply different commands at the same count.
type commandHistory struct {
	commandCount uint64
	checksums    map[historyKey]uint32
	violations   []string
}

type historyKey struct {
	rangeID           wire.RangeID
	generation, count uint64
}

func newCommandHistory() *commandHistory { return &commandHistory{checksums: map[historyKey]uint32{}} }

func (h *commandHistory) createCommand() []byte {
	h.commandCount++
	return binary.BigEndian.AppendUint64(nil, h.commandCount)
}

// counter is a StateMachine that counts its commands and keeps a checksum of their sequence.
type counter struct {
	replica  *Range
	history  *commandHistory
	count    uint64
	checksum uint32
	// lastCommand lets a test enlarge the snapshot.
	lastCommand []byte
	isClosed    bool
}

func getCounter(r *Range) *counter { return r.stateMachines[0].(*counter) }

func decodeCount(result []byte) uint64 {
	if len(result) == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(result)
}

func (c *counter) Apply(command []byte) []byte {
	c.count, c.checksum, c.lastCommand = c.count+1, crc32.Update(c.checksum, crc32.IEEETable, command), command
	key := historyKey{c.replica.ID(), c.replica.Generation(), c.count}
	if expected, isRecorded := c.history.checksums[key]; isRecorded && expected != c.checksum {
		c.history.violations = append(c.history.violations, fmt.Sprintf("replicas diverge at %+v", key))
	}
	c.history.checksums[key] = c.checksum
	return c.Query(nil)
}

func (c *counter) Query([]byte) []byte { return binary.BigEndian.AppendUint64(nil, c.count) }

func (c *counter) Snapshot() []byte {
	return append(binary.BigEndian.AppendUint32(c.Query(nil), c.checksum), c.lastCommand...)
}

func (c *counter) Restore(state []byte) error {
	if len(state) < counterStateSize {
		return errors.New("truncated counter state")
	}
	c.count, c.checksum, c.lastCommand = decodeCount(state), binary.BigEndian.Uint32(state[8:]), state[counterStateSize:]
	return nil
}

func (c *counter) HandleStatusChange() {
	if c.isClosed {
		c.history.violations = append(c.history.violations, "HandleStatusChange after Close")
	}
}

func (c *counter) Close() { c.isClosed = true }
