//go:build unix

package client

import (
	"io/fs"
	"os"
	"syscall"
)

func isPrivateDirectory(info fs.FileInfo) bool {
	return info.IsDir() && info.Mode().Perm()&0o022 == 0 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}
