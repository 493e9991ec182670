//go:build !darwin

package storage

import "os"

func readKernelBootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }
