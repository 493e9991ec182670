package bench

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"ringtalk/internal/testing/bench/generator"
	"ringtalk/internal/testing/bench/supervisor"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

const (
	resultFormatVersion = 1
	resultFileSuffix    = ".result.json.gz"
	historyFileSuffix   = ".history.jsonl.zst"
)

// hostResult is everything that one host measured besides its history.
type hostResult struct {
	FormatVersion int                `json:"format_version"`
	RunID         uint64             `json:"run_id"`
	Workload      *workload.Workload `json:"workload"`
	Layout        Layout             `json:"layout"`
	HostIndex     int                `json:"host_index"`
	RangeCount    int                `json:"range_count"`
	LoadStart     history.Time       `json:"load_start_t"`
	// ClockError bounds the difference from the reference clock.
	ClockError time.Duration `json:"clock_error_ns"`
	// Problems make the run invalid.
	Problems []string `json:"problems"`

	// IdleSample covers the idle period.
	IdleSample hostSample `json:"idle_sample"`
	// Samples[i] is taken i seconds into the load, and the last one at its end.
	Samples    []hostSample            `json:"samples"`
	Generator  generator.Report        `json:"generator"`
	Injections []*supervisor.Injection `json:"injections"`
	Incidents  []*incidentObservation  `json:"incidents"`
}

type hostSample struct {
	Handsets         generator.Counters  `json:"handsets,omitzero"`
	GeneratorCPUTime time.Duration       `json:"generator_cpu_ns,omitzero"`
	Servers          []supervisor.Sample `json:"servers,omitzero"`
}

func (r *hostResult) addProblem(err error) {
	if err != nil {
		r.Problems = append(r.Problems, err.Error())
	}
}

// save writes the file under a temporary name first, so that a host that fails leaves no partial result.
func (r *hostResult) save(path string) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	if err := errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func loadHostResult(path string) (*hostResult, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var result hostResult
	content, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(content).Decode(&result)
	}
	if err == nil {
		err = result.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &result, nil
}

func (r *hostResult) validate() error {
	switch {
	case r.FormatVersion != resultFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", r.FormatVersion, resultFormatVersion)
	case r.Workload == nil:
		return errors.New("workload is missing")
	case r.HostIndex < 0 || r.HostIndex >= len(r.Layout.listHosts()):
		return fmt.Errorf("host_index %d is not in the layout", r.HostIndex)
	case slices.ContainsFunc(r.Injections, func(injection *supervisor.Injection) bool {
		return injection == nil || injection.FaultIndex < 0 || injection.FaultIndex >= len(r.Workload.Faults)
	}), slices.Contains(r.Incidents, nil):
		return errors.New("injections or incidents do not match the workload")
	default:
		return r.Workload.Validate()
	}
}
