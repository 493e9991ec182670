// Package directory defines groups, handsets and incidents: their descriptions, their changes, and the limits of both.
//
// A group is stored in the range of its own ID, and is the authority on its members. A handset's
// record is stored in the range of the handset's ID, and has a copy of its memberships, which
// the group's range delivers through a replicated outbox.
//
// The subpackages implement the directory. Each imports only those above it:
//
//   - state is the replicated state machine of one range.
//   - shard has a server's replicas, and reads and writes any range.
//   - revocation is a server's copy of the revocation list.
//   - registrar tells connected handsets their groups and incidents.
//   - incident opens, extends and closes incidents.
//   - restore repeats the removals that a restore or a forced recovery has lost.
//   - directoryservice combines them into the Service that the other layers use.
//
// All are deterministic and single-threaded. Every callback runs on the event loop,
// possibly before the method that received it returns.
package directory
