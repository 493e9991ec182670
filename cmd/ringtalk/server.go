package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"ringtalk/internal/server"
	"ringtalk/internal/server/host"
	"ringtalk/internal/server/serverconfig"
)

func init() {
	var configPath string
	var isCheckOnly, exitsOnStdinClose bool
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one server, or all servers of a host",
		Long: "Run the server of a configuration file, or those of a directory and its subdirectories, each as a process.\n" +
			"On SIGTERM or SIGINT they hand over their controllers and subscribers, and then exit.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			surviveLostOutput()
			// A blocked log must not keep the supervisor from restarting a server.
			logger, closeLogger := server.NewLogger(serverconfig.Options{}, command.ErrOrStderr())
			defer closeLogger()
			paths, err := listConfigPaths(configPath, logger)
			if err != nil {
				return err
			}
			if isCheckOnly {
				return checkServers(paths, command.OutOrStdout())
			}
			if exitsOnStdinClose {
				go exitOnStdinClose()
			}
			if len(paths) > 1 {
				return host.Supervise(command.Context(), paths, logger)
			}
			return runServer(command, paths[0])
		},
	}
	command.Flags().StringVar(&configPath, "config", "server.yaml", "configuration `file`, or a directory of servers")
	command.Flags().BoolVar(&isCheckOnly, "check", false, "validate the configuration and its files, and exit")
	command.Flags().BoolVar(&exitsOnStdinClose, "exit-on-stdin-close", false,
		"exit when standard input closes, so as not to outlive a parent process")
	rootCommand.AddCommand(command)
}

func listConfigPaths(path string, logger *slog.Logger) (paths []string, _ error) {
	if info, _ := os.Stat(path); info == nil || !info.IsDir() {
		return []string{path}, nil
	}
	servers, err := host.ListServers(path)
	for _, listed := range servers {
		if listed.ReplacedBy == "" {
			paths = append(paths, listed.ConfigPath)
		} else {
			logger.Warn("ignoring a server that has been replaced",
				"config", listed.ConfigPath, "by", listed.ReplacedBy)
		}
	}
	return paths, err
}

func checkServers(configPaths []string, output io.Writer) (failures error) {
	for _, path := range configPaths {
		config, err := serverconfig.Load(path)
		if err == nil {
			err = server.CheckFiles(config)
		}
		if failures = errors.Join(failures, err); err == nil {
			fmt.Fprintln(output, path, "is valid")
		}
	}
	return failures
}

func runServer(command *cobra.Command, configPath string) error {
	config, err := serverconfig.Load(configPath)
	if err != nil {
		return err
	}
	syscall.Umask(0o077) // The stores create their files with mode 0666.
	server.ConfigureHeap()
	logger, closeLogger := server.NewLogger(config.Options, command.ErrOrStderr())
	defer closeLogger()
	return server.Run(command.Context(), config, getVersion(), logger)
}

func exitOnStdinClose() {
	_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the parent is gone.
	os.Exit(2)
}
