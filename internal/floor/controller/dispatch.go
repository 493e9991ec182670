package controller

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// FetchFloor reads a group's floor from its controller. Any server may call it.
func (s *Service) FetchFloor(group wire.ID, done func(*wire.FloorDescription, error)) {
	s.host.Fetch(s.getRangeID(group), wire.ModuleFloor, group.Bytes(), func(result []byte, err error) {
		description := &wire.FloorDescription{}
		if err == nil {
			err = proto.Unmarshal(result, description)
		}
		done(description, err)
	})
}

// RevokeHolder ends the hold with the given token, if it is still in progress. holder is empty
// unless it was.
func (s *Service) RevokeHolder(group wire.ID, token uint64, done func(holder string, err error)) {
	s.FetchFloor(group, func(description *wire.FloorDescription, err error) {
		if err != nil || description.Holder == nil || description.Token != token {
			done("", err)
			return
		}
		revoke := &wire.FloorCommand{
			Operation: wire.FloorCommand_OPERATION_REVOKE, Token: token, Reason: wire.Reason_REASON_REVOKED,
		}
		s.storeCommand(group, revoke, func(err error) {
			if err != nil {
				done("", err)
			} else {
				done(description.Holder.Handset, nil)
			}
		})
	})
}

func (s *Service) storeCommand(group wire.ID, command *wire.FloorCommand, done func(error)) {
	command.Group = group.Bytes()
	s.host.Store(s.getRangeID(group), wire.ModuleFloor, mustMarshal(command), func(_ []byte, err error) { done(err) })
}
