package main

import (
	"errors"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"time"

	"ringtalk/benchmarks/peers/harness"
)

const (
	maxFramesPerDatagram = 5
	// maxBurstDuration stays below Ringtalk's default maximum burst.
	maxBurstDuration = 25 * time.Second
)

// options is the validated command line.
type options struct {
	systems           []system
	shapes            []harness.Shape
	framesPerDatagram []int
	burstDuration     time.Duration
	serverCores       []int
	clientCores       []int
	jsonPath          string
}

func parseOptions(arguments []string) (parsed options, err error) {
	flags := flag.NewFlagSet("peers", flag.ContinueOnError)
	systems := flags.String("systems", formatSystemNames(), "comma-separated systems to measure")
	shapes := flags.String("shapes", "100x10,1x1000,1x2000", "comma-separated GROUPSxMEMBERS, the talker included")
	frames := flags.String("frames", "1,3,4", "comma-separated numbers of frames per datagram")
	serverCoreCount := flags.Int("server-cores", 2, "number of cores that the server processes share; the first of those allowed (see taskset)")
	clientCoreCount := flags.Int("client-cores", 8, "number of further cores for the clients")
	flags.DurationVar(&parsed.burstDuration, "burst", 4800*time.Millisecond, "duration of the measured burst")
	flags.StringVar(&parsed.jsonPath, "json", "", "also write the results as JSON to this `file`")
	if err := flags.Parse(arguments); err != nil {
		return parsed, err
	}
	if flags.NArg() > 0 {
		return parsed, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	if parsed.burstDuration < harness.FrameDuration || parsed.burstDuration > maxBurstDuration {
		return parsed, fmt.Errorf("invalid -burst %s: expected %s to %s",
			parsed.burstDuration, harness.FrameDuration, maxBurstDuration)
	}
	var systemsErr, shapesErr, framesErr error
	parsed.systems, systemsErr = parseList(*systems, findSystem)
	parsed.shapes, shapesErr = parseList(*shapes, harness.ParseShape)
	parsed.framesPerDatagram, framesErr = parseList(*frames, parseFramesPerDatagram)
	parsed.serverCores, parsed.clientCores, err = assignCores(*serverCoreCount, *clientCoreCount)
	return parsed, errors.Join(systemsErr, shapesErr, framesErr, err)
}

func parseList[T any](list string, parseElement func(string) (T, error)) (values []T, err error) {
	for element := range strings.SplitSeq(list, ",") {
		value, err := parseElement(element)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func parseFramesPerDatagram(text string) (int, error) {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > maxFramesPerDatagram {
		return 0, fmt.Errorf("invalid -frames value %q: expected 1 to %d", text, maxFramesPerDatagram)
	}
	return count, nil
}

func assignCores(serverCount, clientCount int) (serverCores, clientCores []int, err error) {
	allowed, err := harness.ListAllowedCores()
	if err != nil {
		return nil, nil, err
	}
	if serverCount < 1 || clientCount < 1 || serverCount > len(allowed)-clientCount {
		return nil, nil, fmt.Errorf("-server-cores %d and -client-cores %d must be positive and fit in the %d allowed cores",
			serverCount, clientCount, len(allowed))
	}
	return allowed[:serverCount], allowed[serverCount : serverCount+clientCount], nil
}
