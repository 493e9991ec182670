package eventloop

// RequestAdvance makes the loop advance the port's machine soon. It is safe for concurrent use. Unlike Post it never
// blocks, so the loop's own goroutine may use it too.
func (p *Port) RequestAdvance() {
	select {
	case p.loop.posted <- p.markPending:
		p.loop.wake()
	default:
		go func() { _ = p.loop.Post(p.markPending) }() // A stopped loop advances nothing.
	}
}
