package promise

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Severity says which promises apply during a fault. P1 applies always.
type Severity int

// The severities, in increasing order.
const (
	// None is the absence of a fault. It has the limits of Planned.
	None Severity = iota
	// Overload is more load than the servers can carry. It has the limits of Planned, but may cost new presses.
	Overload
	// Planned is an addition, drain or graceful restart of a server.
	Planned
	// Failure leaves every range a majority.
	Failure
	// QuorumLoss may leave some ranges without a majority.
	QuorumLoss
	// Outage leaves no range a majority.
	Outage
)

// relayCrashName names the failures that the driver injects itself.
const relayCrashName = "relay_crash"

var severityNames = []string{"none", "overload", "planned", "failure", "quorum_loss", "outage"}

const (
	// injectionUncertainty covers the time that a fault takes to reach all of its hosts.
	injectionUncertainty = time.Second
	// failureAftermath is how long after its end a failure may still cost audio.
	failureAftermath = 2 * time.Second
	// recoveryTimeout is how long after the return of a majority all promises must hold again.
	recoveryTimeout = 10 * time.Second
)

// Fault is an injected failure or a planned change, on the record's clock.
type Fault struct {
	Name       string
	Severity   Severity
	Start, End time.Duration
	// Group is the only group that the fault can affect, or empty.
	Group string
}

// ParseFaults reads lines of the form "START END SEVERITY NAME [GROUP...]", with times in Unix
// seconds. A fault that names groups affects no others. origin is the Unix time of the record's start.
func ParseFaults(input io.Reader, origin float64) ([]Fault, error) {
	var faults []Fault
	scanner := bufio.NewScanner(input)
	for scanner.Scan() {
		var start, end float64
		var severityName, name string
		if _, err := fmt.Sscan(scanner.Text(), &start, &end, &severityName, &name); err != nil {
			return nil, fmt.Errorf("fault line %q: %w", scanner.Text(), err)
		}
		severity := slices.Index(severityNames, severityName)
		if severity < 0 {
			return nil, fmt.Errorf("fault %s has severity %q; expected one of %v", name, severityName, severityNames)
		}
		groups := strings.Fields(scanner.Text())[4:]
		if len(groups) == 0 {
			groups = []string{""}
		}
		for _, group := range groups {
			faults = append(faults, Fault{
				Name: name, Severity: Severity(severity), Group: group,
				Start: time.Duration((start - origin) * float64(time.Second)),
				End:   time.Duration((end - origin) * float64(time.Second)),
			})
		}
	}
	return faults, scanner.Err()
}

func (f Fault) affectsGroup(group string) bool { return f.Group == "" || f.Group == group }

// getInfluence returns when the fault may have an effect.
func (f Fault) getInfluence() interval {
	if f.Severity >= QuorumLoss {
		return interval{f.Start - injectionUncertainty, f.End + recoveryTimeout}
	}
	return interval{f.Start - injectionUncertainty, f.End + failureAftermath}
}

// findFault returns the most severe fault that may affect group during span; of equal ones, the first.
func (c *checker) findFault(group string, span interval) Fault {
	found := Fault{Name: "no_fault"}
	for _, fault := range c.faults {
		if fault.Severity > found.Severity && fault.affectsGroup(group) && fault.getInfluence().overlaps(span) {
			found = fault
		}
	}
	return found
}

// computeDeadline returns when timeout has first passed after start while every range had a majority.
func (c *checker) computeDeadline(start, timeout time.Duration) time.Duration {
	deadline := start + timeout
	for isExtended := true; isExtended; {
		isExtended = false
		for _, fault := range c.faults {
			influence := fault.getInfluence()
			if fault.Severity >= QuorumLoss && influence.start <= deadline && influence.end+timeout > deadline {
				deadline, isExtended = influence.end+timeout, true
			}
		}
	}
	return deadline
}
