package signaling

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"
)

var (
	phoneAddress = netip.MustParseAddrPort("127.0.0.2:5060")
	proxyAddress = netip.MustParseAddrPort("127.0.0.3:5060")
	otherAddress = netip.MustParseAddrPort("127.0.0.4:5070")
)

// fixture is an agent without sockets, for a synctest bubble. It has a TCP connection to each of the three addresses.
type fixture struct {
	*Agent
	t        *testing.T
	requests chan *Request
	resolver fakeResolver
}

// fakeResolver has an SRV record for proxy.example that names otherAddress, and an A record with proxyAddress.
type fakeResolver struct{ isFailing, isBlocking atomic.Bool }

func (r *fakeResolver) LookupSRV(context.Context, string, string, string) (string, []*net.SRV, error) {
	return "", []*net.SRV{{Target: "other.example.", Port: otherAddress.Port()}}, nil
}

func (r *fakeResolver) LookupNetIP(ctx context.Context, _, host string) ([]netip.Addr, error) {
	if r.isBlocking.Load() {
		<-ctx.Done()
	}
	if r.isFailing.Load() || ctx.Err() != nil {
		return nil, &net.DNSError{Name: host, IsTemporary: true}
	}
	return []netip.Addr{map[string]netip.AddrPort{"proxy.example": proxyAddress,
		"other.example.": otherAddress}[host].Addr()}, nil
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, requests: make(chan *Request, 10)}
		f.Agent = &Agent{
			Resolver: &f.resolver, advertise: netip.MustParseAddrPort("127.0.0.1:5060"), lifetime: t.Context(),
			connections: map[netip.AddrPort]*connection{}, transactions: map[transactionID]*Request{},
			responses: map[string]chan<- int{}, handle: func(request *Request) { f.requests <- request },
		}
		f.mutex.Lock()
		for _, remote := range []netip.AddrPort{phoneAddress, proxyAddress, otherAddress} {
			f.addConnection(remote)
		}
		f.mutex.Unlock()
		test(t, f)
	})
}

func formatRequest(method sip.RequestMethod, source netip.AddrPort, headers ...string) []byte {
	return []byte(strings.Join(append(append([]string{
		fmt.Sprintf("%s sip:north@127.0.0.1 SIP/2.0", method), fmt.Sprintf("v: SIP/2.0/TCP %s;BRANCH=z9hG4bK1", source),
		"f: <tel:+15551234>;Tag=1", "t: sip:north@127.0.0.1", "i: 1", fmt.Sprint("CSeq: 1 ", method),
	}, headers...), "", ""), "\r\n"))
}

func (f *fixture) receive(source netip.AddrPort, content []byte) {
	message, err := sip.ParseMessage(content)
	f.handleMessage(message, err, flow{remote: source, isTCP: true, connected: source})
}

func (f *fixture) receiveInvite(source netip.AddrPort, headers ...string) *Request {
	f.receive(source, formatRequest(sip.INVITE, source, headers...))
	return <-f.requests
}

func (f *fixture) getOutgoing(remote netip.AddrPort) chan []byte {
	return f.findConnection(flow{remote: remote}, false).outgoing
}

// exchangeBye returns the request that reaches remote, which answers it, and the time until then.
func (f *fixture) exchangeBye(dialog *Dialog, remote netip.AddrPort) (*sip.Request, time.Duration) {
	start, statuses := time.Now(), make(chan int)
	go func() { statuses <- dialog.SendRequest(f.t.Context(), sip.BYE) }()
	message, err := sip.ParseMessage(<-f.getOutgoing(remote))
	require.NoError(f.t, err)
	f.receive(remote, []byte(sip.NewResponseFromRequest(message.(*sip.Request), sip.StatusOK, "OK", nil).String()))
	require.Equal(f.t, sip.StatusOK, <-statuses)
	return message.(*sip.Request), time.Since(start)
}

func TestSuccessIsRetransmittedAtDoublingIntervalsUntilItsTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		invite, start := f.receiveInvite(phoneAddress), time.Now()
		require.True(t, invite.Retain())
		invite.Respond(invite.BuildResponse(sip.StatusOK))
		var seconds []float64
		for invite.Acknowledged.Err() == nil {
			select {
			case <-f.getOutgoing(phoneAddress):
				seconds = append(seconds, time.Since(start).Seconds())
			case <-invite.Acknowledged.Done():
			}
		}
		require.Equal(t, []float64{0, 0.5, 1.5, 3.5, 7.5, 11.5, 15.5, 19.5, 23.5, 27.5, 31.5}, seconds)
		require.ErrorIs(t, context.Cause(invite.Acknowledged), ErrMissingAck)
		synctest.Wait()
		require.Empty(t, f.transactions)
	})
}

