package storage

import "syscall"

func readKernelBootID() ([]byte, error) {
	bootID, err := syscall.Sysctl("kern.bootsessionuuid")
	return []byte(bootID), err
}
