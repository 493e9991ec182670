package affinity

import (
	"os"

	"golang.org/x/sys/unix"
)

// ListCores returns the cores on which the calling thread may run.
func ListCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core, count := 0, allowed.Count(); len(cores) < count; core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, os.NewSyscallError("sched_getaffinity", err)
}

// PinThread restricts the calling thread to cores.
func PinThread(cores ...int) error {
	var selected unix.CPUSet
	for _, core := range cores {
		selected.Set(core)
	}
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(0, &selected))
}
