package radio

import (
	"context"
	"sync/atomic"
	"time"
)

// A Bill adds up the airtime of one connection, over all its hops.
type Bill struct {
	sent, received atomic.Int64
}

// Sent is the airtime so far of what the dialling end has written.
func (b *Bill) Sent() time.Duration { return time.Duration(b.sent.Load()) }

// Received is the same for what the other end has written.
func (b *Bill) Received() time.Duration { return time.Duration(b.received.Load()) }

type billKey struct{}

// WithBill gives a context that has a connection charged to the bill, if it is dialled under it.
func WithBill(ctx context.Context) (context.Context, *Bill) {
	bill := &Bill{}
	return context.WithValue(ctx, billKey{}, bill), bill
}

// charge has the turns of two flows go on the context's bill, if it has one. They must not have sent anything yet.
func charge(ctx context.Context, sending, receiving *flow) {
	if bill, ok := ctx.Value(billKey{}).(*Bill); ok {
		sending.charged = &bill.sent
		receiving.charged = &bill.received
	}
}
