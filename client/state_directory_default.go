//go:build !unix

package client

import "io/fs"

// isPrivateDirectory relies on each user having a temporary directory of its own.
func isPrivateDirectory(info fs.FileInfo) bool { return info.IsDir() }
