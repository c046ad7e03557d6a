// Package sharebook keeps the server's books on who holds the old history, and carries out what package shareplan plans.
//
// Package shareplan is arithmetic: given what each phone keeps, it says which pages are safe and what should change.
// This package decides what goes into that arithmetic, and what follows from it:
//   - Accounts (this file, tally.go) know which phones count, what shares they have, and which pages can be coded.
//   - Large (large.go) gets each large body, such as a photo, on to three phones while they have room.
//   - Shares (plan.go, shares.go) makes a phone's plan when it syncs, sends its shares, and now and then tests one.
//
// Its invariants:
//  1. Nothing rests on a phone that has been silent for a day, or for the time that the site has set instead.
//  2. A copy or a symbol stops counting before its phone is told that it may go. So two plans can never each release
//     what the other relies on.
//  3. A share counts only while its phone's report shows it to be of this server's seal of the page, and its phone has
//     got its samples right. Symbols of two seals cannot be decoded together.
//  4. A page's copies and shares never count for a large body that the page leaves out.
//  5. A share is sent only once every entry up to its page is named on enough phones, because it shows that those exist.
package sharebook

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// DefaultAbsentAfter is how long a phone may be silent before nothing rests on it, unless the site has set another time.
const DefaultAbsentAfter = 24 * time.Hour

// goneAfter is how long a phone may be silent and still be in the site's size.
const goneAfter = 7 * 24 * time.Hour

// A Listener says how long the server has been hearing phones.
type Listener interface{ Listened() time.Duration }

// Accounts are what is known of every phone's room and shares.
type Accounts struct {
	// SilentBetween, if set, is when an earlier server last heard a line, and when it said so. Both are zero if none has.
	SilentBetween func(event.PhoneID) (heard, until time.Time)
	// AwaitingReports, if set, reports whether the roll call has only just begun.
	AwaitingReports func() bool

	clock     *sitetime.Clock
	history   *history.History
	clients   *clients.Table
	compactor *compaction.Compactor
	listener  Listener

	phones  clients.Notes[*clients.Client, account]
	running *shareplan.RunningTally // of the phones that were relied on when it was last used

	essentialBytes map[uint64]int // of each page, by its seal
	measuring      bool           // a job is finding or storing those
	unsavedSizes   int

	// As of the last census.
	thick      event.Spans
	leaving    event.Spans // what retiring phones hold, if they have waited long for its shares
	phonesFull bool
	shifts     shareplan.Shifts
}

// An account is what is known of one phone.
type account struct {
	shares      share.Holdings // of pages, as it last reported; they may yet prove to be of other seals
	otherShares share.Holdings // those that it has been told are of other seals
	trims       []share.Trim   // symbols that it has been released from, which its reports may still list
	large       largeHeld

	// As it last said.
	shareBytes int64
	keepsAll   bool
	strict     bool

	leavingSince time.Duration // when it was first seen to be retiring

	syncs  int
	doubts int // how many samples it must get right before its shares count again
}

// NewAccounts returns accounts in which nobody keeps anything.
func NewAccounts(clock *sitetime.Clock, h *history.History, table *clients.Table, compactor *compaction.Compactor, listener Listener) *Accounts {
	return &Accounts{clock: clock, history: h, clients: table, compactor: compactor, listener: listener, essentialBytes: map[uint64]int{}}
}

// NoteFirstSync is called when a client first asks this server to sync. If it has no shares yet, its room is not for new
// writes until its plan has said what is left.
func (a *Accounts) NoteFirstSync(h *clients.Client) {
	if a.ShareBytes(h) == 0 && h.Keeps() && len(a.thick) > 0 {
		h.Space.Owed = h.Space.Room
	}
}

// NoteAppetite takes what a client's report says of its room.
func (a *Accounts) NoteAppetite(h *clients.Client, appetite *wire.Appetite) {
	h.Space.Room = appetite.Room
	phone := a.phones.Of(h)
	phone.keepsAll, phone.strict = appetite.KeepAll, appetite.Strict
	phone.shareBytes = appetite.ShareBytes
}

// PlansEnded notes that a phone has carried out every plan that it was sent, or will never get it.
func (a *Accounts) PlansEnded(h *clients.Client) { a.phones.Of(h).trims = nil }

// Forget drops the account of a mirror that has left.
func (a *Accounts) Forget(h *clients.Client) { a.phones.Reset(h) }

// ShareBytes is how much of a phone's room its shares took when it last said.
func (a *Accounts) ShareBytes(h *clients.Client) int64 { return a.phones.Of(h).shareBytes }

// KeepsAll reports whether a phone keeps every page readable, and so takes no shares.
func (a *Accounts) KeepsAll(h *clients.Client) bool { return a.phones.Of(h).keepsAll }

