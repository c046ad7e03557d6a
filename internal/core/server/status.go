package server

import (
	"time"

	"lifeboat/internal/core/checkpoints"
	"lifeboat/internal/core/review"
	"lifeboat/internal/model/event"
)

// Status is the site as this server sees it.
type Status struct {
	Standing
	Events      int        `json:"events"`
	Fingerprint event.Hash `json:"fingerprint"`
	Site        string     `json:"site"`
	Term        string     `json:"term"` // empty while not stamping
	Stamping    bool       `json:"stamping"`
	// Positions is how many are known to have been stamped, second stamps included.
	Positions int      `json:"positions"`
	Unsafe    int      `json:"unsafe"` // waiting for their first copies, or for lost ones to be made again
	Thin      Thin     `json:"thin"`
	ForReview int      `json:"for_review"` // events of revoked phones and servers
	Damage    []string `json:"damage"`
	// Checkpoint is the newest from before this server started, or nil.
	Checkpoint *checkpoints.Standing `json:"checkpoint"`
	// WaitingForPhones is about how many more must come before a rebuild can decode all that is in shares.
	WaitingForPhones int `json:"waiting_for_phones"`
	// RollCall is set while the state is rebuilding only because too few phones have been heard.
	RollCall *RollCallWait `json:"roll_call,omitempty"`
	// Pending is the operators' acts that are in force here, and not yet safe on the phones.
	Pending []string `json:"pending"`
	// KeyClashes is the idempotency keys that have more than one event.
	KeyClashes []KeyClash    `json:"key_clashes"`
	Phones     []PhoneStatus `json:"phones"`
	Mirrors    []Mirror      `json:"mirrors"`
	Pages      []PageStatus  `json:"pages"`
}

// PhoneStatus is one line of the roster.
type PhoneStatus struct {
	Name        string    `json:"name"`
	Ward        string    `json:"ward"`
	Online      bool      `json:"online"`
	Heard       bool      `json:"heard"`
	Sending     bool      `json:"sending"`
	Slow        bool      `json:"slow"`
	Revoked     bool      `json:"revoked"`
	Retiring    bool      `json:"retiring"` // it has yet to erase itself
	Retired     bool      `json:"retired"`  // it has, and is revoked too
	WrittenOff  bool      `json:"written_off"`
	LastContact time.Time `json:"last_contact,omitzero"` // with this server, since it started
	// LastContactBefore is with an earlier server, by the newest checkpoint that a phone has brought.
	LastContactBefore time.Time `json:"last_contact_before,omitzero"`
}

// A Mirror is a connected spare or copy.
type Mirror struct {
	Own    bool `json:"own"`    // it has this server's key, as its copy does
	Behind int  `json:"behind"` // whole entries that it lacks
}

// PageStatus is how much of one page has been rebuilt, in entries.
type PageStatus struct {
	First     event.Position `json:"first"`
	Length    int            `json:"length"`
	Known     int            `json:"known"`
	Essential int            `json:"essential"` // known, and not an essential entry without its body
	Held      int            `json:"held"`
}

// Status is quick enough to call many times a second.
func (s *Server) Status() Status {
	standing, view := s.standing(), s.ledger.View()
	st := Status{
		Standing: standing, Events: view.Events(), Fingerprint: view.Fingerprint(), Site: s.cfg.Identity.SiteName,
		Stamping: s.terms.Open() != 0, Positions: s.history.Extent.Len(), Unsafe: s.waitingForCopies(), Thin: s.Thin(), ForReview: s.reviewCount(),
		Damage: append([]string{}, s.Damage()...), Phones: s.phoneStatuses(), Mirrors: []Mirror{}, Pages: []PageStatus{},
	}
	st.WaitingForPhones = s.planner.Shortfall()
	st.RollCall = s.rollCallWait()
	st.Checkpoint = s.checkpoints.Standing()
	st.Pending = s.Pending()
	st.KeyClashes = s.sequencer.KeyClashes()
	if st.Stamping {
		st.Term = s.terms.Open().String()
	}
	for piece := range s.history.Extent.ByPage() {
		p := s.ledger.Page(piece.Page())
		st.Pages = append(st.Pages, PageStatus{piece.First(), piece.Len(), p.Known.Len(), p.Essential.Len(), s.ledger.CountHeld(event.Spans{piece})})
	}
	for _, c := range s.clients.Seated() {
		if h := c.Client; h.Mirror != nil {
			st.Mirrors = append(st.Mirrors, Mirror{*h.Mirror == s.cfg.Identity.Cert.Key, s.ledger.CountHeld(s.history.Extent.Minus(h.Holdings.Whole))})
		}
	}
	return st
}

func (s *Server) phoneStatuses() []PhoneStatus {
	phones := []PhoneStatus{}
	for _, m := range s.roster.Members() {
		p := PhoneStatus{Name: m.Label, Ward: m.Ward, Revoked: m.Revoked, WrittenOff: m.WrittenOff}
		p.Retiring = m.Retiring && !m.Revoked
		p.Retired = m.Retired
		p.LastContactBefore = s.checkpoints.LastContact(m.Line)
		if h := s.clients.Line(m.Line); h != nil {
			p.Online, p.Heard, p.Slow, p.LastContact = h.Ready, h.Heard, h.Slow(), time.UnixMilli(h.Contact).UTC()
			p.Sending = h.Ready && s.uploading(func(u *upload) bool { return u.session == h.Session })
		}
		phones = append(phones, p)
	}
	return phones
}

func (s *Server) reviewCount() int { return len(s.review.IDs()) + len(review.Intruded(s.history)) }
