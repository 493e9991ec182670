package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/hugepage"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

type simFlags struct {
	firstSeed, seedCount                  uint64
	workerCount                           int
	workloadPath, reportPath, historyPath string
	isSilent, isLogged                    bool
	acceleration                          sim.Acceleration
}

func init() {
	var options simFlags
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run the protocol code on a simulated clock, network and disk",
		Long: "Run random scenarios with faults, or a benchmark workload, in deterministic simulation.\n" +
			"Exit status: 0 no failure, 1 a violation or a failed seed, 2 bad input.",
		Example: "  ringtalk sim --count 1000\n" +
			"  ringtalk sim --seed 42 --log --history history.jsonl\n" +
			"  ringtalk sim --workload workloads/storm_small.json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runSimulation(command) },
	}
	flags := command.Flags()
	flags.Uint64Var(&options.firstSeed, "seed", 1, "first seed; with --workload, replaces the workload's seed")
	flags.Uint64Var(&options.seedCount, "count", 1, "number of consecutive seeds")
	flags.IntVar(&options.workerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run in parallel")
	flags.StringVar(&options.workloadPath, "workload", "", "run this workload `file` instead of random scenarios")
	flags.BoolVar(&options.isSilent, "no-frames", false, "with --workload: hold the floor without sending frames")
	flags.BoolVar(&options.acceleration.IsParallel, "parallel-sites", false,
		"with --workload: use one core per site; presses and faults start up to 5 ms late")
	flags.BoolVar(&options.acceleration.StubsCryptography, "stub-cryptography", false,
		"skip key agreement, signature checks and encryption")
	flags.StringVar(&options.reportPath, "report", "", "write the report to this JSON `file`")
	flags.StringVar(&options.historyPath, "history", "", "write the history to this `file`")
	flags.BoolVar(&options.isLogged, "log", false, "write faults, handset events and all nodes' logs to standard error")
	for _, singleRunFlag := range []string{"workload", "report", "history", "log"} {
		command.MarkFlagsMutuallyExclusive("count", singleRunFlag)
	}
	command.MarkFlagsMutuallyExclusive("parallel-sites", "log")
	rootCommand.AddCommand(command)
}

func (f *simFlags) runSimulation(command *cobra.Command) (err error) {
	if f.seedCount < 1 || f.workerCount < 1 {
		return fmt.Errorf("--count is %d and --workers is %d; both must be at least 1", f.seedCount, f.workerCount)
	}
	if f.seedCount > 1 {
		return f.runSeeds(command)
	}
	var output sim.Output
	if f.isLogged {
		output.Log = command.ErrOrStderr()
	}
	if f.historyPath != "" {
		writer, createErr := history.Create(f.historyPath)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, writer.Close()) }()
		output.History = writer
	}
	if f.workloadPath != "" {
		return f.runWorkload(command, output)
	}
	return f.runSeed(command, output)
}

func (f *simFlags) runWorkload(command *cobra.Command, output sim.Output) error {
	definition, err := workload.Load(f.workloadPath)
	if err != nil {
		return err
	}
	if command.Flags().Changed("seed") {
		definition.Seed = int64(f.firstSeed)
	}
	signal.Reset(os.Interrupt, syscall.SIGTERM) // A simulation has nothing to clean up.
	hugepage.Reserve(debug.SetMemoryLimit(-1))  // It has an effect only if GOMEMLIMIT is set.
	report, err := sim.RunWorkload(definition, sim.WorkloadOptions{
		Output: output, Acceleration: f.acceleration, IsSilent: f.isSilent, Progress: command.ErrOrStderr(),
	})
	if err != nil {
		return err
	}
	return publishReport(command, report, f.reportPath)
}

func (f *simFlags) runSeed(command *cobra.Command, output sim.Output) (err error) {
	result := sim.RunSeed(f.firstSeed, sim.SeedOptions{
		Output: output, StubsCryptography: f.acceleration.StubsCryptography,
	})
	if result.Report != nil {
		err = publishReport(command, result.Report, f.reportPath)
	}
	if result.Err != nil {
		return fmt.Errorf("%w: seed %d: %w", errViolation, result.Seed, result.Err)
	}
	return err
}

func (f *simFlags) runSeeds(command *cobra.Command) error {
	const progressInterval = 1000
	var totals sim.Totals
	options := sim.SeedOptions{StubsCryptography: f.acceleration.StubsCryptography}
	err := sim.RunSeeds(command.Context(), f.firstSeed, f.seedCount, f.workerCount, options, func(result sim.Result) {
		totals.AddResult(result)
		if result.Err != nil {
			fmt.Fprintf(command.OutOrStdout(), "seed %d: %v\n", result.Seed, result.Err)
		}
		if totals.SeedCount%progressInterval == 0 {
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d seeds run, %d failed\n",
				totals.SeedCount, f.seedCount, totals.FailureCount)
		}
	})
	fmt.Fprint(command.OutOrStdout(), totals.FormatSummary())
	if totals.FailureCount > 0 {
		return fmt.Errorf("%w: %d seeds failed; to reproduce one, replace --count by --seed SEED --log", errViolation, totals.FailureCount)
	}
	return err
}
