//go:build !unix

package client

// tryLock takes no lock on a system without flock.
func (f AlarmFile) tryLock() (unlock func(), err error) { return func() {}, nil }
