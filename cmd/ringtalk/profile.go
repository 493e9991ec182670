package main

import (
	"github.com/spf13/cobra"

	"ringtalk/internal/cluster/directory"
)

func newHandsetProfileCommand() *cobra.Command {
	var named directory.Profile
	template := cobra.Command{
		Use: "profile HANDSET", Short: "Change what a handset hears and talks on", Args: cobra.ExactArgs(1),
	}
	command := newAdminCommand(template, func(s *adminSession, args []string) error {
		handset, err := s.client.GetHandset(s.ctx, args[0])
		if err != nil {
			return err
		}
		profile, isNamed := handset.Profile, s.command.Flags().Changed
		if isNamed("home") {
			profile.HomeGroup = named.HomeGroup
		}
		if isNamed("scan") {
			profile.ScanGroups = named.ScanGroups
		}
		if isNamed("emergency") {
			profile.EmergencyGroup = named.EmergencyGroup
		}
		if isNamed("lock") {
			profile.IsSelectionLocked = named.IsSelectionLocked
		}
		if isNamed("dispatcher") {
			profile.Dispatcher = named.Dispatcher
		}
		err = s.client.ReplaceProfile(s.ctx, args[0], profile)
		return s.confirmChange(err, "handset", args[0], "updated")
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
