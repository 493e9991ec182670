package node

import (
	"io"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/floor/controller"
)

// EncodePinnedState returns the state with which the range that is pinned to site starts. It has a secret from
// entropy, so all founders of the range must get the result of one call.
func EncodePinnedState(site string, entropy io.Reader) ([]*wire.RangeModuleState, error) {
	floors, err := controller.EncodeInitialState(entropy)
	return []*wire.RangeModuleState{state.EncodeFallbackState(site), floors}, err
}
