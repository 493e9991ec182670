package client

// LockStateFile excludes other processes from a file of GetStateFile until unlock is called or the process ends. It
// never waits, and fails only if another holder has the lock.
func LockStateFile(file AlarmFile) (unlock func(), err error) { return file.tryLock() }
