package signaling

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"
)

const (
	// tryingDelay is how long an INVITE may go without a response (RFC 3261, section 17.2.1).
	tryingDelay     = 200 * time.Millisecond
	maxTransactions = 1 << 18
)

var reasonPhrases = map[int]string{
	sip.StatusTrying:                       "Trying",
	sip.StatusOK:                           "OK",
	sip.StatusBadRequest:                   "Bad Request",
	sip.StatusUnauthorized:                 "Unauthorized",
	sip.StatusForbidden:                    "Forbidden",
	sip.StatusNotFound:                     "Not Found",
	sip.StatusMethodNotAllowed:             "Method Not Allowed",
	sip.StatusUnsupportedMediaType:         "Unsupported Media Type",
	sip.StatusBadExtension:                 "Bad Extension",
	sip.StatusCallTransactionDoesNotExists: "Call/Transaction Does Not Exist",
	sip.StatusLoopDetected:                 "Loop Detected",
	sip.StatusRequestTerminated:            "Request Terminated",
	sip.StatusNotAcceptableHere:            "Not Acceptable Here",
	sip.StatusRequestPending:               "Request Pending",
	sip.StatusInternalServerError:          "Server Internal Error",
	sip.StatusServiceUnavailable:           "Service Unavailable",
}

// transactionID is equal for a request and its retransmissions, and for an INVITE, its CANCEL and the ACK of its
// rejection. It does not rely on the branch alone, which peers of RFC 2543 omit.
type transactionID struct {
	callID, remoteTag, branch string
	sequence                  uint32
	method                    sip.RequestMethod
}

// Request is a received request with its server transaction. It is safe for concurrent use.
type Request struct {
	*sip.Request
	// Source is the address from which it arrived.
	Source netip.AddrPort
	agent  *Agent
	id     transactionID
	// replyFlow leads to Source, at the port that the Via header selects (RFC 3261, section 18.2.2, and RFC 3581).
	replyFlow flow

	mutex      sync.Mutex
	isRetained bool
	// response is the latest one, and finalStatus is zero while that is provisional.
	response    []byte
	finalStatus int
	// Cancelled ends when a CANCEL has rejected an initial INVITE. Acknowledged ends with Acknowledge, and has the
	// cause ErrMissingAck after TransactionTimeout. Retain sets both.
	Cancelled, Acknowledged context.Context
	cancel                  context.CancelFunc
	acknowledge             context.CancelCauseFunc
}

// ErrMissingAck means that the final response to an INVITE was not acknowledged.
var ErrMissingAck = fmt.Errorf("the caller sent no ACK within %s", TransactionTimeout)

func (a *Agent) newRequest(message *sip.Request, source flow) *Request {
	via := message.Via()
	r := &Request{Request: message, Source: source.remote, agent: a, replyFlow: source, id: transactionID{
		callID: message.CallID().Value(), remoteTag: message.From().Params.GetOr("tag", ""),
		branch: via.Params.GetOr("branch", ""), sequence: message.CSeq().SeqNo, method: message.Method,
	}}
	if message.IsAck() || message.IsCancel() {
		r.id.method = sip.INVITE
	}
	address, hasReplyPort := source.remote.Addr().WithZone("").String(), via.Params.Has("rport")
	if hasReplyPort {
		via.Params.Add("rport", strconv.Itoa(int(source.remote.Port())))
	}
	if hasReplyPort || via.Host != address {
		via.Params.Add("received", address)
	}
	if !hasReplyPort || source.isTCP {
		r.replyFlow.remote = netip.AddrPortFrom(source.remote.Addr(), uint16(cmp.Or(via.Port, sip.DefaultUdpPort)))
	}
	return r
}

func (a *Agent) handleRequest(request *Request, parseErr error) {
	a.mutex.Lock()
	known := a.transactions[request.id]
	a.mutex.Unlock()
	switch {
	case parseErr != nil || request.CSeq().MethodName != request.Method:
		request.Respond(request.BuildResponse(sip.StatusBadRequest))
	case request.IsCancel() && known == nil:
		request.Respond(request.BuildResponse(sip.StatusCallTransactionDoesNotExists))
	case request.IsCancel():
		request.Respond(request.BuildResponse(sip.StatusOK))
		if !known.IsInDialog() && known.Respond(known.BuildResponse(sip.StatusRequestTerminated)) {
			known.cancel()
		}
	case known == nil || request.IsAck() && known.getFinalStatus() == sip.StatusOK:
		a.handle(request)
	case request.IsAck():
		if known.getFinalStatus() != 0 {
			known.Acknowledge()
		}
	default:
		known.repeatResponse(request.replyFlow)
	}
}