// Strict reports whether a phone has said that it will keep nothing for the sake of a raid.
func (a *Accounts) Strict(h *clients.Client) bool { return a.phones.Of(h).strict }

// ReadsLarge reports whether a client is sent large bodies that it has no duty to keep.
func (a *Accounts) ReadsLarge(h *clients.Client) bool {
	return h.Mirror != nil || a.phones.Of(h).keepsAll || a.clients.NoCustody
}

// OnlyNames is the large bodies that a phone has in no form, and whose safety therefore cannot rest on it.
func (a *Accounts) OnlyNames(h *clients.Client) event.Spans {
	notPlain := a.history.Runs.Apart().Union(a.history.Bare(a.history.Extent)).Minus(h.Holdings.Whole).Minus(h.Duty)
	return notPlain.Minus(a.phones.Of(h).otherShares.Spans()).Minus(h.Shares.Layer(share.Large))
}

func (a *Accounts) absentAfter() time.Duration {
	if text := a.history.Roster.Setting(roster.SettingAbsentAfter); text != "" {
		if after, err := time.ParseDuration(text); err == nil {
			return after
		}
	}
	return DefaultAbsentAfter
}

// AbsentBefore is the time, in Unix milliseconds, since which a phone must have been heard.
func (a *Accounts) AbsentBefore() int64 { return a.clock.Present() - a.absentAfter().Milliseconds() }

// ReliedOn reports whether a client's copies count, and it has been heard lately enough to believe in them.
func (a *Accounts) ReliedOn(h *clients.Client) bool { return h.Keeps() && h.Contact > a.AbsentBefore() }

func (a *Accounts) takesShares(h *clients.Client) bool {
	return a.ReliedOn(h) && !a.phones.Of(h).keepsAll
}

// onShift reports whether a client's copies count, and it has been heard in the last few hours.
func (a *Accounts) onShift(h *clients.Client) bool {
	return h.Keeps() && h.Contact > a.clock.Present()-shareplan.ShiftWindow.Milliseconds()
}

// Site is the size that shares are planned for. It leaves out the phones that have been silent for a week, or staff who
// left with no word would make a small site seem large. If it left them out after only a day, a large site on holiday
// would be given half shares.
func (a *Accounts) Site() (site shareplan.Site) {
	absentAfter := a.absentAfter()
	early := a.AwaitingReports != nil && a.AwaitingReports()
	for _, m := range a.history.Roster.Members() {
		if m.Line != m.Phone {
			continue
		}
		h := a.clients.Device(m.Phone)
		if !clients.Expected(m) && (h == nil || !h.Keeps()) {
			continue
		}
		silent := a.silence(m.Line, h)
		switch {
		case a.accountedFor(h):
		case silent <= absentAfter:
			site.Unheard++
		case early: // it may come yet, as it does if the last server signed for its phones just after a long sleep
			site.Unheard++
			site.Lapsed++
		}
		if silent <= max(goneAfter, absentAfter) {
			site.Phones++
		}
	}
	site.Replacing = a.replacing()
	return site
}

// accountedFor reports whether what a phone keeps is known: by a report that is recent enough to go by, or because it
// says that it can keep nothing.
func (a *Accounts) accountedFor(h *clients.Client) bool {
	if h == nil {
		return false
	}
	return h.Counted && h.Contact > a.AbsentBefore() || h.Session != nil && h.Session.NoRoom
}

// silence is how long servers have listened for a line since one last heard it. Its client is nil if it has not
// connected. The time between two runs is left out, or a site that had been shut for a week would seem to have only the
// phones that came back first.
func (a *Accounts) silence(line event.PhoneID, h *clients.Client) time.Duration {
	var heard, until time.Time
	if a.SilentBetween != nil {
		heard, until = a.SilentBetween(line)
	}
	if h != nil && (h.Counted || heard.UnixMilli() <= h.Contact) {
		return h.Silence(a.clock.Now)
	}
	now := time.UnixMilli(a.clock.Present())
	if until.After(now) { // that server's clock was fast, or this one's is slow
		return max(min(now.Sub(heard), until.Sub(heard)), a.listener.Listened())
	}
	return until.Sub(heard) + min(now.Sub(until), a.listener.Listened())
}

// replacing is how many newcomers could each stand for a phone that came a day or more before them. A leaver may work
// beside their successor for a day, and then counts for as long again.
func (a *Accounts) replacing() (n int) {
	var joined []int64
	for _, h := range a.clients.All {
		if a.ReliedOn(h) {
			joined = append(joined, h.Member.Joined)
		}
	}
	slices.Sort(joined)
	day := a.absentAfter().Milliseconds()
	for _, at := range joined {
		if at > a.AbsentBefore()-day && joined[n] <= at-day {
			n++
		}
	}
	return n
}
