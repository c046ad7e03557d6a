package mesh

import (
	"slices"
	"time"
)

// Where phones cannot search for a server, one that is told its address brings all those that it can reach, and each of
// them does the same. The address goes as the roster's record, which that server signed, so no phone can send the others
// elsewhere. A replacement at an old address adds none, and then this costs no air.

// tellFor is how long a phone that has such news, and no hub to give it to, tries to reach one.
const tellFor = 30 * time.Second

// addressNews is what the phone has passed on of its servers' addresses.
type addressNews struct {
	records   int // in the roster, when it last looked
	known     []string
	tellUntil time.Duration
}

// passOnAddress tells peers of a server's address that is new to this phone.
func (m *Mesh) passOnAddress() {
	news := &m.addressNews
	switch {
	case m.now >= news.tellUntil:
	case m.hasHub(): // the handshake has told it
		news.tellUntil = 0
	default: // the new server's list of hubs, which replaces the last, has only those that need no telling
		m.addCandidates(m.known.stored.Used)
	}
	if news.records == m.cfg.Roster.Length() {
		return
	}
	before := news.known
	news.records, news.known = m.cfg.Roster.Length(), m.cfg.Roster.Addresses()
	if len(before) == 0 || !slices.ContainsFunc(news.known, func(url string) bool { return !slices.Contains(before, url) }) {
		return
	}
	for _, l := range m.links {
		hasServer := l.seat != nil && l.seat.idle
		if l.peer != 0 && !hasServer {
			m.shareRoster(l)
		}
	}
	if !m.hasHub() && !m.inRound { // phones that wake in pockets are too many to dial one each
		news.tellUntil = m.now + tellFor
	}
}

// hasNewsForHub reports whether the phone should dial a hub, though it may have a server, only to tell it where that is.
// While its server is in ordinary service, it opens a link to one soon anyway.
func (m *Mesh) hasNewsForHub() bool { return m.now < m.addressNews.tellUntil && !m.routine }
