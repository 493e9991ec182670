package mumble

import (
	"net"
	"sync"

	"github.com/stretchr/testify/require"
)

// stallingLink relays TCP connections to the gateway. It keeps the bytes of both directions while a test holds mutex,
// as a dead zone does.
type stallingLink struct {
	mutex   sync.RWMutex
	address string
}

func (f *fixture) startLink() *stallingLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	f.Cleanup(func() { listener.Close() })
	link, target := &stallingLink{address: listener.Addr().String()}, f.gateway.address
	f.linkAddress = link.address
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := net.Dial("tcp", target); err != nil {
				accepted.Close()
			} else {
				go link.copyBytes(dialed, accepted)
				go link.copyBytes(accepted, dialed)
			}
		}
	}()
	return link
}

func (l *stallingLink) copyBytes(destination, source net.Conn) {
	defer destination.Close()
	for buffer := make([]byte, 1<<16); ; {
		size, err := source.Read(buffer)
		l.mutex.RLock()
		_, writeErr := destination.Write(buffer[:size])
		if l.mutex.RUnlock(); err != nil || writeErr != nil {
			return
		}
	}
}
