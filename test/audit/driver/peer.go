package driver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"

	"ringtalk/test/audit/record"
)

// PeerCommand is the argument that makes Config.PeerDriver call RunPeer.
const PeerCommand = "peer"

// runPeerProcess runs Config.PeerDriver, and adds its entries to the record.
func (d *driver) runPeerProcess(ctx context.Context) error {
	input, err := json.Marshal(d)
	command := exec.CommandContext(ctx, d.PeerDriver, PeerCommand)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, pipeErr := command.StdoutPipe()
	if err := errors.Join(err, pipeErr, command.Start()); err != nil {
		return err
	}
	for decoder := json.NewDecoder(output); decoder.More(); {
		var entry record.Entry
		if err := decoder.Decode(&entry); err != nil {
			return errors.Join(err, command.Cancel(), command.Wait())
		}
		d.recordEntry(entry)
	}
	return command.Wait()
}

// RunPeer runs every second handset of the run that input describes, and writes their entries to output.
func RunPeer(ctx context.Context, input io.Reader, output io.Writer) error {
	d := &driver{writer: record.NewWriter(output), isPeer: true}
	if err := json.NewDecoder(input).Decode(d); err != nil {
		return err
	}
	d.members = buildPopulation(d.Config)
	for index, m := range d.members {
		if d.isLocal(index) {
			d.recordEntry(record.Entry{Kind: record.Peer, Time: d.getTime(), Handset: m.name})
		}
	}
	return errors.Join(d.runTasks(ctx, d.startHandsets), d.writer.Flush())
}

// isLocal reports whether this process runs the handset of the member with memberIndex.
func (d *driver) isLocal(memberIndex int) bool {
	return d.PeerDriver == "" || (memberIndex%2 == 1) == d.isPeer
}
