package browser

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ringtalk/client"
)

const (
	// authenticationTimeout bounds how long a page can hold a slot with credentials that no server accepts.
	authenticationTimeout = 10 * time.Second
	serverListInterval    = 3 * time.Second
	// maxListedServers bounds the servers that a page or its handset is told about.
	maxListedServers = 12
)

// reportGatewayState periodically sends the server list and a delegation request, and announces a
// drain, until ctx ends.
func (s *session) reportGatewayState(ctx context.Context) error {
	select {
	case <-s.authenticated:
	case <-time.After(authenticationTimeout):
		return fmt.Errorf("no server accepted the credentials within %s", authenticationTimeout)
	case <-ctx.Done():
	}
	draining := s.page.gateway.draining
	delegationTicks := time.Tick(delegationInterval)
	for ctx.Err() == nil {
		servers := sampleServers(s.page.gateway.config.ListServers())
		s.page.sendMessage(gatewayMessage{"type": "servers", "servers": servers})
		select {
		case <-time.After(serverListInterval):
		case <-delegationTicks:
			request, err := s.page.newDelegationRequest()
			if err != nil {
				return err
			}
			s.page.sendMessage(request)
		case <-draining:
			draining = nil
			s.page.sendMessage(gatewayMessage{"type": "draining"})
		case <-ctx.Done():
		}
	}
	return nil
}

// sampleServers returns the local server, servers[0], and others in random order, which spreads
// the pages' standby connections over the overlay.
func sampleServers(servers []Server) []Server {
	servers = slices.Clone(servers)
	others := servers[min(1, len(servers)):]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return servers[:min(len(servers), maxListedServers)]
}

func (s *session) reportEvent(event client.Event) {
	if event.Reason == client.ReasonOffline && event.Request != 0 {
		return // Only this gateway's handset is closing. The page continues its press through another.
	}
	switch event.Type {
	case client.EventConnected:
		s.markAuthenticated()
	case client.EventJoined, client.EventJoinRefused, client.EventLeft:
		s.floors.setJoined(event.Group, event.Type == client.EventJoined)
	}
	switch event.Type {
	case client.EventProfileChanged:
		s.reportProfile()
	case client.EventAlarmsChanged:
		s.reportAlarms()
	case client.EventSelectionChanged:
		// Its only causes are a profile and the page's command, and both report the selection.
	default:
		s.page.sendMessage(gatewayMessage{"type": "event", "event": describeEvent(event, s.handset.CallbackTime())})
	}
}

// reportProfile sends the profile with the selection that results from it.
func (s *session) reportProfile() {
	s.selectionMutex.Lock()
	defer s.selectionMutex.Unlock()
	s.hasProfile = true
	s.reportProfileLocked()
}

// reportProfileLocked reads the profile after the selection, so that the profile lists every
// incident that the selection has just followed.
func (s *session) reportProfileLocked() {
	if !s.hasProfile {
		return
	}
	selection, profile := s.handset.Selection(), s.handset.Profile()
	groups, receiveOnly := []string{}, []string{}
	for _, membership := range slices.Concat(profile.Incidents, profile.Groups) {
		groups = append(groups, membership.Name)
		if membership.ReceiveOnly {
			receiveOnly = append(receiveOnly, membership.Name)
		}
	}
	s.floors.setProfileGroups(groups)
	s.page.sendMessage(gatewayMessage{
		"type": "profile", "role": profile.Role, "groups": groups, "receiveOnly": receiveOnly,
		"selection": selection, "revision": s.selectionRevision,
		"version": fmt.Sprintf("%016x%016x", profile.Generation, profile.Version),
	})
}

func (s *session) reportFrame(received client.Frame) {
	s.page.sendFrame(Frame{
		Group:      received.Group,
		Token:      received.Token,
		Sequence:   received.Sequence,
		TimeMillis: convertToMillis(s.handset.CallbackTime().Add(received.Lifetime)),
		Payload:    received.Payload,
	})
}
