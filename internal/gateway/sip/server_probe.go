package sip

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ringtalk/client"
)

const (
	// probeResultLifetime bounds the handshakes that unauthenticated OPTIONS requests cause.
	probeResultLifetime = 2 * time.Second
	// serverProbeTimeout leaves time for the fallback to HTTPS.
	serverProbeTimeout = 4 * time.Second
	// probeWaitTime is how long a check waits for a probe, unless the previous one succeeded.
	probeWaitTime    = time.Second
	maxWaitingChecks = 256
)

var errNoServer = errors.New("the gateway reaches no Ringtalk server")

// serverProbe tells a load balancer whether a new call would reach a server. Accounts are connected only while they
// are in use, and notice silence late, so each probe makes a connection of its own. It is safe for concurrent use.
type serverProbe struct {
	gateway *Gateway

	mutex       sync.Mutex
	isReachable bool
	probedAt    time.Time
	// finished is closed at the end of the probe in progress, or is nil.
	finished     chan struct{}
	waitingCount int
	// accountIndex selects the certificate of the next probe. Only the probe in progress uses it.
	accountIndex int
}

// check does not block. It calls report with nil, or with the reason why calls would fail.
func (p *serverProbe) check(report func(error)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.probedAt) < probeResultLifetime || p.waitingCount >= maxWaitingChecks ||
		p.gateway.callContext.Err() != nil {
		report(p.getResult())
		return
	}
	if p.finished == nil {
		p.finished = make(chan struct{})
		go p.runProbe()
	}
	var timeout <-chan time.Time
	if !p.isReachable {
		timeout = time.After(probeWaitTime)
	}
	p.waitingCount++
	go func(finished <-chan struct{}) {
		select {
		case <-finished:
		case <-timeout:
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.waitingCount--
		report(p.getResult())
	}(p.finished)
}

// getResult requires p.mutex.
func (p *serverProbe) getResult() error {
	if p.gateway.callContext.Err() != nil {
		return errShutdown
	} else if !p.isReachable {
		return errNoServer
	}
	return nil
}

// runProbe continues with the next account if the servers refuse a certificate.
func (p *serverProbe) runProbe() {
	ctx, cancel := context.WithTimeout(p.gateway.callContext, serverProbeTimeout)
	defer cancel()
	names, err := slices.Sorted(maps.Keys(p.gateway.handsets)), errNoServer
	for range names {
		if err = p.gateway.handsets[names[p.accountIndex]].probeServers(ctx); err == nil {
			break
		}
		if p.accountIndex = (p.accountIndex + 1) % len(names); ctx.Err() != nil {
			break
		}
	}
	p.mutex.Lock()
	wasReachable := p.isReachable || p.probedAt.IsZero()
	close(p.finished)
	p.isReachable, p.probedAt, p.finished = err == nil, time.Now(), nil
	p.mutex.Unlock()
	if err != nil && wasReachable && p.gateway.callContext.Err() == nil {
		p.gateway.logger.Warn("OPTIONS requests get 503 until a server answers", "error", err)
	}
}

// probeServers connects a further handset of the account, which has no stores and renews no certificate.
func (s *sharedHandset) probeServers(ctx context.Context) error {
	s.mutex.Lock()
	_ = s.reloadCredentials() // The previous ones may still be valid.
	config := client.Config{
		Credentials: s.credentials, Servers: s.config.Servers, Site: s.config.Site,
		AlarmStore: &client.MemoryAlarmStore{},
	}
	s.mutex.Unlock()
	ctx, finish := context.WithCancelCause(ctx)
	defer finish(nil)
	errConnected := errors.New("connected")
	config.OnEvent = func(event client.Event) {
		if event.Type == client.EventConnected {
			finish(errConnected)
		} else if refusal := findPermanentRefusal(event); refusal != nil {
			finish(refusal)
		}
	}
	loop, err := client.StartLoop(client.LoopConfig{})
	if err != nil {
		return err
	}
	defer loop.Close()
	var handset *client.InlineHandset
	if err := loop.Call(func() (err error) {
		handset, err = loop.AddHandset(config, client.Link{})
		return err
	}); err != nil {
		return err
	}
	<-ctx.Done()
	if cause := context.Cause(ctx); !errors.Is(cause, errConnected) {
		return fmt.Errorf("connect to %v: %w", s.config.Servers, cause)
	}
	closed := make(chan struct{})
	if loop.Post(func() { handset.Invoke(func() { handset.Close(func() { close(closed) }) }) }) == nil {
		select {
		case <-closed:
		case <-time.After(probeWaitTime):
		}
	}
	return nil
}
