package mumble

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ringtalk/client"
)

// directoryScanInterval is how soon a new, changed or removed account applies. A login never waits for the disk.
const directoryScanInterval = 2 * time.Second

var errAccountRemoved = errors.New("the account was removed from the gateway")

// accountFiles is the state of one credentials file and its password file.
type accountFiles struct {
	// version has the sizes and modification times from which account or problem resulted.
	version string
	// account is nil until the files have been valid.
	account *account
	problem string
}

// scanAccounts makes the accounts match the directory. An account whose files become invalid stays as it is.
func (g *Gateway) scanAccounts(ctx context.Context) error {
	entries, err := os.ReadDir(g.config.AccountsDirectory)
	if err != nil {
		return fmt.Errorf("accounts_directory: %w", err)
	}
	isListed := map[string]bool{}
	for _, entry := range entries {
		isListed[filepath.Join(g.config.AccountsDirectory, entry.Name())] = true
	}
	for path, files := range g.accountFiles {
		if !isListed[path] || files.account != nil && !isListed[getPasswordPath(path)] {
			g.removeAccount(files)
			delete(g.accountFiles, path)
		}
	}
	for path := range isListed {
		if strings.HasSuffix(path, credentialsExtension) {
			g.updateAccountFiles(ctx, path)
		}
	}
	return nil
}

func (g *Gateway) updateAccountFiles(ctx context.Context, path string) {
	if g.accountFiles[path] == nil {
		g.accountFiles[path] = &accountFiles{}
	}
	files, version := g.accountFiles[path], getFileVersion(path)+getFileVersion(getPasswordPath(path))
	if files.version == version && files.problem == "" {
		return
	}
	previousProblem := files.problem
	files.version, files.problem = version, ""
	if err := g.loadAccount(ctx, path, files); err != nil {
		if files.problem = err.Error(); files.problem != previousProblem {
			g.logger.Error("cannot load the account", "path", path, "error", err)
		}
	}
}

func getFileVersion(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintln(info.Size(), info.ModTime().UnixNano())
}

func (g *Gateway) loadAccount(ctx context.Context, path string, files *accountFiles) error {
	credentials, err := loadHandsetCredentials(path)
	if err != nil {
		return err
	}
	password, err := loadPasswordHash(path)
	if err != nil {
		return err
	}
	if files.account != nil && files.account.replaceSecrets(credentials, password) {
		return nil
	}
	g.removeAccount(files)
	files.account, err = g.startAccount(ctx, credentials, password)
	return err
}

// startAccount refuses a name until its previous account has stopped, because both would use the same state files.
func (g *Gateway) startAccount(
	ctx context.Context, credentials *client.Credentials, password passwordHash,
) (*account, error) {
	started := newAccount(ctx, g, credentials, password)
	if other, exists := g.accounts.LoadOrStore(credentials.Name, started); exists {
		started.stop(nil)
		return nil, fmt.Errorf("handset %q already has the account %s", credentials.Name, other.(*account).credentialsFile)
	}
	started.logger.Info("account loaded")
	g.goroutines.Go(func() {
		defer g.accounts.Delete(credentials.Name)
		started.run()
	})
	return started, nil
}

func (g *Gateway) removeAccount(files *accountFiles) {
	if files.account != nil {
		files.account.stop(errAccountRemoved)
		files.account = nil
	}
}
