package heard

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// An entry whose row has not changed is sent again only once one of its times has moved by this much.
const resendAfter = 30 * time.Second

var errMalformed = errors.New("a table beyond the protocol's limits")

// An Exchange is one end of a link over which two tables are kept in step. It remembers what the other end has.
// The zero value is that of a new link.
type Exchange struct {
	has      map[event.PhoneID]entry
	progress wire.Progress
	gaps     int // as gapsFor counted them, when this end last sent anything

	sent, received         bool
	abridged               bool // some rows have been left out
	selfRelays, peerRelays bool // as each end last said
}

// Received reports whether the peer has sent anything. Until then it is not known what it lacks.
func (x *Exchange) Received() bool { return x.received }

// Sent reports whether this end has.
func (x *Exchange) Sent() bool { return x.sent }

// PeerRelays reports whether the peer keeps watch over every phone.
func (x *Exchange) PeerRelays() bool { return x.peerRelays }

// Forget has a phone's entry sent afresh, if it is offered again.
func (x *Exchange) Forget(phone event.PhoneID) { delete(x.has, phone) }

// NoteShared says that the peer knows when a phone was last heard, by some other message.
func (t *Table) NoteShared(x *Exchange, phone event.PhoneID) {
	if theirs, known := x.has[phone]; known {
		theirs.heard = max(theirs.heard, t.entry(phone).heard)
		x.has[phone] = theirs
	}
}

// A Peer is the device at the other end of a link.
type Peer struct {
	Phone    event.PhoneID // zero for a server
	Followed bool          // this device keeps watch only through that one
}

// An Offer is what a device is ready to tell a peer.
type Offer struct {
	Self   event.PhoneID // zero for a server
	Phones []event.PhoneID
	Relays bool  // as in wire.Table
	Clock  int64 // likewise
	// Abridge leaves out the rows that say only that another phone is in use, unless the peer is a relay.
	Abridge bool
}

// Everyone names the phones of the roster that are not revoked.
func (t *Table) Everyone() (phones []event.PhoneID) {
	for _, m := range t.roster.Members() {
		if m.Line == m.Phone && !m.Revoked {
			phones = append(phones, m.Phone)
		}
	}
	return phones
}

// gapsFor counts what a peer must be told of. One that may follow this device must also learn when a gap ended.
func (t *Table) gapsFor(p Peer) int {
	if p.Followed {
		return t.lapses
	}
	return t.lapses + t.resumes
}

// News gives the messages that bring a peer up to date, if any are needed.
func (t *Table) News(x *Exchange, to Peer, offer Offer) (messages []*wire.Table) {
	lapsed := x.received && x.sent && x.gaps != t.gapsFor(to)
	if x.has == nil || lapsed {
		x.has = map[event.PhoneID]entry{}
	}
	for some := range slices.Chunk(t.entriesFor(x, to, offer), wire.MaxEntries) {
		messages = append(messages, &wire.Table{Clock: offer.Clock, Relays: offer.Relays, Entries: some})
	}
	progress := t.progressFor(x, offer)
	progressed := addsProgress(progress, x.progress)
	if len(messages) == 0 && (lapsed || progressed || offer.Relays != x.selfRelays) {
		messages = append(messages, &wire.Table{Clock: offer.Clock, Relays: offer.Relays})
	}
	if len(messages) > 0 {
		messages[0].Lapsed = lapsed
		x.gaps, x.sent, x.selfRelays = t.gapsFor(to), true, offer.Relays
	}
	if progressed {
		messages[0].Progress, x.progress = &progress, mergeProgress(x.progress, progress)
	}
	return messages
}

// progressFor is what a peer is told of how far servers have got. A relay is told all. A hub's member learns the rest with its
// posts, and is told only where earlier terms end, since records can come back there after its list was made.
func (t *Table) progressFor(x *Exchange, offer Offer) wire.Progress {
	switch settled := t.progress.Settled; {
	case offer.Relays && x.peerRelays:
		return t.progress
	case offer.Relays && offer.Self != 0 && len(settled) > 1:
		return wire.Progress{Settled: settled[:len(settled)-1]}
	}
	return wire.Progress{}
}

// entriesFor gives those that a peer lacks, and notes that it has them.
func (t *Table) entriesFor(x *Exchange, to Peer, offer Offer) (entries []wire.Entry) {
	for _, phone := range offer.Phones {
		mine := *t.entry(phone)
		if mine.lapse = t.lapseOf(&mine); phone == offer.Self {
			mine.lapse = 0
		}
		theirs, known := x.has[phone]
		if known && !mine.addsTo(theirs) {
			continue
		}
		if phone == offer.Self && !mine.row.PutAway {
			mine.heard = t.now
		}
		out := wire.Entry{Phone: phone, Number: mine.row.Number, Heard: t.age(mine.heard), Lapse: t.age(mine.lapse)}
		switch {
		case mine.row.Number == 0 && mine.inUseFrom != 0:
			out.InUse, out.Number = true, mine.inUseFrom
		case offer.Abridge && !x.peerRelays && phone != to.Phone && t.saysOnlyInUse(mine.row):
			out.InUse, x.abridged = true, true
		case mine.row.Compare(theirs.row) != 0:
			out.Row = new(mine.row)
		}
		entries, x.has[phone] = append(entries, out), mine
	}
	return entries
}

