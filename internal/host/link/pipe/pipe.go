// Package pipe is a link between a server and a holder in the same process.
package pipe

import (
	"context"
	"io"
)

// An End is one end of a link.
type End struct {
	in     <-chan []byte
	out    chan<- []byte
	closed <-chan struct{}
	close  func()
}

// New returns both ends of a link that lasts until either is closed or ctx ends. So many messages may wait each way.
func New(ctx context.Context, depth int) (near, far End) {
	ctx, cancel := context.WithCancel(ctx)
	up := make(chan []byte, depth)
	down := make(chan []byte, depth)
	return End{down, up, ctx.Done(), cancel}, End{up, down, ctx.Done(), cancel}
}

// Binding is nil, as nobody can stand between the ends.
func (End) Binding() []byte { return nil }

// Read gives what was sent before the link closed, as a socket does.
func (e End) Read() ([]byte, error) {
	select {
	case message := <-e.in:
		return message, nil
	case <-e.closed:
		if len(e.in) > 0 {
			return <-e.in, nil
		}
		return nil, io.EOF
	}
}

// Write waits for room.
func (e End) Write(messages ...[]byte) error {
	for _, message := range messages {
		select {
		case e.out <- message:
		case <-e.closed:
			return io.ErrClosedPipe
		}
	}
	return nil
}

// Close ends the link, both ways.
func (e End) Close() error {
	e.close()
	return nil
}
