// Package outlet keeps whatever reads a program's output, such as a paused terminal, from holding up its work.
package outlet

import (
	"context"
	"io"
	"sync"
	"time"

	"lifeboat/internal/host/wake"
)

// An Outlet is a writer that never waits.
type Outlet struct {
	out io.Writer

	mu        sync.Mutex
	waiting   []byte
	unwritten int // waiting, or being written
}

// New gives an outlet that passes all on to a writer, in order.
func New(out io.Writer) *Outlet { return &Outlet{out: out} }

func (o *Outlet) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unwritten == 0 && len(p) > 0 {
		go o.empty()
	}
	o.waiting = append(o.waiting, p...)
	o.unwritten += len(p)
	return len(p), nil
}

func (o *Outlet) empty() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.unwritten > 0 {
		batch := o.waiting
		o.waiting = nil
		o.mu.Unlock()
		_, _ = o.out.Write(batch) // with nobody to tell, the program still has its work to do
		o.mu.Lock()
		o.unwritten -= len(batch)
	}
}

// Await returns once at most limit bytes are unwritten, or ctx has ended.
func (o *Outlet) Await(ctx context.Context, limit int) {
	for o.size() > limit && ctx.Err() == nil {
		wake.After(ctx, time.Millisecond)
	}
}

func (o *Outlet) size() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.unwritten
}
