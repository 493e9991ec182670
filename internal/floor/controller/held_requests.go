package controller

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// A replica without a leader holds the requests that it receives, and handles them again if it wins the election. An overdue
// request goes to each parent in turn, so its next copy could come too late. To the protocol that is a delayed message.

const maxHeldRequestCount = 256

type heldRequest struct {
	transmission
	receivedAt clock.Time
}

// holdRequest keeps a copy of the latest request of each requester and group. It must precede any change of request.
func (f *rangeFloors) holdRequest(request transmission) {
	f.heldRequests = slices.DeleteFunc(f.heldRequests, func(held heldRequest) bool {
		return f.service.env.Scheduler.Since(held.receivedAt) > requestLifetime ||
			held.session == request.session && getRequester(held.Entry) == getRequester(request.Entry) &&
				wire.ParseID(held.Group) == wire.ParseID(request.Group)
	})
	if len(f.heldRequests) < maxHeldRequestCount {
		request.FloorRequest = proto.CloneOf(request.FloorRequest)
		f.heldRequests = append(f.heldRequests, heldRequest{request, f.service.env.Scheduler.Now()})
	}
}

// releaseHeldRequests runs once the replica leads or has another leader.
func (f *rangeFloors) releaseHeldRequests() {
	held := f.heldRequests
	if f.heldRequests = nil; f.epoch == nil || len(held) == 0 {
		return
	}
	f.service.env.Scheduler.AfterFunc(0, func() {
		for _, request := range held {
			if request.session.IsEstablished() && f.service.env.Scheduler.Since(request.receivedAt) <= requestLifetime {
				f.service.handleRequest(request.session, request.FloorRequest)
			}
		}
	})
}
