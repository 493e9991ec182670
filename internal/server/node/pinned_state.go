package node

import (
	"io"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/floor/controller"
)

// EncodePinnedState returns the state with which the range of a fallback group starts. It has a secret from
// entropy, so all founders of the range must get the result of one call.
func EncodePinnedState(group string, entropy io.Reader) ([]*wire.RangeModuleState, error) {
	floors, err := controller.EncodeInitialState(entropy)
	return []*wire.RangeModuleState{state.EncodeFallbackState(group), floors}, err
}