func TestCancelRejectsOnlyAPendingInvite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireResponse := func(prefix string) sip.Message {
			response := <-f.getOutgoing(phoneAddress)
			require.True(t, strings.HasPrefix(string(response), "SIP/2.0 "+prefix), "%s", response)
			message, _ := sip.ParseMessage(response)
			return message
		}
		f.receive(phoneAddress, formatRequest(sip.CANCEL, phoneAddress))
		requireResponse("481")
		invite := f.receiveInvite(phoneAddress)
		require.True(t, invite.Retain())
		requireResponse("100")
		f.receive(phoneAddress, formatRequest(sip.INVITE, phoneAddress))
		requireResponse("100")
		f.receive(phoneAddress, formatRequest(sip.CANCEL, phoneAddress))
		require.Equal(t, requireResponse("200").To().Value(), requireResponse("487").To().Value())
		require.Error(t, invite.Cancelled.Err())
		require.False(t, invite.Respond(invite.BuildResponse(sip.StatusOK)))
		f.receive(phoneAddress, formatRequest(sip.CANCEL, phoneAddress))
		requireResponse("200")
		f.receive(phoneAddress, formatRequest(sip.ACK, phoneAddress))
		require.Error(t, invite.Acknowledged.Err())
		f.receive(phoneAddress, formatRequest(sip.BYE, phoneAddress, "l: 10"))
		requireResponse("400")
		require.Empty(t, f.requests)
	})
}

func TestResponseFollowsVia(t *testing.T) {
	for via, expected := range map[string]struct{ via, destination string }{
		"127.0.0.2:5062":        {"127.0.0.2:5062", "127.0.0.2:5062"},
		"phone.example":         {"phone.example;received=127.0.0.2", "127.0.0.2:5060"},
		"127.0.0.2:5062;RPORT":  {"127.0.0.2:5062;rport=4000;received=127.0.0.2", "127.0.0.2:4000"},
		"127.0.0.9:5062;rport=": {"127.0.0.9:5062;rport=4000;received=127.0.0.2", "127.0.0.2:4000"},
	} {
		content := strings.Replace(string(formatRequest(sip.OPTIONS, phoneAddress)), "127.0.0.2:5060;BRANCH=z9hG4bK1",
			via, 1)
		message, err := sip.ParseMessage([]byte(content))
		require.NoError(t, err)
		var request *Request
		agent := &Agent{handle: func(received *Request) { request = received }}
		agent.handleMessage(message, nil, flow{remote: netip.MustParseAddrPort("127.0.0.2:4000")})
		require.Equal(t, "SIP/2.0/TCP "+expected.via, request.BuildResponse(sip.StatusOK).Via().Value())
		require.Equal(t, expected.destination, request.replyFlow.remote.String())
	}
}

func TestRequestsFollowTheRouteSetAndTheLatestTarget(t *testing.T) {
	const first, second = "sip:127.0.0.4:5070;transport=tcp", "sip:edge.example;lr"
	const target = "sip:moved@127.0.0.2;transport=tcp"
	for recordRoute, expected := range map[string][]string{
		fmt.Sprintf("<%s;lr=on>, <%s>", first, second): {target, first + ";lr=on", second},
		fmt.Sprintf("<%s>, <%s>", first, second):       {first, second, target},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			dialog, err :=
				NewDialog(f.receiveInvite(proxyAddress, "m: <sip:old@127.0.0.2>", "Record-Route: "+recordRoute))
			require.NoError(t, err)
			dialog.RefreshTarget(f.receiveInvite(proxyAddress, "m: <"+target+">",
				"Record-Route: <sip:ignored.example;lr>"))
			bye, delay := f.exchangeBye(dialog, otherAddress)
			actual := []string{bye.Recipient.String()}
			for _, route := range bye.GetHeaders("Route") {
				actual = append(actual, strings.Trim(route.Value(), "<>"))
			}
			require.Equal(t, expected, actual)
			require.Equal(t, "<tel:+15551234>;tag=1", bye.To().Value())
			require.Zero(t, delay)
		})
	}
}

