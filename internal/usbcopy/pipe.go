package usbcopy

import (
	"context"
	"io"

	"lifeboat/internal/phonehost"
)

// ownServer is the address by which a copy knows the server in its own process.
const ownServer = "this process"

// dialer links a mirror to that server. The links end with ctx.
func (k *Keeper) dialer(ctx context.Context) phonehost.Dialer {
	return func(dialling context.Context, _ string) (phonehost.Link, error) {
		ctx, cancel := context.WithCancel(ctx)
		up, down := make(chan []byte), make(chan []byte)
		if err := k.cfg.Attach(dialling, pipe{in: up, out: down, closed: ctx.Done(), close: cancel}); err != nil {
			cancel()
			return nil, err
		}
		return pipe{in: down, out: up, closed: ctx.Done(), close: cancel}, nil
	}
}

// A pipe is one end of a link inside a process.
type pipe struct {
	in     <-chan []byte
	out    chan<- []byte
	closed <-chan struct{}
	close  func()
}

// Binding is nil, as nobody can stand between the ends.
func (pipe) Binding() []byte { return nil }

func (p pipe) Read() ([]byte, error) {
	select {
	case message := <-p.in:
		return message, nil
	case <-p.closed:
		return nil, io.ErrClosedPipe
	}
}

func (p pipe) Write(message []byte) error {
	select {
	case p.out <- message:
		return nil
	case <-p.closed:
		return io.ErrClosedPipe
	}
}

func (p pipe) Close() error {
	p.close()
	return nil
}
