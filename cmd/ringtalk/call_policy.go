package main

import (
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

func init() {
	rootCommand.AddCommand(newAdminCommand(cobra.Command{
		Use: "call-policy [off|dispatchers|shared_group|anyone]", Short: "Show or set who may have a private call with whom",
		Args: cobra.MaximumNArgs(1),
	}, showOrSetCallPolicy))
}

func showOrSetCallPolicy(s *adminSession, args []string) (err error) {
	var setting admin.CallSetting
	if len(args) == 0 {
		setting, err = s.client.GetCallPolicy(s.ctx)
	} else {
		setting.Policy = directory.CallPolicy(args[0])
		err = s.client.SetCallPolicy(s.ctx, setting)
	}
	if httpapi.GetStatus(err) == http.StatusNotFound {
		err = fmt.Errorf("%w; private calls need every server to run this release", err)
	}
	return s.printResponse(err, setting, func(w io.Writer) { fmt.Fprintln(w, "private calls:", setting.Policy) })
}