// saysOnlyInUse reports whether a reader with no row would take a phone to be just as this one says. That excuses
// nobody, so it needs no signature. Signatures would be most of what a new subscriber is sent.
func (t *Table) saysOnlyInUse(row post.Row) bool {
	m, _ := t.roster.Member(row.Phone)
	return row.Number != 0 && !row.PutAway && !row.Fixed && row.Ward == m.Ward && m.Role.Writes()
}

// addsTo reports whether an entry is worth sending to a peer that has another.
func (e entry) addsTo(theirs entry) bool {
	if e.row.Number == 0 && e.inUseFrom > theirs.inUseFrom && e.inUseFrom >= theirs.row.Number {
		return true
	}
	if order := e.row.Compare(theirs.row); order != 0 {
		return order > 0
	}
	heardSince := !e.row.PutAway && e.heard > theirs.heard+resendAfter
	return heardSince || e.lapse == 0 && theirs.lapse != 0 || e.lapse+resendAfter < theirs.lapse
}

func (t *Table) age(at moment) uint32 {
	if at == 0 {
		return 0
	}
	return 1 + uint32(min(t.now-at, oldest)/time.Second)
}

func (t *Table) momentOf(age uint32) moment {
	if age == 0 {
		return 0
	}
	return t.now - min(time.Duration(age-1)*time.Second, oldest)
}

// Merge takes a peer's message. After an error the link must be closed.
func (t *Table) Merge(x *Exchange, from Peer, m *wire.Table) error {
	if len(m.Entries) > wire.MaxEntries || m.Progress != nil && !validProgress(*m.Progress) {
		return errMalformed
	}
	if from.Followed {
		if m.Lapsed {
			t.Lapse()
		}
		if t.Contact(); m.Lapsed || !x.received { // all its entries follow, so it need not be told of a gap here
			x.gaps = t.gapsFor(from)
		}
	}
	if x.has == nil || m.Lapsed || m.Relays && x.abridged {
		x.has, x.abridged = map[event.PhoneID]entry{}, false
	}
	x.received, x.peerRelays = true, m.Relays
	for _, in := range m.Entries {
		row, genuine := t.rowOf(in, from)
		if !genuine {
			continue
		}
		theirs := entry{row: row, heard: t.momentOf(in.Heard), lapse: t.momentOf(in.Lapse)}
		if in.InUse {
			theirs.inUseFrom = in.Number
		}
		x.has[in.Phone] = theirs
		if !m.Relays && in.Phone != from.Phone {
			theirs.lapse = t.now
		}
		t.noteContact(row, theirs.heard)
		t.mergeEntry(t.entry(in.Phone), theirs)
	}
	if m.Progress != nil {
		x.progress = mergeProgress(x.progress, *m.Progress)
		t.NoteProgress(*m.Progress)
	}
	return nil
}

// rowOf gives the row that an entry speaks of.
func (t *Table) rowOf(in wire.Entry, from Peer) (_ post.Row, genuine bool) {
	member, listed := t.roster.Member(in.Phone)
	switch row := in.Row; {
	case !listed || member.Phone != in.Phone:
		return post.Row{}, false
	case in.InUse:
		return t.noteInUse(in.Phone, in.Number)
	case row != nil && row.PutAway && row.Number <= t.entry(in.Phone).inUseFrom && in.Phone != from.Phone:
		return post.Row{}, false
	case row == nil:
		return t.Row(in.Phone), t.Row(in.Phone).Number == in.Number
	case row.Phone != in.Phone:
		return post.Row{}, false
	case row.Compare(t.Row(in.Phone)) == 0:
		return t.Row(in.Phone), true
	default:
		return *row, row.SignedBy(t.site, member.Key)
	}
}

// noteInUse takes a peer's unsigned word that a phone has been in use since its row of some number, or by that row.
func (t *Table) noteInUse(phone event.PhoneID, number uint64) (_ post.Row, genuine bool) {
	e := t.entry(phone)
	if e.row.Number > number {
		return post.Row{}, false
	}
	t.outdate(e, number)
	return e.row, true
}

// outdate drops an entry's row, unless it says just that. Such rows are then refused from anyone but the phone itself.
func (t *Table) outdate(e *entry, through uint64) {
	if e.row.Number != 0 && (e.row.Number < through || e.row.PutAway) {
		e.row = post.Row{}
		t.version++
	}
	e.inUseFrom = max(e.inUseFrom, through)
}

func (t *Table) mergeEntry(mine *entry, theirs entry) {
	switch order := theirs.row.Compare(mine.row); {
	case order > 0:
		*mine = entry{row: theirs.row, heard: max(mine.heard, theirs.heard), lapse: theirs.lapse, inUseFrom: mine.inUseFrom}
		t.version++
	case order == 0:
		if !mine.row.PutAway || mine.heard == 0 {
			mine.heard = max(mine.heard, theirs.heard)
		}
		if theirs.lapse == 0 && mine.lapse != 0 {
			t.version++
		}
		mine.lapse = min(mine.lapse, theirs.lapse)
	}
}

// Outdated reports whether a peer has stated an older row of its own than the table has, as a phone does that was restored
// from a backup. It must be told, so that it can sign a newer one.
func (t *Table) Outdated(x *Exchange, peer event.PhoneID) bool {
	theirs, stated := x.has[peer]
	return stated && theirs.row.Compare(t.Row(peer)) < 0
}
