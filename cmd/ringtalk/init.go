package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"ringtalk/internal/base/inputfile"
	"ringtalk/internal/deployment"
	"ringtalk/internal/server/serverconfig"
)

// serverListFlags are the flags of the commands that enroll servers.
type serverListFlags struct {
	directory      string
	listPath       string
	authorityNames []string
}

func init() { rootCommand.AddCommand(newInitCommand(), newEnrollServerCommand()) }

func newInitCommand() *cobra.Command {
	var flags serverListFlags
	var spec deployment.Spec
	var faults serverconfig.FaultInjection
	var authorityPath string
	command := flags.addTo(&cobra.Command{
		Use:     "init [NAME,SITE,HOST:PORT[-LAST_PORT][,URL]]...",
		Short:   "Create an overlay: its CA, an operator and a directory for each founding server",
		Example: "  ringtalk init north-1,north,n1.example.org:7400 south-1,south,s1.example.org:7400 west-1,west,w1.example.org:7400",
		RunE: func(command *cobra.Command, args []string) (err error) {
			if spec.Founders, err = flags.parseServers(args); err != nil {
				return err
			}
			if command.Flags().Changed("fault-injection") {
				spec.Options.FaultInjection = &faults
			}
			overlay, err := initializeOverlay(flags.directory, spec, authorityPath)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "Created an overlay of %d servers and %d ranges in %s.\n",
				len(spec.Founders), overlay.RangeCount, flags.directory)
			if authorityPath != "" {
				previous, _ := os.ReadFile(authorityPath)
				adjacent, _ := os.ReadFile(filepath.Join(filepath.Dir(authorityPath),
					filepath.Base(overlay.GetTLSAuthorityPath())))
				reportTLSAuthorityChange(output, overlay, append(previous, adjacent...))
			}
			printStartInstructions(command, overlay, spec.Founders[0])
			fmt.Fprintf(output, "Then administer it with:\n  export RINGTALK_URL=%s RINGTALK_CREDENTIALS=%s RINGTALK_TLS_CA=%s\n  ringtalk status\n",
				spec.Founders[0].GetURL(), overlay.GetOperatorPath(), overlay.GetTLSAuthorityPath())
			return nil
		},
	})
	command.Flags().BoolVar(&spec.OmitsFallbackGroups, "no-fallback-groups", false,
		"give the sites no fallback group, in which every enrolled handset may talk and listen")
	command.Flags().IntVar(&spec.RangeCount, "ranges", 0, "number of ranges, which can never change (default 256 to 4096, by the number of servers)")
	command.Flags().StringVar(&authorityPath, "authority", "", "reuse both CAs of a lost overlay, given its authority.key `file`, for a restore")
	command.Flags().DurationVar(&spec.Options.HoldDown, "hold-down", 0, "how long a server is down before its replicas are replaced (default 1m)")
	command.Flags().BoolVar(&spec.Options.Profiling, "profiling", false, "serve /debug/pprof to loopback clients")
	command.Flags().DurationVar(&faults.SiteDelay, "fault-injection", 0, "for test clusters: permit isolation, and add this one-way `delay` between sites")
	return command
}

func initializeOverlay(directory string, spec deployment.Spec, authorityPath string) (*deployment.Deployment, error) {
	if authorityPath == "" {
		return deployment.Initialize(directory, spec)
	}
	return deployment.InitializeWithAuthority(directory, spec, authorityPath)
}

func newEnrollServerCommand() *cobra.Command {
	var flags serverListFlags
	var bootstrap []string
	command := flags.addTo(&cobra.Command{
		Use:   "enroll-server [NAME,SITE,HOST:PORT[-LAST_PORT][,URL]]...",
		Short: "Create the directories of servers that join a running overlay",
		RunE: func(command *cobra.Command, args []string) error {
			servers, err := flags.parseServers(args)
			if err != nil {
				return err
			}
			overlay, err := deployment.Open(flags.directory)
			if err != nil {
				return err
			}
			defer watchTLSAuthority(command.OutOrStdout(), overlay)()
			status, _ := fetchKeyStatus(command.Context(), overlay) // The overlay may not have started yet.
			alignShares(overlay, status)
			for _, server := range servers {
				if err := overlay.EnrollServer(server, bootstrap); err != nil {
					return err
				}
				fmt.Fprintln(command.OutOrStdout(), "Enrolled", server.Name+".")
			}
			printStartInstructions(command, overlay, servers[0])
			return nil
		},
	})
	command.Flags().StringSliceVar(&bootstrap, "bootstrap", nil, "UDP `HOST:PORT` of a running server (default: three founders)")
	return command
}

func addOverlayFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "overlay", "overlay", "overlay `directory`")
}

func (f *serverListFlags) addTo(command *cobra.Command) *cobra.Command {
	addOverlayFlag(command, &f.directory)
	command.Flags().StringVar(&f.listPath, "servers", "", "`file` with one \"NAME SITE HOST:PORT [URL]\" per line")
	command.Flags().StringSliceVar(&f.authorityNames, "authority-on", nil,
		"`names` of the servers that get the whole CA key, or \"none\"; the others then issue no certificates (default: each gets a share, unless init had this flag)")
	return command
}

func (f *serverListFlags) parseServers(args []string) ([]deployment.ServerSpec, error) {
	if f.listPath != "" {
		content, err := inputfile.ReadText(f.listPath)
		if err != nil {
			return nil, err
		}
		args = append([]string{string(content)}, args...)
	}
	servers, err := deployment.ParseServerList(strings.Join(args, "\n"))
	if err != nil || len(f.authorityNames) == 0 {
		return servers, err
	}
	return servers, deployment.RestrictAuthority(servers, f.authorityNames)
}

func printStartInstructions(command *cobra.Command, overlay *deployment.Deployment, server deployment.ServerSpec) {
	if overlay.HoldsAuthority(server) {
		fmt.Fprintf(command.OutOrStdout(), "The directory of %s holds the whole CA key; protect it as you do the overlay directory.\n", server.Name)
	}
	fmt.Fprintf(command.OutOrStdout(), "Move each server's directory to its host and start it, for example:\n  ringtalk server --config %s\n",
		overlay.GetConfigPath(server.Name))
}