func TestRequestReachesItsPeerWithoutRoutes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		dialog, err := NewDialog(f.receiveInvite(phoneAddress, "m: <sip:127.0.0.4:5070;transport=tcp>"))
		require.NoError(t, err)
		_, delay := f.exchangeBye(dialog, phoneAddress)
		require.Zero(t, delay)
		_, delay = f.exchangeBye(dialog, otherAddress)
		require.Equal(t, timerT1, delay)
	})
}

func TestRequestsOutlastFailuresOfTheResolver(t *testing.T) {
	for route, expected := range map[string]netip.AddrPort{
		"proxy.example:5060": proxyAddress, "proxy.example": otherAddress,
		"absent.example;maddr=127.0.0.3": proxyAddress,
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.resolver.isFailing.Store(true)
			dialog, err :=
				NewDialog(f.receiveInvite(phoneAddress, "m: <sip:a@b>", "Record-Route: <sip:"+route+";transport=TCP;lr>"))
			require.NoError(t, err)
			if !strings.Contains(route, "maddr") {
				_, delay := f.exchangeBye(dialog, phoneAddress)
				require.Zero(t, delay)
			}
			for _, failure := range []*atomic.Bool{new(atomic.Bool), &f.resolver.isFailing, &f.resolver.isBlocking} {
				f.resolver.isFailing.Store(false)
				failure.Store(true)
				_, delay := f.exchangeBye(dialog, expected)
				require.LessOrEqual(t, delay, timerT1)
			}
		})
	}
}

func TestStreamIsSplitIntoMessages(t *testing.T) {
	long := "Subject: " + strings.Repeat("a", 9000)
	first := string(formatRequest(sip.INFO, phoneAddress, long, "l : 6")) + "\r\n\r\n12"
	second := string(formatRequest(sip.BYE, phoneAddress))
	stream := first + "\r\n\r\n\r\n" + second + strings.Repeat(long+"\r\n", 8)
	reader := bufio.NewReader(iotest.OneByteReader(strings.NewReader(stream)))
	for _, expected := range []string{first, "", second} {
		content, err := readMessage(reader)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	_, err := readMessage(reader)
	require.ErrorIs(t, err, sip.ErrMessageTooLarge)
}

func TestConnectionIsOpenedAgainForARequest(t *testing.T) {
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	agent, err := Listen(loopback, loopback.Addr(), slog.Default())
	require.NoError(t, err)
	defer agent.Close()
	requests := make(chan *Request)
	go func() { _ = agent.Serve(func(request *Request) { requests <- request }) }()
	phone, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(loopback))
	require.NoError(t, err)
	defer phone.Close()
	require.NoError(t, phone.SetDeadline(time.Now().Add(TransactionTimeout)))

	first, err := net.Dial("tcp", agent.Address().String())
	require.NoError(t, err)
	address := phone.Addr().(*net.TCPAddr).AddrPort()
	_, err = first.Write(formatRequest(sip.INVITE, address, fmt.Sprintf("m: <sip:%s;transport=tcp>", address)))
	require.NoError(t, err)
	dialog, err := NewDialog(<-requests)
	require.NoError(t, err)
	require.Contains(t, dialog.BuildContact().Value(), "transport=tcp")
	require.NoError(t, first.Close())
	go dialog.SendRequest(t.Context(), sip.BYE)
	second, err := phone.Accept()
	require.NoError(t, err)
	defer second.Close()
	content, err := readMessage(bufio.NewReader(second))
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(content), "BYE "))
}

// FuzzMessageThatIsNotRetained passes a message to everything that reads one.
func FuzzMessageThatIsNotRetained(f *testing.F) {
	for _, method := range []sip.RequestMethod{sip.INVITE, sip.ACK, sip.CANCEL, sip.REGISTER} {
		f.Add(formatRequest(method, phoneAddress, "m: *", "Record-Route: <sip:a;lr>"))
	}
	f.Add([]byte("SIP/2.0 200 OK\r\nv: x\r\n\r\n"))
	f.Fuzz(func(_ *testing.T, content []byte) {
		agent := &Agent{handle: func(request *Request) { request.Respond(request.BuildResponse(sip.StatusOK)) }}
		_, _ = readMessage(bufio.NewReader(strings.NewReader(string(content))))
		message, err := sip.ParseMessage(content)
		agent.handleMessage(message, err, flow{remote: phoneAddress, isTCP: true}) // A write to a nil map would panic.
	})
}
