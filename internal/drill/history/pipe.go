package history

import (
	"io"
	"sync"
	"sync/atomic"
)

// framing is about what TLS and WebSocket would add to each message.
const framing = 26

// A pipe is one end of a link in memory. It counts what would have crossed the air.
type pipe struct {
	in      <-chan []byte
	out     chan<- []byte
	closed  <-chan struct{}
	close   func()
	traffic *atomic.Int64
}

func newPipe(traffic *atomic.Int64) (near, far *pipe) {
	up, down, closed := make(chan []byte, 16), make(chan []byte, 16), make(chan struct{})
	closeBoth := sync.OnceFunc(func() { close(closed) })
	return &pipe{down, up, closed, closeBoth, traffic}, &pipe{up, down, closed, closeBoth, traffic}
}

func (*pipe) Binding() []byte { return nil }

// Read gives what was sent before the link closed, as a socket does.
func (p *pipe) Read() ([]byte, error) {
	select {
	case message := <-p.in:
		return message, nil
	case <-p.closed:
		if len(p.in) > 0 {
			return <-p.in, nil
		}
		return nil, io.EOF
	}
}

func (p *pipe) Write(message []byte) error {
	select {
	case p.out <- message:
		p.traffic.Add(int64(len(message) + framing))
		return nil
	case <-p.closed:
		return io.ErrClosedPipe
	}
}

func (p *pipe) Close() error {
	p.close()
	return nil
}
