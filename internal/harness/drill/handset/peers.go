package handset

import (
	"context"
	"net"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
)

// Peers is how a handset meets other phones. With the zero value it meets none.
type Peers struct {
	Dial      transport.Dialer
	Listen    func() (net.Listener, error)     // nil for a browser
	Find      func(context.Context) []wire.Hub // likewise
	Powered   bool
	Wired     bool
	Shortcuts live.Shortcuts
}

// StartListening has a native phone answer others, now and after every later boot.
func (h *Handset) StartListening() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.listens = h.cfg.Peers.Listen != nil
	return h.listen()
}

// listen has a native phone answer others until it is turned off.
func (h *Handset) listen() (err error) {
	if !h.listens || h.host == nil {
		return nil
	}
	listener, err := h.cfg.Peers.Listen()
	if err != nil {
		return err
	}
	h.host.SetWired(h.cfg.Peers.Wired)
	h.host.Listening([]string{listener.Addr().String()}, h.cfg.Peers.Powered)
	h.stopListening, err = link.AnswerPhones(listener, h.host.Answer)
	return err
}

// Announcement is what the phone answers to a search by mDNS, and whether it answers.
func (h *Handset) Announcement() (self wire.Hub, answers bool) {
	h.use(func(host *phonehost.Host) { self, answers = host.Announcement() })
	return self, answers
}

// Tick has the engine look at its timers now.
func (h *Handset) Tick() { h.do((*phone.Phone).Tick) }

// PostsWaiting counts the posts that the phone has queued for others.
func (h *Handset) PostsWaiting() (posts int) {
	h.do(func(p *phone.Phone, _ clock.Now) { posts = p.Mesh().View().Waiting() })
	return posts
}

// Spreading reports whether the phone has spread copies to pass on, as soon as its pace allows.
func (h *Handset) Spreading() (spreading bool) {
	h.do(func(p *phone.Phone, _ clock.Now) { spreading = p.Mesh().Spreading() })
	return spreading
}
