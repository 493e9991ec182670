// Package sliceutil has the generic functions that package slices lacks.
package sliceutil

import "slices"

// SortUnique returns a sorted copy of names without duplicates.
func SortUnique(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// ConvertAll applies convert to each input. The result is never nil, so its JSON is an array.
func ConvertAll[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		outputs[index] = convert(input)
	}
	return outputs
}
