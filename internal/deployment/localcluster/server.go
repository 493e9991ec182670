package localcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
)

const (
	pollInterval        = 50 * time.Millisecond
	readinessTimeout    = 2 * time.Second
	maxReportedLogBytes = 4096
)

// Server is one server and its current process, if any. It is safe for concurrent use.
type Server struct {
	Name          string
	Site          string
	Address       netip.AddrPort
	URL           string
	ConfigPath    string
	DataDirectory string
	// LogPath holds the output of all of the server's processes.
	LogPath string
	// Admin calls this server only, as the operator.
	Admin *admin.Client

	config          Config
	readinessClient *http.Client
	// getCoreOffset returns the number of cores that the servers started earlier have taken.
	getCoreOffset func() int
	mutex         sync.Mutex
	process       *process
	exitErr       error
	isClosed      bool
}

type process struct {
	handle         *os.Process
	exited         chan struct{}
	waitErr        error
	isExitExpected bool
	// pauseCount is the number of Pause calls without a Resume call.
	pauseCount int
}

func (c *Cluster) newServer(name string) (*Server, error) {
	configPath := c.Deployment.GetConfigPath(name)
	config, err := serverconfig.Load(configPath)
	if err != nil {
		return nil, err
	}
	server := &Server{
		Name: name, Site: config.Site, URL: config.HTTP.URL,
		ConfigPath: configPath, DataDirectory: config.DataDirectory,
		LogPath: filepath.Join(filepath.Dir(configPath), "server.log"), config: c.config,
		readinessClient: &http.Client{Transport: c.HTTPClient.Transport, Timeout: readinessTimeout},
		getCoreOffset:   sync.OnceValue(func() int { return int(c.startedCount.Add(1)-1) * c.config.CoreCount }),
	}
	if server.Address, err = serverconfig.ResolveAddress(context.Background(), config.Address); err != nil {
		return nil, err
	}
	server.Admin, err = admin.NewClient(admin.ClientConfig{
		URLs: []string{server.URL}, Credentials: c.Operator, HTTPClient: c.HTTPClient,
	})
	return server, err
}

// Start starts the process of a server that has none. It does not wait for readiness.
func (s *Server) Start() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != nil || s.isClosed {
		return fmt.Errorf("%s is already running, or its cluster is closed", s.Name)
	}
	logFile, err := os.OpenFile(s.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(s.config.Binary, "server", "--config", s.ConfigPath, "--exit-on-stdin-close")
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(os.Environ(), "RUNTIME_DIRECTORY=run")
	// In its own process group the server does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// The pipe closes when this process ends in any way, so no server outlives it.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := startPinned(command, s.getCoreOffset(), s.config.CoreCount); err != nil {
		return fmt.Errorf("start %s: %w", s.Name, err)
	}
	s.process, s.exitErr = &process{handle: command.Process, exited: make(chan struct{})}, nil
	go s.awaitExit(command, s.process)
	return nil
}

func (s *Server) awaitExit(command *exec.Cmd, process *process) {
	process.waitErr = command.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !process.isExitExpected {
		log, _ := os.ReadFile(s.LogPath)
		s.exitErr = fmt.Errorf("%s exited unexpectedly (%s); end of %s:\n%s",
			s.Name, command.ProcessState, s.LogPath, log[max(0, len(log)-maxReportedLogBytes):])
	}
	s.process = nil
	close(process.exited)
}

// ProcessID returns the ID of the server's process, or zero if it has none.
func (s *Server) ProcessID() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process == nil {
		return 0
	}
	return s.process.handle.Pid
}

// CheckProcess returns an error if the latest process exited without Kill or Stop.
func (s *Server) CheckProcess() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.exitErr
}

// Kill sends SIGKILL and waits for the exit. It has no effect on a server without a process.
func (s *Server) Kill() {
	if process, _ := s.sendSignal(syscall.SIGKILL); process != nil {
		<-process.exited
	}
}

// Stop sends SIGTERM, and waits until the server has handed over its calls and exited.
func (s *Server) Stop(ctx context.Context) error {
	process, err := s.sendSignal(syscall.SIGTERM)
	if err != nil {
		return err
	}
	select {
	case <-process.exited:
		return process.waitErr
	case <-ctx.Done():
		return fmt.Errorf("%s did not exit: %w", s.Name, ctx.Err())
	}
}

// Pause sends SIGSTOP.
func (s *Server) Pause() error {
	_, err := s.sendSignal(syscall.SIGSTOP)
	return err
}

// Resume reverses one Pause call, and sends SIGCONT if no other remains.
func (s *Server) Resume() error {
	_, err := s.sendSignal(syscall.SIGCONT)
	return err
}

func (s *Server) sendSignal(signal syscall.Signal) (*process, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process == nil {
		return nil, fmt.Errorf("%s is not running", s.Name)
	}
	switch signal {
	case syscall.SIGKILL, syscall.SIGTERM:
		s.process.isExitExpected = true
	case syscall.SIGSTOP:
		s.process.pauseCount++
	case syscall.SIGCONT:
		if s.process.pauseCount = max(s.process.pauseCount-1, 0); s.process.pauseCount > 0 {
			return s.process, nil
		}
	}
	return s.process, s.process.handle.Signal(signal)
}

func (s *Server) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.Kill()
}

// WaitUntilReady polls the readiness endpoint until it succeeds, the process exits or ctx ends.
func (s *Server) WaitUntilReady(ctx context.Context) error {
	return s.waitUntilReady(ctx, s.CheckProcess)
}

func (s *Server) waitUntilReady(ctx context.Context, checkProcesses func() error) error {
	for {
		readinessErr := CheckReadiness(context.WithoutCancel(ctx), s.readinessClient, s.URL)
		if err := checkProcesses(); err != nil || readinessErr == nil {
			return err
		}
		if !clock.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%s is not ready (log in %s): %w: %w", s.Name, s.LogPath, ctx.Err(), readinessErr)
		}
	}
}

// CheckReadiness returns why the server at the base URL url is not ready, or nil.
func CheckReadiness(ctx context.Context, client *http.Client, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s", strings.TrimSpace(string(body)))
	}
	return nil
}
