package workload

import (
	"bufio"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"ringtalk/internal/network/netem"
)

// Network describes the impairments of the handsets' links and the delay between sites.
type Network struct {
	HandsetDelay       Milliseconds `json:"handset_delay_ms"`
	HandsetJitter      Milliseconds `json:"handset_jitter_ms"`
	HandsetLossPercent float64      `json:"handset_loss_percent"`
	HandsetLossBurst   float64      `json:"handset_loss_burst"`
	DuplicatePercent   float64      `json:"duplicate_percent"`
	SiteDelay          Milliseconds `json:"site_delay_ms"`
	// HandsetOutage, if positive, makes HandsetLossPercent a share of the time, not of the packets.
	HandsetOutage Milliseconds `json:"handset_outage_ms"`
	HandsetTrace  TraceFiles   `json:"handset_trace"`
	DRX           DRX          `json:"drx"`
	NAT           NAT          `json:"nat"`
}

// TraceFiles names the netem.Trace of each direction, relative to the workload file.
type TraceFiles struct {
	Uplink   string `json:"uplink"`
	Downlink string `json:"downlink"`

	traces [2]netem.Trace
}

// DRX describes netem.DRX.
type DRX struct {
	Inactivity Milliseconds `json:"inactivity_ms" required:"true"`
	Cycle      Milliseconds `json:"cycle_ms" required:"true"`
}

// NAT describes a netem.NATProfile.
type NAT struct {
	FilteringFraction float64 `json:"filtering_fraction"`
	SymmetricFraction float64 `json:"symmetric_fraction"`
	Timeout           Seconds `json:"timeout_s"`
}

// defaultNATTimeout is the timeout of Linux for a UDP flow that is not yet a stream.
const defaultNATTimeout Seconds = 30

// BuildHandsetProfile returns the impairment of each direction of a handset's link.
func (n Network) BuildHandsetProfile() netem.Profile {
	profile := netem.Profile{
		Delay: n.HandsetDelay.Duration(), Jitter: n.HandsetJitter.Duration(), DuplicatePercent: n.DuplicatePercent,
	}
	if n.HandsetOutage == 0 {
		profile.LossPercent, profile.LossBurst = n.HandsetLossPercent, n.HandsetLossBurst
	}
	return profile
}

// BuildAccessProfile returns the impairments that add to those of Network.BuildHandsetProfile.
func (w *Workload) BuildAccessProfile() netem.AccessProfile {
	n := w.Network
	return netem.AccessProfile{
		Schedule: netem.Schedule{
			OutageMean: n.HandsetOutage.Duration(), OutageFraction: n.HandsetLossPercent / 100,
			Traces:   n.HandsetTrace.traces,
			HasHolds: slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Action == ActionStallLink }),
		},
		DRX: netem.DRX{Inactivity: n.DRX.Inactivity.Duration(), Cycle: n.DRX.Cycle.Duration()},
		NAT: netem.NATProfile{
			FilteringFraction: n.NAT.FilteringFraction, SymmetricFraction: n.NAT.SymmetricFraction,
			Timeout: n.NAT.Timeout.Duration(),
		},
	}
}

func (n Network) validate() error {
	var outageFailure error
	if n.HandsetOutage != 0 {
		outageFailure = checkRange("network.handset_outage_ms", n.HandsetOutage, 1, 60_000)
	}
	// The sum of two decimal fractions can exceed 1 by a rounding error.
	natFraction := float64(float32(n.NAT.FilteringFraction + n.NAT.SymmetricFraction))
	return errors.Join(
		checkRange("network.handset_delay_ms", n.HandsetDelay, 0, 10_000),
		checkRange("network.handset_jitter_ms", n.HandsetJitter, 0, 10_000),
		checkRange("network.handset_loss_percent", n.HandsetLossPercent, 0, 99),
		checkRange("network.handset_loss_burst", n.HandsetLossBurst, 0, 10_000),
		checkRange("network.duplicate_percent", n.DuplicatePercent, 0, 100),
		checkRange("network.site_delay_ms", n.SiteDelay, 0, 10_000),
		outageFailure,
		checkRange("network.drx.inactivity_ms", n.DRX.Inactivity, 0, 3_600_000),
		checkRange("network.drx.cycle_ms", n.DRX.Cycle, 0, 60_000),
		checkRange("network.nat.filtering_fraction", n.NAT.FilteringFraction, 0, 1),
		checkRange("network.nat.symmetric_fraction", n.NAT.SymmetricFraction, 0, 1),
		checkRange("the sum of the fractions in network.nat", natFraction, 0, 1),
		checkRange("network.nat.timeout_s", n.NAT.Timeout, 0.1, maxDuration),
	)
}

// load reads the traces. Relative paths start at directory.
func (f *TraceFiles) load(directory string) error {
	for direction, path := range [...]string{netem.Uplink: f.Uplink, netem.Downlink: f.Downlink} {
		if path == "" {
			continue
		}
		if !filepath.IsAbs(path) {
			path = filepath.Join(directory, path)
		}
		var err error
		if f.traces[direction], err = readTrace(path); err != nil {
			return fmt.Errorf("network.handset_trace %s: %w", path, err)
		}
	}
	return nil
}

// readTrace reads a text file that may be compressed with gzip and may have a byte order mark.
func readTrace(path string) (netem.Trace, error) {
	const (
		gzipMagic = "\x1f\x8b"
		// maxTextBytes ends a file of blank lines. A valid trace in UTF-16 is shorter.
		maxTextBytes = 32 * netem.MaxTraceLength
	)
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffered := bufio.NewReader(file)
	text := &io.LimitedReader{R: buffered, N: maxTextBytes}
	if magic, _ := buffered.Peek(len(gzipMagic)); string(magic) == gzipMagic {
		if text.R, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
	}
	trace, err := netem.ParseTrace(transform.NewReader(text, unicode.BOMOverride(transform.Nop)))
	if text.N == 0 {
		return nil, fmt.Errorf("the trace has more than %d bytes", maxTextBytes)
	}
	return trace, err
}

// DeriveLinkSeed returns the seed of the named node's schedule in a run with the given seed.
func DeriveLinkSeed(seed int64, name string) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", seed, name))
	return binary.BigEndian.Uint64(digest[:])
}
