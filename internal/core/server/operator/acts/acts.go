// Package acts turns what an operator asks for into a change to the roster, and says which changes are not yet safe.
//
// An act is a revocation, a write-off, a retirement, a setting, a token or a standby. The server records the change
// in its open term, and sends it to the phones, which are where the roster outlives the server.
//
// The invariants:
//  1. An act is in force at once, but is reported as done only when three phones hold it. Until then it would be undone
//     if the server were lost.
//  2. An act is recorded even if it seems to be so already, with the name that it was given, since this server may not have
//     heard of the latest acts. An operator may repeat any act.
//  3. A server's revocation says what is valid, so it is made only when the rebuild is over, or it would void sound records
//     that had yet to come.
//  4. A retiring phone is released only when all that it holds is safe without it.
package acts

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/names"
)

// A Desk checks an operator's requests. Apart from Retirements, it changes nothing itself.
type Desk struct {
	clock   *sitetime.Clock
	history *history.History
	clients *clients.Table
	terms   *terms.Terms
	shared  int // how many acts the roster had when phones were last sent them

	// Both are in Unix milliseconds.
	recordedAt  map[event.Position]int64 // the write-offs that this run of the server has made, by their records
	newestWrite map[event.PhoneID]int64  // of each written-off line that may be back at work

	acceptedAt history.Memo[map[event.Position]event.Spans] // see acceptedAreSafe
}

// NewDesk makes a server's desk.
func NewDesk(clock *sitetime.Clock, h *history.History, table *clients.Table, t *terms.Terms) *Desk {
	return &Desk{clock: clock, history: h, clients: table, terms: t, recordedAt: map[event.Position]int64{}, newestWrite: map[event.PhoneID]int64{}}
}

// Named finds a line by what the status calls it.
func (d *Desk) Named(name string) (roster.Member, error) {
	for _, m := range d.history.Roster.Members() {
		if names.Same(m.Label, name) {
			return m, nil
		}
	}
	return roster.Member{}, fmt.Errorf("no phone is named %q", name)
}

// TakeNews reports whether the roster has gained any act since the last call, such as one from another server.
func (d *Desk) TakeNews() bool {
	count := d.history.Roster.CountActs()
	news := count != d.shared
	d.shared = count
	return news
}

// Revocation shuts a phone out, and lists the positions that are known to be stamped so far. Its events at any others are
// flagged. If a held revocation has shut it out already, what that one flags stays flagged.
func (d *Desk) Revocation(phone event.PhoneID) roster.Change {
	return d.revocation(phone, d.history.Extent)
}

// RevocationOfName is for a name that only a slip is known to have. It shuts out any phone that has been enrolled under it.
func (d *Desk) RevocationOfName(name string) roster.Change {
	return roster.Change{
		Cancel: &roster.Cancellation{Name: name}, Renewed: d.clock.Agreed(),
		Stamped: d.history.Extent, Bounded: true, Asked: &roster.Asked{Name: name},
	}
}

func (d *Desk) revocation(phone event.PhoneID, stamped event.Spans) roster.Change {
	if m, _ := d.history.Roster.Member(phone); m.Held {
		stamped = stamped.Minus(m.Untrusted(stamped))
	}
	return roster.Change{Revoke: phone, Stamped: stamped, Bounded: true}
}

// WriteOffPhone stops the roll call waiting for a phone, or starts it again.
func (d *Desk) WriteOffPhone(name string, off bool) (*roster.Change, error) {
	m, err := d.Named(name)
	if err != nil {
		return nil, err
	}
	return &roster.Change{WriteOff: &roster.WriteOff{Line: m.Line, Undo: !off}, Stamped: d.lastStamped(), Asked: &roster.Asked{Name: name}}, nil
}

// lastStamped is the last run of positions that the server knows of, if there is one.
func (d *Desk) lastStamped() event.Spans {
	extent := d.history.Extent
	return slices.Clone(extent[max(len(extent)-1, 0):])
}

// WriteOffGap gives up those of some positions that are missing, or undoes that. Given every position, it does the same
// for the absent writes that have none.
func (d *Desk) WriteOffGap(gap event.Spans, off bool) (*roster.Change, error) {
	var unsent stretch.Ranges
	if len(d.history.Stamped().Minus(gap)) == 0 {
		all := d.history.Unsent()
		unsent = all.Awaited.Union(all.Lost).Union(all.WrittenOff)
	}
	if !off {
		unsent = unsent.Intersect(d.history.Roster.UnsentWrittenOff())
		if len(gap.Intersect(d.history.Roster.WrittenOff()))+len(unsent) == 0 {
			return nil, errors.New("nothing is written off at those positions")
		}
		return &roster.Change{WriteOff: &roster.WriteOff{Gap: gap, Undo: true}, Unsent: unsent}, nil
	}
	gap = gap.Intersect(d.history.Stamped())
	gap = gap.Minus(d.history.Ledger.Held(gap))
	if len(gap)+len(unsent) == 0 {
		return nil, errors.New("nothing is missing at those positions")
	}
	return &roster.Change{WriteOff: &roster.WriteOff{Gap: gap}, Unsent: unsent}, nil
}

// ChangeWard has a phone serve another ward or, with none, every ward.
func (d *Desk) ChangeWard(name, ward string) (*roster.Change, error) {
	ward = strings.TrimSpace(ward)
	if len(ward) > admission.MaxNameBytes || !utf8.ValidString(ward) || strings.ContainsFunc(ward, unicode.IsControl) {
		return nil, fmt.Errorf("a ward is plain text on one line, of at most %d bytes", admission.MaxNameBytes)
	}
	m, err := d.Named(name)
	if err != nil {
		return nil, err
	}
	return &roster.Change{Assign: &roster.Assignment{Line: m.Line, Ward: ward}, Stamped: d.lastStamped(), Asked: &roster.Asked{Name: name}}, nil
}
