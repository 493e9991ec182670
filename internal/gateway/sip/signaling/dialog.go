package signaling

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"
)

// DialogID is equal for the INVITE that creates a dialog and for each request of the peer within it.
type DialogID struct{ CallID, RemoteTag, LocalTag string }

// GetDialogID returns the ID of the dialog to which r belongs, or which it would create.
func (r *Request) GetDialogID() DialogID {
	return DialogID{r.id.callID, r.id.remoteTag, r.getLocalTag()}
}

// Dialog sends requests to the peer of an INVITE (RFC 3261, section 12). It is safe for concurrent use.
type Dialog struct {
	invite *Request
	routes []sip.Uri

	mutex    sync.Mutex
	sequence uint32
	target   sip.Uri
	// isTargetSender means that target names the sender of its request, which a NAT may have given another address.
	isTargetSender bool
	// latest leads to the sender of the peer's latest request.
	latest flow
	// resolved has the addresses of the next hop from the latest lookup that succeeded.
	resolved []flow
}

// NewDialog returns the dialog that a successful response to invite creates.
func NewDialog(invite *Request) (*Dialog, error) {
	if contact := invite.Contact(); contact == nil || contact.Address.Wildcard {
		return nil, errors.New("the INVITE has no Contact")
	}
	d := &Dialog{invite: invite}
	for _, header := range invite.GetHeaders("Record-Route") {
		if route, isParsed := header.(*sip.RecordRouteHeader); isParsed {
			d.routes = append(d.routes, route.Address)
		}
	}
	d.ObserveRequest(invite)
	d.RefreshTarget(invite)
	return d, nil
}

// BuildContact returns the agent's Contact header in the dialog.
func (d *Dialog) BuildContact() *sip.ContactHeader {
	source := d.invite.getReplyFlow()
	transport, address := d.invite.agent.describeTransport(source)
	contact := &sip.ContactHeader{
		Address: sip.Uri{User: "ringtalk", Host: address.Addr().String(), Port: int(address.Port())},
	}
	if source.isTLS && d.invite.Recipient.Scheme == "sips" {
		contact.Address.Scheme = "sips"
	} else if source.isTCP {
		contact.Address.UriParams.Add("transport", strings.ToLower(transport))
	}
	return contact
}

// ObserveRequest takes each request of the peer. A dialog never leaves TLS.
func (d *Dialog) ObserveRequest(request *Request) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if request.IsEncrypted() || !d.latest.isTLS {
		d.latest = request.getReplyFlow()
	}
}

// RefreshTarget takes an INVITE or UPDATE that succeeds. Its Contact replaces the target, but the routes stay.
func (d *Dialog) RefreshTarget(request *Request) {
	contact, via := request.Contact(), request.Via()
	if contact == nil || contact.Address.Wildcard {
		return
	}
	d.mutex.Lock()
	if len(d.routes) == 0 && contact.Address.String() != d.target.String() {
		d.resolved = nil
	}
	d.target = contact.Address
	d.isTargetSender = d.target.Host == via.Host &&
		cmp.Or(d.target.Port, sip.DefaultUdpPort) == cmp.Or(via.Port, sip.DefaultUdpPort)
	d.mutex.Unlock()
	d.startLookup()
}

// getNextHop requires d.mutex.
func (d *Dialog) getNextHop() *sip.Uri {
	if len(d.routes) > 0 {
		return d.routes[0].Clone()
	}
	return d.target.Clone()
}

// startLookup returns a channel that is closed when d.resolved is up to date, or the lookup has failed.
func (d *Dialog) startLookup() <-chan struct{} {
	d.mutex.Lock()
	nextHop, agent := d.getNextHop(), d.invite.agent
	d.mutex.Unlock()
	ctx, cancel := context.WithTimeout(agent.lifetime, TransactionTimeout)
	go func() {
		defer cancel()
		flows := agent.resolveURI(ctx, *nextHop)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if len(flows) > 0 && nextHop.String() == d.getNextHop().String() {
			d.resolved = flows
		}
	}()
	return ctx.Done()
}

// listFlows returns the ways to the next hop, the most likely first. The sender of the latest request is among them,
// because it is known to work behind a NAT and without a resolver. It requires d.mutex.
func (d *Dialog) listFlows() (flows []flow) {
	if d.latest.isTLS {
		return []flow{d.latest}
	}
	for _, resolved := range d.resolved {
		if resolved.local = d.latest.local; resolved.remote == d.latest.remote && resolved.isTCP == d.latest.isTCP {
			resolved = d.latest
		}
		flows = append(flows, resolved)
	}
	if len(d.routes) == 0 && (d.isTargetSender || d.latest.isTCP) {
		return append([]flow{d.latest}, slices.DeleteFunc(flows, func(other flow) bool { return other == d.latest })...)
	} else if !slices.Contains(flows, d.latest) {
		flows = append(flows, d.latest)
	}
	return flows
}

// buildRequest returns the next request, without a Via header (RFC 3261, section 12.2.1.1). It requires d.mutex.
func (d *Dialog) buildRequest(method sip.RequestMethod) *sip.Request {
	recipient, routes := d.target, d.routes
	if len(routes) > 0 {
		if _, isLoose := findParameter(routes[0], "lr"); !isLoose {
			recipient, routes = routes[0], append(slices.Clone(routes[1:]), d.target)
		}
	}
	recipient.Headers = nil
	request := sip.NewRequest(method, recipient)
	for _, route := range routes {
		request.AppendHeader(&sip.RouteHeader{Address: route})
	}
	d.sequence++
	from, to := d.invite.To().AsFrom(), d.invite.From().AsTo()
	from.Params = from.Params.Clone()
	from.Params.Add("tag", d.invite.getLocalTag())
	for _, header := range []sip.Header{
		new(sip.MaxForwardsHeader(70)), &from, &to, d.invite.CallID(),
		&sip.CSeqHeader{SeqNo: d.sequence, MethodName: method},
	} {
		request.AppendHeader(header)
	}
	request.SetBody(nil)
	return request
}

// SendRequest returns the status of the final response to a request other than INVITE, or 408 without one. While
// nothing shows that the peer has the request, it tries a further flow every timerT1.
func (d *Dialog) SendRequest(ctx context.Context, method sip.RequestMethod) (status int) {
	select {
	case <-d.startLookup():
	case <-time.After(timerT1):
	}
	d.mutex.Lock()
	request, flows := d.buildRequest(method), d.listFlows()
	d.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan int, len(flows))
	for startedCount, finishedCount := 0, 0; finishedCount < len(flows); {
		var nextAttempt <-chan time.Time
		if startedCount < len(flows) {
			attempt, destination := request.Clone(), flows[startedCount]
			go func() { results <- d.invite.agent.runClientTransaction(ctx, attempt, destination) }()
			startedCount, nextAttempt = startedCount+1, time.After(timerT1)
		}
		select {
		case <-nextAttempt:
		case result := <-results:
			if finishedCount++; result != sip.StatusCallTransactionDoesNotExists && !IsDeliveryFailure(result) {
				return result
			} else if status != sip.StatusCallTransactionDoesNotExists {
				status = result
			}
		}
	}
	return status
}

// IsDeliveryFailure reports whether status says that a request did not reach the peer.
func IsDeliveryFailure(status int) bool {
	const sendFailed, unresolvable = 477, 478 // Kamailio and OpenSIPS define these.
	return slices.Contains([]int{
		sip.StatusRequestTimeout, sendFailed, unresolvable,
		sip.StatusBadGateway, sip.StatusServiceUnavailable, sip.StatusGatewayTimeout,
	}, status)
}
