package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// MergeOptions names the inputs and the output of Merge.
type MergeOptions struct {
	// Directories are searched recursively for the files that RunHost wrote.
	Directories []string
	// ExtraHistories hold further records, such as faults that were injected from outside.
	ExtraHistories []string
	// HistoryPath receives the whole history, unless it is empty.
	HistoryPath string
}

// Merge builds the report of a run from its hosts' output. Server hosts may be missing.
func Merge(options MergeOptions) (*Report, error) {
	outputs, err := loadOutputs(options.Directories)
	if err != nil {
		return nil, err
	}
	coordinator := outputs[0].result
	if coordinator == nil {
		return nil, fmt.Errorf("no file host-0%s in %s", resultFileSuffix, strings.Join(options.Directories, ", "))
	}
	results := runResults{plan: workload.NewPlan(coordinator.Workload)}
	historyPaths := options.ExtraHistories
	var missingHosts []int
	for index, name := range coordinator.Layout.listHosts() {
		output, isPresent := outputs[index]
		switch isGenerator := index < len(coordinator.Layout.GeneratorHosts); {
		case isGenerator && !isPresent:
			return nil, fmt.Errorf("generator host %s (index %d) has no result, so the history is incomplete", name, index)
		case !isPresent:
			missingHosts = append(missingHosts, index)
			continue
		case output.result.RunID != coordinator.RunID:
			return nil, fmt.Errorf("%s and %s belong to different runs", output.path, outputs[0].path)
		case isGenerator:
			historyPaths = append(historyPaths, strings.TrimSuffix(output.path, resultFileSuffix)+historyFileSuffix)
		}
		results.hosts = append(results.hosts, output.result)
	}
	report, err := results.checkMergedHistory(historyPaths, options.HistoryPath)
	if err == nil {
		report.MissingHosts = missingHosts
	}
	return report, err
}

// checkMergedHistory adds the fault records to the histories at inputPaths and builds the report.
func (r runResults) checkMergedHistory(inputPaths []string, outputPath string) (*Report, error) {
	if outputPath == "" {
		outputPath = os.DevNull
	}
	writer, err := history.Create(outputPath)
	if err != nil {
		return nil, err
	}
	records := checker.New()
	sink := history.MultiSink{writer, records}
	r.writeFaultRecords(sink)
	for _, path := range inputPaths {
		err = errors.Join(err, history.ReadFile(path, sink))
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return nil, err
	}
	return r.buildReport(records)
}

type hostOutput struct {
	path   string
	result *hostResult
}

// loadOutputs returns the results under directories by host index.
func loadOutputs(directories []string) (map[int]hostOutput, error) {
	outputs := map[int]hostOutput{}
	addFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, resultFileSuffix) {
			return err
		}
		result, err := loadHostResult(path)
		if err != nil {
			return err
		}
		if other, isDuplicate := outputs[result.HostIndex]; isDuplicate {
			return fmt.Errorf("%s and %s are both results of host %d", other.path, path, result.HostIndex)
		}
		outputs[result.HostIndex] = hostOutput{path, result}
		return nil
	}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, addFile); err != nil {
			return nil, err
		}
	}
	return outputs, nil
}
