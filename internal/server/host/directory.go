// Package host runs all servers of one host, each in a process of its own.
package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/server/serverconfig"
)

const configFileName = "server.yaml"

// Server is one server's directory.
type Server struct {
	ConfigPath string
	Config     serverconfig.Config
	// Err says why the configuration or the credentials do not load.
	Err error
	// ReplacedBy is the ConfigPath of a server with the same name or port and later credentials, or empty.
	ReplacedBy string
	identity   identity.Identity
}

// ListServers returns the servers of directory and of its immediate subdirectories, the newest first. Of
// those that cannot run together, the newest replaces the others: it was enrolled to take their place.
func ListServers(directory string) (servers []Server, _ error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	paths := []string{filepath.Join(directory, configFileName)}
	for _, entry := range entries {
		paths = append(paths, filepath.Join(directory, entry.Name(), configFileName))
	}
	for _, path := range paths {
		_, err := os.Stat(path)
		if err == nil || errors.Is(err, os.ErrPermission) && filepath.Base(filepath.Dir(path)) != "lost+found" {
			servers = append(servers, loadServer(path))
		}
	}
	if len(servers) == 0 {
		return nil, fmt.Errorf("neither %s nor a subdirectory of it has a %s", directory, configFileName)
	}
	slices.SortStableFunc(servers, func(a, b Server) int { return b.identity.IssuedAt.Compare(a.identity.IssuedAt) })
	markReplaced(servers, func(a, b Server) bool { return a.identity.Name == b.identity.Name })
	markReplaced(servers, func(a, b Server) bool { return a.Config.SharesSocketWith(b.Config) })
	return servers, nil
}

// markReplaced sets ReplacedBy of each server that conflicts with an earlier one. Only servers that would run count.
func markReplaced(servers []Server, conflicts func(a, b Server) bool) {
	for index, server := range servers {
		newer := slices.IndexFunc(servers[:index], func(other Server) bool {
			return server.canRun() && other.canRun() && conflicts(server, other)
		})
		if newer >= 0 {
			servers[index].ReplacedBy = servers[newer].ConfigPath
		}
	}
}

func loadServer(path string) Server {
	server := Server{ConfigPath: path}
	if server.Config, server.Err = serverconfig.Load(path); server.Err != nil {
		return server
	}
	credentials, err := identity.LoadCredentials(server.Config.CredentialsFile)
	if server.Err = err; err == nil {
		server.identity = credentials.Identity
	}
	return server
}

func (s Server) canRun() bool { return s.Err == nil && s.ReplacedBy == "" }
