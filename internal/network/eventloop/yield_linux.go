//go:build !portable

package eventloop

import _ "unsafe" // for go:linkname

// renewTimeSlice passes through the Go scheduler, so that the runtime does not preempt the caller
// for another 10 ms. Unlike runtime.Gosched and unlike a preemption, it wakes no other thread.
// The runtime keeps this symbol stable for external use (go.dev/issue/67401).
//
//go:linkname renewTimeSlice runtime.goyield
func renewTimeSlice()
