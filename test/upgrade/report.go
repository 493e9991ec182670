package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const gapThreshold = 100 * time.Millisecond

type burstKey struct {
	group string
	token uint64
}

type burst struct {
	grant       record
	phase       string
	end         record
	sendTimes   []int64
	playedTimes map[string]map[int]int64 // By listener and sequence.
}

// counters holds counts by name and phase.
type counters map[string]map[string]int64

func (c counters) addCount(name, phase string, count int64) {
	if c[name] == nil {
		c[name] = map[string]int64{}
	}
	c[name][phase] += count
}

func (c counters) updateMaximum(name, phase string, value int64) {
	c.addCount(name, phase, max(0, value-c[name][phase]))
}

func readRecords(paths []string) (records []record) {
	for _, path := range paths {
		file, err := os.Open(path)
		exitOnError(err)
		for decoder := json.NewDecoder(file); decoder.More(); {
			var entry record
			exitOnError(decoder.Decode(&entry))
			records = append(records, entry)
		}
		exitOnError(file.Close())
	}
	slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.Microseconds, b.Microseconds) })
	return records
}

func getGroup(handset string) string { return strings.Split(handset, "-")[0] }

func getVersion(handset string) string { return strings.Split(handset, "-")[1] }

// printReport prints the counts of each phase. A burst belongs to the phase of its grant.
// It returns an error for each kind of overlap.
func printReport(records []record) (failures error) {
	counts, bursts, listeners := counters{}, map[burstKey]*burst{}, map[string]string{}
	holders, playedTokens := map[string]record{}, map[string]uint64{}
	var phases []string
	var grantedBursts []*burst
	phase := ""
	for _, entry := range records {
		key := burstKey{entry.Group, entry.Token}
		if bursts[key] == nil {
			bursts[key] = &burst{playedTimes: map[string]map[int]int64{}}
		}
		current := bursts[key]
		if entry.Handset != "" {
			listeners[entry.Handset] = entry.Group
		}
		switch entry.Type {
		case "phase":
			if phase = entry.Detail; phase != "" {
				phases = append(phases, phase)
			}
		case "sent":
			current.sendTimes = append(current.sendTimes, entry.Microseconds)
			if holders[entry.Group].Token != entry.Token {
				counts.addCount("overlap: frames sent after the next grant", phase, 1)
			}
		case "played":
			if current.playedTimes[entry.Handset] == nil {
				current.playedTimes[entry.Handset] = map[int]int64{}
			}
			if _, isDuplicate := current.playedTimes[entry.Handset][entry.Sequence]; isDuplicate || entry.Token < playedTokens[entry.Handset] {
				counts.addCount("overlap: frames played twice or after a later token", phase, 1)
			}
			current.playedTimes[entry.Handset][entry.Sequence] = entry.Microseconds
			playedTokens[entry.Handset] = max(playedTokens[entry.Handset], entry.Token)
		case "granted":
			if entry.Token <= holders[entry.Group].Token {
				counts.addCount("overlap: tokens not increasing", phase, 1)
			}
			holders[entry.Group], current.grant, current.phase = entry, entry, phase
			grantedBursts = append(grantedBursts, current)
		case "floor_ended":
			current.end = entry
		}
		if !slices.Contains([]string{"phase", "sent", "played", "lease_renewed", "burst_started", "burst_ended"}, entry.Type) {
			counts.addCount(fmt.Sprintf("event: %s %s (%s)", entry.Type, entry.Detail, getVersion(entry.Handset)), phase, 1)
		}
	}
	for _, current := range grantedBursts {
		if current.phase != "" {
			countBurst(counts, current, listeners)
		}
	}
	fmt.Printf("| | %s |\n", strings.Join(phases, " | "))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("| %s |", name)
		for _, phase := range phases {
			fmt.Printf(" %d |", counts[name][phase])
		}
		fmt.Println()
		if strings.HasPrefix(name, "overlap") {
			failures = errors.Join(failures, errors.New(name))
		}
	}
	return failures
}

func countBurst(counts counters, current *burst, listeners map[string]string) {
	lostCounts := map[string]int{}
	for listener, group := range listeners {
		if group != current.grant.Group || listener == current.grant.Handset {
			continue
		}
		direction := fmt.Sprintf("%s to %s", getVersion(current.grant.Handset), getVersion(listener))
		counts.addCount("frames expected, "+direction, current.phase, int64(len(current.sendTimes)))
		var previousTime int64
		for sequence, sendTime := range current.sendTimes {
			playTime, isPlayed := current.playedTimes[listener][sequence]
			if !isPlayed {
				counts.addCount("frames lost, "+direction+", burst "+current.end.Detail, current.phase, 1)
				lostCounts[fmt.Sprintf("%s:%02d", getVersion(listener), sequence)]++
				continue
			}
			counts.updateMaximum("maximum delay in ms, "+direction, current.phase, (playTime-sendTime)/1000)
			if previousTime != 0 {
				gap := time.Duration(playTime-previousTime) * time.Microsecond
				counts.updateMaximum("maximum gap in ms", current.phase, gap.Milliseconds())
				if gap > gapThreshold {
					counts.addCount("gaps above "+gapThreshold.String(), current.phase, 1)
				}
			}
			previousTime = playTime
		}
	}
	if len(lostCounts) > 0 {
		fmt.Fprintf(os.Stderr, "phase %s: %+v, %d frames, %s; listeners without a frame, by version and sequence: %v\n",
			current.phase, current.grant, len(current.sendTimes), current.end.Detail, lostCounts)
	}
}
