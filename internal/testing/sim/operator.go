package sim

import (
	"time"

	"ringtalk/internal/cluster/directory"
)

// operationTimeout exceeds the time for which a server retries any operation by itself.
const operationTimeout = 16 * time.Second

// operation is an operator's request. It runs inside the machine of server, and calls done once.
type operation func(server *Server, done func(error))

// beginOperation submits request through a random server until it succeeds, and then calls done.
// Attempts do not overlap, so none takes effect long after the last.
func (c *Cluster) beginOperation(request operation, done func()) {
	var isPending func() bool
	isSuccessful := false
	c.pollUntil(func() bool {
		if isSuccessful {
			done()
			return true
		}
		if isPending != nil && isPending() {
			return false
		}
		if server := sampleElement(c.Random(), c.Servers...); server.IsHealthy() {
			process, deadline, isAnswered := server.Node, c.Now()+operationTimeout, false
			isPending = func() bool {
				return !isAnswered && server.Node == process &&
					(server.IsRunning() || server.IsPaused()) && c.Now() < deadline
			}
			server.Call(func() {
				request(server, func(err error) { isAnswered, isSuccessful = true, isSuccessful || err == nil })
			})
		}
		return false
	})
}

func newGroupOperation(changes ...directory.GroupChange) operation {
	return func(server *Server, done func(error)) {
		server.Node.Directory.ChangeGroups("simulator", changes, func(outcomes []directory.Outcome) {
			done(directory.FindError(outcomes))
		})
	}
}