// IsInDialog reports whether the To header has a tag.
func (r *Request) IsInDialog() bool { return r.To().Params.Has("tag") }

// getLocalTag returns a secret that is equal for all responses of a transaction, also without state.
func (r *Request) getLocalTag() string {
	if tag, hasTag := r.To().Params.Get("tag"); hasTag {
		return tag
	}
	mac := hmac.New(sha256.New, r.agent.tagKey)
	fmt.Fprintf(mac, "%#v", r.id)
	return fmt.Sprintf("%x", mac.Sum(nil)[:16])
}

// BuildResponse returns a response without a body.
func (r *Request) BuildResponse(status int, headers ...sip.Header) *sip.Response {
	response := sip.NewResponseFromRequest(r.Request, status, reasonPhrases[status], nil)
	if status != sip.StatusTrying {
		response.To().Params.Add("tag", r.getLocalTag())
	}
	for _, header := range headers {
		response.AppendHeader(header)
	}
	return response
}

// Retain starts the transaction, which absorbs retransmissions and repeats the response. It is meant for
// authenticated requests (RFC 3261, section 26.3.2.4). If it returns true, the request must get a final response.
func (r *Request) Retain() (isRetained bool) {
	a := r.agent
	r.Cancelled, r.cancel = context.WithCancel(context.Background())
	r.Acknowledged, r.acknowledge = context.WithCancelCause(context.Background())
	a.mutex.Lock()
	isKnown := a.transactions[r.id] != nil
	if isRetained = !isKnown && len(a.transactions) < maxTransactions; isRetained {
		r.isRetained, a.transactions[r.id] = true, r
		if open := a.connections[r.replyFlow.connected]; open != nil {
			open.isTrusted = true
		}
	}
	a.mutex.Unlock()
	if isRetained && r.IsInvite() {
		trying := r.BuildResponse(sip.StatusTrying)
		time.AfterFunc(tryingDelay, func() { r.Respond(trying) })
	} else if !isRetained && !isKnown {
		r.Respond(r.BuildResponse(sip.StatusServiceUnavailable))
	}
	return isRetained
}

// Respond reports whether it has sent response. It sends none to an ACK, or after a final response.
func (r *Request) Respond(response *sip.Response) (isSent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.IsAck() || r.finalStatus != 0 {
		return false
	}
	r.response = []byte(response.String())
	r.agent.sendMessage(r.response, r.replyFlow, r.isRetained)
	if response.IsProvisional() {
		return true
	}
	if r.finalStatus = response.StatusCode; !r.isRetained {
		return true
	}
	time.AfterFunc(TransactionTimeout, func() {
		r.acknowledge(ErrMissingAck)
		r.agent.mutex.Lock()
		defer r.agent.mutex.Unlock()
		delete(r.agent.transactions, r.id)
	})
	// A success is repeated over TCP too, because a later hop may use UDP (RFC 3261, section 13.3.1.4).
	if r.IsInvite() && (response.IsSuccess() || !r.replyFlow.isTCP) {
		go r.retransmitResponse()
	}
	return true
}

// Acknowledge stops the retransmissions of the response to a retained INVITE.
func (r *Request) Acknowledge() { r.acknowledge(nil) }

func (r *Request) retransmitResponse() {
	for interval := timerT1; ; interval = min(2*interval, timerT2) {
		select {
		case <-time.After(interval):
			r.repeatResponse(flow{})
		case <-r.Acknowledged.Done():
			return
		case <-r.agent.lifetime.Done():
			return
		}
	}
}

// repeatResponse follows a peer whose retransmission arrives on latest from another port, as after a NAT's rebinding.
func (r *Request) repeatResponse(latest flow) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if latest.remote.Addr() == r.Source.Addr() && latest.isTLS == r.replyFlow.isTLS {
		r.replyFlow = latest
	}
	if r.response != nil {
		r.agent.sendMessage(r.response, r.replyFlow, true)
	}
}

func (r *Request) getReplyFlow() flow {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.replyFlow
}

func (r *Request) getFinalStatus() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.finalStatus
}
