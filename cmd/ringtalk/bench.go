package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"ringtalk/internal/testing/bench"
	"ringtalk/internal/testing/workload"
)

// generatorGCPercent trades memory for fewer collections, each of which delays the handsets' timers.
const generatorGCPercent = 300

var benchCommand = &cobra.Command{
	Use:   "bench --workload FILE [--report REPORT.json] [--history HISTORY.jsonl]",
	Short: "Run a workload on local server processes, check the promises and report",
	Long: "Run a workload on server processes on loopback, check the promises P1 to P9 and report.\n" +
		"The subcommands run a workload on several hosts.\n" +
		"Exit status: 0 no violation, 1 violation, 2 bad input or invalid run.",
	Args: cobra.NoArgs,
}

func init() {
	var output benchOutputFlags
	output.register(benchCommand)
	setBenchRunner(benchCommand, func(options bench.Options) error {
		return output.publish(benchCommand, func() (*bench.Report, error) {
			return bench.RunLocal(benchCommand.Context(), options, output.historyPath)
		})
	})
	rootCommand.AddCommand(benchCommand)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addWorkloadFlags returns the function that loads the workload that the flags select.
func addWorkloadFlags(command *cobra.Command) func() (*workload.Workload, error) {
	path := command.Flags().String("workload", "", "workload `file`")
	seed := command.Flags().Int64("seed", 0, "replace the workload's seed")
	requireFlags(command, "workload")
	return func() (*workload.Workload, error) {
		loaded, err := workload.Load(*path)
		if err == nil && command.Flags().Changed("seed") {
			loaded.Seed = *seed
		}
		return loaded, err
	}
}

// setBenchRunner gives command the flags of bench.Options, and makes it call run.
func setBenchRunner(command *cobra.Command, run func(bench.Options) error) {
	loadWorkload := addWorkloadFlags(command)
	workDirectory := command.Flags().String("work-directory", "", "keep the servers' data and logs in this empty `directory`")
	loopCount := command.Flags().Uint8("loops", 0, "number of generator event loops (default: derived from the cores)")
	profilePath := command.Flags().String("cpu-profile", "", "write a CPU profile of the generator to this `file`")
	command.RunE = func(*cobra.Command, []string) error {
		loaded, err := loadWorkload()
		if err != nil {
			return err
		}
		if *profilePath != "" {
			file, err := os.Create(*profilePath)
			if err != nil {
				return err
			}
			defer file.Close()
			if err := pprof.StartCPUProfile(file); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
		}
		debug.SetGCPercent(generatorGCPercent)
		return run(bench.Options{
			Workload: loaded, WorkDirectory: *workDirectory,
			LoopCount: int(*loopCount), Progress: command.ErrOrStderr(),
		})
	}
}

type benchOutputFlags struct{ reportPath, historyPath string }

func (f *benchOutputFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.reportPath, "report", "", "write the report to this JSON `file`")
	command.Flags().StringVar(&f.historyPath, "history", "", "write the history to this `file` (.gz and .zst are compressed)")
}

// publish prints and writes the report. An invalid run takes precedence over a violation.
func (f *benchOutputFlags) publish(command *cobra.Command, buildReport func() (*bench.Report, error)) error {
	// An unwritable path fails before the run, and a failed run leaves no earlier report.
	if f.reportPath != "" {
		if err := os.WriteFile(f.reportPath, []byte("{\"valid\": false}\n"), 0o644); err != nil {
			return fmt.Errorf("write report: %w", err)
		}
	}
	report, err := buildReport()
	if err != nil {
		return err
	}
	err = publishReport(command, report, f.reportPath)
	if !report.Valid && (err == nil || errors.Is(err, errViolation)) {
		return fmt.Errorf("invalid run: %s", report.InvalidReasons[0])
	}
	return err
}
