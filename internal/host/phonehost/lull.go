package phonehost

import (
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/event"
)

const (
	// handshakeAirtime is about what one handshake takes of a Wi-Fi channel. A lull has room for the whole site's.
	handshakeAirtime = 7 * time.Millisecond
	// longestLull is shorter than the time for which a new server listens for phones.
	longestLull = 1250 * time.Millisecond
	// For this long after a write there is no lull, and further writes bring no further attempts.
	freshWrite = 300 * time.Millisecond
)

// writeNews tells a search for a server when staff write on the phone. The host's lock guards it.
type writeNews struct {
	last time.Time
	next chan struct{} // closed at the next write; nil while nothing is waiting for one
}

// noteWrites ends any lull, if one of some notices is of a new write.
func (w *writeNews) noteWrites(notices []phone.Notice) {
	if w.next != nil && slices.ContainsFunc(notices, func(n phone.Notice) bool { return n.State == event.Local }) {
		close(w.next)
		*w = writeNews{last: time.Now()}
	}
}

// nextLull is the lull for a search that began at some time. Early in a search the server is probably still there, so
// there is no gap. Nor is there for a phone that carries others' writes, since a new server needs those first.
func (h *Host) nextLull(searchBegan time.Time) transport.Lull {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.writes.last) < freshWrite {
		return transport.Lull{}
	}
	if h.writes.next == nil {
		h.writes.next = make(chan struct{})
	}
	lull := transport.Lull{Written: h.writes.next}
	if status := h.phone.Status(); time.Since(searchBegan) > earlySearch && status.Carried <= status.Local {
		lull.Gap = min(time.Duration(status.Phones)*handshakeAirtime, longestLull)
	}
	return lull
}
