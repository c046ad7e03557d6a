package phonehost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/link/sendqueue"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
)

// A session is the life of one link.
type session struct {
	url     string
	link    transport.Link
	out     *sendqueue.Queue
	trusted bool     // the engine accepted the server
	others  []string // other addresses where the phone looked, until the server has been told
}

// stayLinked keeps the phone linked to a server whenever it is awake.
func (h *Host) stayLinked(ctx context.Context) {
	finder := newFinder(h)
	for ctx.Err() == nil {
		if h.Asleep() {
			select {
			case <-ctx.Done():
			case <-h.woken:
			}
		} else if s := finder.find(ctx); s != nil {
			began := time.Now()
			trusted := h.converse(ctx, s)
			finder.ended(s.url, trusted, time.Since(began))
		}
	}
}

// converse feeds the engine from a link until it ends, and reports whether the engine accepted the server.
func (h *Host) converse(ctx context.Context, s *session) (trusted bool) {
	defer s.link.Close()
	defer context.AfterFunc(ctx, func() { s.link.Close() })()
	h.Do(func(p *phone.Phone, now clock.Now) {
		h.session = s
		p.Connected(now, s.link.Binding())
	})
	message, err := s.link.Read()
	for ; err == nil; message, err = s.link.Read() {
		h.Do(func(p *phone.Phone, now clock.Now) {
			p.Receive(now, message)
			if len(s.others) > 0 && p.TellFound(s.others) {
				s.others = nil
			}
		})
	}
	// A server's last message may say why it hung up. The engine must report that before it forgets the link.
	_ = h.await(ctx, &h.settlers) // fails only when the host is stopping
	h.Do(func(p *phone.Phone, now clock.Now) {
		h.session = nil
		trusted = s.trusted
		p.Disconnected(now)
		if ctx.Err() == nil && !h.asleep {
			h.cfg.Log.Warn("disconnected", "server", s.url, "reason", cmp.Or(h.trouble, err))
		}
	})
	return trusted
}

// Trouble says why the phone has no server, if it knows.
func (h *Host) Trouble() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.trouble
}

// Enrolled waits until the phone's enrolment is durable, or is refused (phone.ErrRefused).
func (h *Host) Enrolled(ctx context.Context) error {
	for !h.Status().Enrolled {
		switch trouble := h.Trouble(); {
		case errors.Is(trouble, phone.ErrRefused):
			return trouble
		case ctx.Err() != nil && trouble != nil:
			return fmt.Errorf("%w: %w", context.Cause(ctx), trouble)
		case ctx.Err() != nil:
			return context.Cause(ctx)
		}
		wake.After(ctx, 5*time.Millisecond)
	}
	return h.Flush(ctx)
}
