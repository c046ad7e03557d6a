package roster

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// What a server has found out about records that it lacks must outlive it, or its successor would vouch for them.
// None of these records counts if it is void: a thief must not cast doubt, or lift it, and a sound server finds out again.
//
// Their bytes:
//   - Key 320, a blind spell: `[the term that ended it, [unheard line…], [line that has since been heard…]]`.
//   - Key 321, holes: `[[[ranges of ids, a time before which they were written, or 0 if they are only named]…], ranges of ids that are filled]`.
//   - Key 322, bounds: `[[[a term, a phone's last id when it reported in that, [its boots that had ended…]]…]]`.

// A Blind is a spell of which a server knows only what phones tell it: the last of its predecessor's time, and the outage
// after that. The first record of a spell lists the phones that had not told it yet. Later ones strike phones off.
type Blind struct {
	_       struct{}   `cbor:",toarray"`
	Before  event.Term // the term whose opening ended the spell
	Unheard []event.PhoneID
	Heard   []event.PhoneID
}

// Holes adds to the writes that are known to have no position, and takes off those that have since been given one.
type Holes struct {
	_      struct{} `cbor:",toarray"`
	Found  []Hole
	Filled stretch.Ranges
}

// A Hole is some writes that were skipped, or that other records name.
type Hole struct {
	_   struct{} `cbor:",toarray"`
	IDs stretch.Ranges
	// Before is when the write after skipped ones was stamped, in Unix milliseconds. It is zero for named ones.
	Before int64
}

// Bounds says how far some phones had written.
type Bounds struct {
	_      struct{} `cbor:",toarray"`
	Phones []Bound
}

// A Bound is how far a phone had written when it reported in a term. It was fenced by then, so nothing that it wrote later
// can be in a page of an earlier term.
type Bound struct {
	_     struct{} `cbor:",toarray"`
	Term  event.Term
	Last  event.ID // it has only the phone if that had written nothing
	Boots []uint64 // those that had ended, as far back as the phone remembered
}

// Later gives the part of some writes that came after the bound. A boot that the phone had forgotten passes for a later one.
func (b Bound) Later(ids stretch.Range) (_ stretch.Range, some bool) {
	if ids.Boot == b.Last.Boot {
		ids.From = max(ids.From, b.Last.Counter+1)
		return ids, ids.From <= ids.To
	}
	return ids, !slices.Contains(b.Boots, ids.Boot)
}

// losses is those records, folded.
type losses struct {
	spells []Blind                      // in order of their first records; Heard has been taken from Unheard
	goneIn map[event.PhoneID]event.Term // when each line was last written off
	holes  []Hole
	bounds map[event.PhoneID][]Bound
}

func (l *losses) apply(c Change) {
	switch {
	case c.Blind != nil:
		l.noteBlind(*c.Blind)
	case c.Holes != nil:
		l.noteHoles(*c.Holes)
	case c.Bounds != nil:
		l.noteBounds(*c.Bounds)
	}
}

func (l *losses) noteGone(line event.PhoneID, in event.Term) {
	if l.goneIn == nil {
		l.goneIn = map[event.PhoneID]event.Term{}
	}
	l.goneIn[line] = in
}

func (l *losses) noteBlind(b Blind) {
	i := slices.IndexFunc(l.spells, func(known Blind) bool { return known.Before == b.Before })
	if i < 0 {
		l.spells = append(l.spells, Blind{Before: b.Before, Unheard: b.Unheard})
		i = len(l.spells) - 1
	}
	l.spells[i].Unheard = slices.DeleteFunc(slices.Clone(l.spells[i].Unheard), func(line event.PhoneID) bool { return slices.Contains(b.Heard, line) })
}

func (l *losses) noteHoles(h Holes) {
	var holes []Hole
	for _, hole := range slices.Concat(l.holes, h.Found) {
		if hole.IDs = hole.IDs.Minus(h.Filled); len(hole.IDs) > 0 {
			holes = append(holes, hole)
		}
	}
	l.holes = holes
}

func (l *losses) noteBounds(b Bounds) {
	if l.bounds == nil {
		l.bounds = map[event.PhoneID][]Bound{}
	}
	for _, bound := range b.Phones {
		l.bounds[bound.Last.Phone] = append(l.bounds[bound.Last.Phone], bound)
	}
}

// Holes is the writes that some server found to have no position, and that none has since said are stamped. It is not to be changed.
func (r *Roster) Holes() []Hole { return r.losses.holes }

// BoundsOf is a phone's, in order. It is not to be changed.
func (r *Roster) BoundsOf(phone event.PhoneID) []Bound { return r.losses.bounds[phone] }
