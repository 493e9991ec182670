package main

import (
	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

var profileFieldsByFlag = map[string]string{
	"home": "home_group", "scan": "scan_groups", "emergency": "emergency_group", "lock": "is_selection_locked",
	"dispatcher": "dispatcher",
}

func newHandsetProfileCommand() *cobra.Command {
	var named directory.Profile
	template := cobra.Command{
		Use: "profile HANDSET", Short: "Change what a handset hears and talks on", Args: cobra.ExactArgs(1),
	}
	command := newAdminCommand(template, func(s *adminSession, args []string) error {
		change := admin.ProfileChange{Profile: named}
		for flag, field := range profileFieldsByFlag {
			if s.command.Flags().Changed(flag) {
				change.Fields = append(change.Fields, field)
			}
		}
		return s.confirmChange(s.client.ReplaceProfile(s.ctx, args[0], change), "handset", args[0], "updated")
	})
	flags := command.Flags()
	flags.StringVar(&named.HomeGroup, "home", "", "the `group` that the handset selects and always hears; --home= removes it")
	addNameListFlag(flags, &named.ScanGroups, "scan", "groups that it always hears, by priority; --scan= removes all")
	flags.StringVar(&named.EmergencyGroup, "emergency", "", "the `group` for its emergencies; --emergency= removes it")
	flags.BoolVar(&named.IsSelectionLocked, "lock", false, "keep the user from selecting or scanning other groups")
	flags.StringVar(&named.Dispatcher, "dispatcher", "", "the `handset` that its Call button reaches; --dispatcher= removes it")
	command.MarkFlagsOneRequired("home", "scan", "emergency", "lock", "dispatcher")
	return command
}
