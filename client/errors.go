package client

import (
	"errors"

	"ringtalk/internal/handset"
)

// The errors of this package. Test for them with errors.Is.
var (
	// ErrInvalidConfig means that a field of Config is missing or malformed.
	ErrInvalidConfig = errors.New("invalid handset configuration")
	// ErrClosed means that the handset or its loop was closed.
	ErrClosed = handset.ErrClosed
	// ErrSlowConsumer is returned by Handset.Run when the callbacks fell so far behind that an
	// event was lost. The handset is closed, so that it cannot hold a floor unknown to its user.
	ErrSlowConsumer = errors.New("handset closed because its callback queue overflowed")
	// ErrSelectionLocked is returned by SelectGroup for a group that the handset's profile does not permit.
	ErrSelectionLocked = errors.New("the handset's profile locks the selection")
	// ErrNotHolder is returned by SendFrame when the handset does not hold the group's floor. It
	// can precede the delivery of EventFloorEnded.
	ErrNotHolder = handset.ErrNotHolder
	// ErrNotJoined is returned by Press and SendFrame for a group without a preceding Join.
	ErrNotJoined = handset.ErrNotJoined
	// ErrTooManyGroups is returned by Join when the handset already receives 256 groups.
	ErrTooManyGroups = handset.ErrTooManyGroups
	// ErrAlreadyPressed is returned by Press while an earlier press in the group is open.
	ErrAlreadyPressed = handset.ErrAlreadyPressed
	// ErrInvalidPriority is returned by Press for a value that is not one of the priorities.
	ErrInvalidPriority = handset.ErrInvalidPriority
	// ErrFrameTooLarge is returned by SendFrame for a payload of more than 400 bytes.
	ErrFrameTooLarge = handset.ErrFrameTooLarge
	// ErrFrameRateTooHigh is returned by SendFrame when it is called much more often than once per
	// FrameDuration. The frame is not sent, and the hold continues.
	ErrFrameRateTooHigh = handset.ErrFrameRateTooHigh
)
