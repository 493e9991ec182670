package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// repeatableFunctionFlags names the flags that collect their values without being a pflag.SliceValue.
var repeatableFunctionFlags = []string{"column", "range"}

// checkRepeatedFlags refuses two values of a flag that takes one, of which pflag would silently keep the last.
// It leaves every other error in arguments to the execution of root.
func checkRepeatedFlags(root *cobra.Command, arguments []string) (err error) {
	command, arguments, _ := root.Find(arguments)
	values := map[string]string{}
	_ = command.Flags().ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		earlier, isRepeated := values[flag.Name]
		if isRepeated && earlier != value && !isList && !slices.Contains(repeatableFunctionFlags, flag.Name) {
			err = fmt.Errorf("--%s takes one value, but is given as %q and as %q", flag.Name, earlier, value)
		}
		values[flag.Name] = value
		return err
	})
	return err
}

// checkNonzeroFlags refuses an empty or zero value of the named flags, which the API would take for an absent one.
func checkNonzeroFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		flag := command.Flags().Lookup(name)
		if flag.Changed && slices.Contains([]string{"", "[]", "0", "0s"}, flag.Value.String()) {
			return fmt.Errorf("--%s must not be empty or zero", name)
		}
	}
	return nil
}
