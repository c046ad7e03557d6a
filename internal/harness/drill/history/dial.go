package history

import (
	"context"
	"sync/atomic"

	"lifeboat/internal/host/link/pipe"
	"lifeboat/internal/host/transport"
)

// framing is about what TLS and WebSocket would add to each message.
const framing = 26

// dial links a phone to the server in memory.
func (p *past) dial(ctx context.Context, _ string) (transport.Link, error) {
	near, far := pipe.New(context.Background(), 16)
	return counted{near, &p.traffic}, p.server.Attach(ctx, counted{far, &p.traffic})
}

// A counted link adds up what would have crossed the air.
type counted struct {
	pipe.End
	traffic *atomic.Int64
}

func (c counted) Write(messages ...[]byte) error {
	if err := c.End.Write(messages...); err != nil {
		return err
	}
	for _, message := range messages {
		c.traffic.Add(int64(len(message) + framing))
	}
	return nil
}
