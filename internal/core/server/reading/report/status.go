package report

import (
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/core/server/safety/checkpoints"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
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
	Pictures  Pictures `json:"pictures"`
	ForReview int      `json:"for_review"` // events of revoked phones and servers
	Rejected  int      `json:"rejected"`   // besides those, the ones that an operator has rejected
	HeldActs  int      `json:"held_acts"`  // acts of revoked servers, to be made again or dismissed
	Acts      int      `json:"acts"`       // rises with each act of an operator, such as a decision on a held event
	Damage    []string `json:"damage"`
	Closed    bool     `json:"closed"` // the mission is, and its phones erase themselves
	// FromHolders counts the writes that have come, since the server started, from phones that carried them for their authors.
	FromHolders int `json:"from_holders"`
	// Checkpoint is the one that this server's rebuild is judged by, or nil.
	Checkpoint *checkpoints.Standing `json:"checkpoint"`
	// WaitingForPhones is about how many more must come before a rebuild can decode all that is in shares.
	WaitingForPhones int `json:"waiting_for_phones"`
	// RollCall is set while the state is rebuilding only because too few phones have been heard.
	RollCall *rollcall.Wait `json:"roll_call,omitempty"`
	// Kit is set once the site has changed its kit, or begun to.
	Kit *KitStatus `json:"kit,omitempty"`
	// Pending is the operators' acts that are in force here, and not yet safe on the phones.
	Pending []string `json:"pending"`
	// UncheckedBodies counts the bodies that any server has put back on their authors' word.
	UncheckedBodies int `json:"unchecked_bodies"`
	// KeyClashes is the idempotency keys that have more than one event.
	KeyClashes []sequencer.KeyClash `json:"key_clashes"`
	Phones     []PhoneStatus        `json:"phones"`
	Mirrors    []Mirror             `json:"mirrors"`
	Pages      []PageStatus         `json:"pages"`
}

// PhoneStatus is one line of the roster.
type PhoneStatus struct {
	Name        string      `json:"name"`
	Ward        string      `json:"ward"`
	Role        roster.Role `json:"role"`
	Online      bool        `json:"online"`
	Heard       bool        `json:"heard"`
	Sending     bool        `json:"sending"`
	Slow        bool        `json:"slow"`
	NoRoom      bool        `json:"no_room"` // it is connected, and cannot write to its disk
	Revoked     bool        `json:"revoked"`
	Retiring    bool        `json:"retiring"` // it has yet to erase itself
	Retired     bool        `json:"retired"`  // it has, and is revoked too
	WrittenOff  bool        `json:"written_off"`
	LastContact time.Time   `json:"last_contact,omitzero"` // with this server, since it started
	// LastContactBefore is with an earlier server or run, by this one's disk or the newest checkpoint that a phone has brought.
	LastContactBefore time.Time `json:"last_contact_before,omitzero"`
	// CopiedLocked is when the phone last woke by itself and synced with this server, with its screen off and on its battery.
	CopiedLocked time.Time `json:"copied_locked,omitzero"`
	// KnownUntil is the time of an unheard phone's newest write that its holders have brought. It may have written since.
	KnownUntil time.Time `json:"known_until,omitzero"`
}

// A Mirror is a connected spare or copy.
type Mirror struct {
	Key trust.Key `json:"-"`
	// Spare is left to the host. It is set if that server has said that it would take over, as a mirror never does.
	Spare  bool `json:"spare"`
	Own    bool `json:"own"`    // it has this server's key, as its copy does
	Behind int  `json:"behind"` // whole entries that it lacks, and those of which it lacks waiting shares
}

// PageStatus is how much of one page has been rebuilt, in entries.
type PageStatus struct {
	First     event.Position `json:"first"`
	Length    int            `json:"length"`
	Known     int            `json:"known"`
	Essential int            `json:"essential"` // known, and not an essential entry without its body
	Held      int            `json:"held"`
}

// Thin is the entries that are on fewer than three phones and have too few shares, apart from new writes on their way there.
type Thin struct {
	Entries int    `json:"entries"`
	Warning string `json:"warning,omitempty"` // set while the server cannot put that right
}

// PagesOf is how much of each page of the extent has been rebuilt.
func PagesOf(h *history.History) []PageStatus {
	pages := []PageStatus{}
	for piece := range h.Extent.ByPage() {
		p := h.Ledger.Page(piece.Page())
		pages = append(pages, PageStatus{
			First: piece.First(), Length: piece.Len(), Known: p.Known.Len(), Essential: p.Essential.Len(), Held: h.Ledger.CountHeld(event.Spans{piece}),
		})
	}
	return pages
}

// MirrorsOf is the mirrors that are connected to the server with a key. It is given a count of the entries that the server
// has only in shares, some of which a mirror lacks.
func MirrorsOf(h *history.History, table *clients.Table, own trust.Key, inShares func(*clients.Session) int) []Mirror {
	mirrors := []Mirror{}
	for _, m := range table.Mirrors {
		if m.Session != nil {
			behind := h.Ledger.CountHeld(h.Extent.Minus(m.Holdings.Whole)) + inShares(m.Session)
			mirrors = append(mirrors, Mirror{Key: *m.Mirror, Own: *m.Mirror == own, Behind: behind})
		}
	}
	return mirrors
}

// PhoneOf is one line of the roster, but for Sending and LastContactBefore. Its client is nil if it has not connected.
func PhoneOf(m roster.Member, h *clients.Client) PhoneStatus {
	p := PhoneStatus{Name: m.Label, Ward: m.Ward, Role: m.Role, Revoked: m.Revoked, WrittenOff: m.WrittenOff, Retiring: m.Retiring && !m.Revoked, Retired: m.Retired}
	if h != nil {
		p.Online = h.Ready
		p.Heard = h.HandedOver()
		p.Slow = h.Slow()
		p.NoRoom = h.Session != nil && h.Session.NoRoom
		p.LastContact = time.UnixMilli(h.Contact).UTC()
		if h.CopiedLocked != 0 {
			p.CopiedLocked = time.UnixMilli(min(h.CopiedLocked, h.Contact)).UTC() // the clock may have been put back since
		}
	}
	return p
}
