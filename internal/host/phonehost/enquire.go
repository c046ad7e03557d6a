package phonehost

import (
	"context"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
)

// followDoubt makes one enquiry for each spell in which the engine doubts its link. On a channel that is only full,
// the late answer is ahead of the enquiry in the queue, and so ends it before it has cost a handshake.
func (h *Host) followDoubt(ctx context.Context, s step) {
	switch {
	case s.doubtful && h.endEnquiry == nil:
		ctx, h.endEnquiry = context.WithCancel(ctx)
		h.running.Go(func() { h.enquire(ctx, s.session.url) })
	case !s.doubtful && h.endEnquiry != nil:
		h.endEnquiry()
		h.endEnquiry = nil
	}
}

// enquire asks whatever is at an address now for its term, on a link of its own.
func (h *Host) enquire(ctx context.Context, url string) {
	link, err := h.cfg.Dial(ctx, url)
	if err != nil {
		return
	}
	defer link.Close()
	defer context.AfterFunc(ctx, func() { link.Close() })()
	if link.Write(phone.Enquiry()) != nil {
		return
	}
	if reply, err := link.Read(); err == nil {
		h.Do(func(p *phone.Phone, now clock.Now) { p.Enquired(now, reply) })
	}
}
