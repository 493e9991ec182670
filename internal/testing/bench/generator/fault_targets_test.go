package generator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTalkerSelectorCountsTalkersOfOtherHosts(t *testing.T) {
	early, expected, surplus := &simulatedHandset{}, &simulatedHandset{}, &simulatedHandset{}
	selector := newTalkerSelector("group", 2)
	selector.observeFrame(early, 1, 500)
	selector.arm(1000)
	selector.observeFrame(early, 1, 999)
	selector.observeFrame(nil, 2, 1500)
	selector.observeFrame(nil, 2, 1520)
	selector.observeFrame(expected, 3, 3000)
	selector.observeFrame(surplus, 4, 4000)
	require.Len(t, selector.selected, 1)
	require.Same(t, expected, <-selector.selected)
}
