package transport

// A server keeps buffers of large messages within these limits, so that the copies of recordings allocate none.
const (
	maxMessageBufferCount = 64
	maxMessageBufferSize  = 128 << 10
)

// takeMessageBuffer returns an empty buffer that is not nil.
func (e *Endpoint) takeMessageBuffer() []byte {
	if len(e.messageBuffers) == 0 {
		return make([]byte, 0, 2*maxFragmentSize)
	}
	buffer := e.messageBuffers[len(e.messageBuffers)-1]
	e.messageBuffers = e.messageBuffers[:len(e.messageBuffers)-1]
	return buffer
}

func (e *Endpoint) mayKeepBuffer(buffer []byte) bool {
	return cap(buffer) <= maxMessageBufferSize && e.config.Credentials.IsServer()
}

func (e *Endpoint) releaseMessageBuffer(buffer []byte) {
	if buffer != nil && len(e.messageBuffers) < maxMessageBufferCount && e.mayKeepBuffer(buffer) {
		e.messageBuffers = append(e.messageBuffers, buffer[:0])
	}
}
