package main

import (
	"encoding/csv"
	"strings"

	"github.com/spf13/pflag"
)

// nameListValue is pflag's list of strings, but also accepts quotes within an unquoted name. No name starts with one.
type nameListValue struct {
	pflag.Value
	pflag.SliceValue
}

// addNameListFlag adds a flag that takes names, separated by commas or in repetitions of the flag.
func addNameListFlag(flags *pflag.FlagSet, names *[]string, flagName, usage string) {
	flags.StringSliceVar(names, flagName, nil, usage)
	flag := flags.Lookup(flagName)
	list, _ := flag.Value.(pflag.SliceValue)
	// The help omits an empty default value.
	flag.Value, flag.DefValue = nameListValue{flag.Value, list}, ""
}

func (v nameListValue) Set(text string) error {
	reader := csv.NewReader(strings.NewReader(text))
	reader.LazyQuotes = true
	records, err := reader.ReadAll()
	if err != nil {
		return err
	}
	var quoted strings.Builder
	if err := csv.NewWriter(&quoted).WriteAll(records); err != nil {
		return err
	}
	return v.Value.Set(quoted.String())
}
