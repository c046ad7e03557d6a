package spread

import (
	"cmp"
	"math/bits"
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A haul is the one bulky stretch that is crossing between a hub and a member. One at a time is enough to fill the rate, and
// lets a phone that is out of its pocket for a moment take a whole picture.
type haul struct {
	link    Link // zero if there is none
	id      event.ID
	inward  bool
	offset  int // of the next piece
	size    int // once a piece has gone out
	awaited bool
}

// A load is a bulky stretch that a hub can give.
type load struct {
	ids  stretch.Range
	size int64
}

// lot is for placement.
func (l load) lot() uint32 {
	return uint32(score(event.PhoneID(l.ids.Boot), event.PhoneID(l.ids.From)))
}

// loads lists those. Each of the phone's own large bodies is one.
func (s *Spreader) loads() (loads []load) {
	sizes := map[event.ID]int64{}
	for id := range s.stock.ownLarge.All() {
		size, known := s.stock.ownSizes[id]
		if !known {
			e, ok := s.cfg.Phone.OwnWrite(id)
			if !ok {
				continue
			}
			size = int64(len(e.Body))
		}
		sizes[id] = size
		loads = append(loads, load{stretch.Only(id), size})
	}
	s.stock.ownSizes = sizes
	for _, it := range s.cfg.Carried.Apart() {
		loads = append(loads, load{it.IDs, it.Size()})
	}
	return loads
}

// planHauls works out, in a member's turn, what is to cross in pieces.
func (s *Spreader) planHauls(st *seat) {
	st.toFetch = nil
	if len(st.bulky) > 0 && s.cfg.Phone.BulkyRoom() > 0 {
		st.bulky = st.bulky.Minus(s.unwanted())
		st.toFetch = s.ofOthers(st.bulky)
	}
	st.toGive = slices.DeleteFunc(s.loads(), st.passesOver)
	if len(st.toGive) > 0 {
		takes := s.takenBy(st, false)
		st.toGive = slices.DeleteFunc(st.toGive, func(l load) bool { return !takes(l.ids.Phone, l.lot()) })
		slices.SortStableFunc(st.toGive, func(a, b load) int { return cmp.Compare(a.size, b.size) })
	}
}

func (st *seat) passesOver(l load) bool { return l.size > st.bulkyRoom || st.has.Covers(l.ids) }

func (st *seat) awaitsHaul() bool { return !st.owes && len(st.toFetch)+len(st.toGive) > 0 }

// rank puts first what the hub lacks, since that is on fewest phones. Then come the shorter stretches, so that an X-ray holds up
// no photo for long. Those of about one length rank alike, and their members take turns.
func (st *seat) rank() int {
	if len(st.toFetch) > 0 {
		return 0
	}
	return bits.Len64(uint64(st.toGive[0].size))
}

// stepHaul sends or asks for the next piece. It leaves half of the hub's burst to records, and so goes only when those have time to spare.
func (s *Spreader) stepHaul() {
	h := &s.hub
	if st := h.find(h.haul.link); h.haul.link != 0 && (st == nil || st.owes && !s.awaits(st) || h.haul.awaited && !st.owes) {
		h.haul = haul{} // its member has gone, fallen silent or begun afresh
	}
	if s.situation.Rush || s.situation.AirShort || h.paidUntil > s.time.Now-burstFor/2 {
		return
	}
	if h.haul.link == 0 && !s.beginHaul() {
		return
	}
	st := h.find(h.haul.link)
	if st.owes {
		return
	}
	message := &wire.Spread{More: true}
	if h.haul.inward {
		message.Fetch = &wire.Fetch{ID: h.haul.id, Offset: h.haul.offset}
	} else if message.Piece = s.pieceOf(&h.pieces, h.haul.id, h.haul.offset); message.Piece != nil {
		h.haul.size = message.Piece.Size
		message.More = h.haul.offset+wire.PieceBytes < h.haul.size || st.awaitsHaul()
	} else {
		h.haul = haul{}
		return
	}
	h.haul.awaited = true
	s.chargeBytes(wire.PieceBytes)
	s.ask(st, message)
}

// beginHaul reports false if no member is waiting for one.
func (s *Spreader) beginHaul() bool {
	for {
		var st *seat
		for _, other := range s.hub.seats {
			if other.awaitsHaul() && (st == nil || cmp.Or(other.rank()-st.rank(), cmp.Compare(other.hauledAt, st.hauledAt)) < 0) {
				st = other
			}
		}
		if st == nil {
			return false
		}
		if id, inward, ok := s.nextFor(st); ok {
			s.hub.haul, st.hauledAt = haul{link: st.Link, id: id, inward: inward}, s.time.Now
			return true
		}
	}
}

// nextFor takes the first of a member's plan. It reports false if that is no longer needed.
func (s *Spreader) nextFor(st *seat) (id event.ID, inward, ok bool) {
	if len(st.toFetch) > 0 {
		id = st.toFetch[0].At(st.toFetch[0].From)
		st.toFetch = st.toFetch.Minus(stretch.Ranges{stretch.Only(id)})
		return id, true, !s.unwanted().Has(id)
	}
	l := st.toGive[0]
	st.toGive = st.toGive[1:]
	return l.ids.At(l.ids.From), false, !st.passesOver(l)
}

// haulAnswered moves the haul on. One that makes no headway ends, and is tried again after the member's next turn.
func (s *Spreader) haulAnswered(st *seat, message *wire.Holding) {
	h := &s.hub
	if st.Link != h.haul.link || !h.haul.awaited {
		return
	}
	next := message.Got
	if h.haul.inward {
		if next = 0; message.Piece != nil {
			next, h.haul.size = s.takePiece(&h.pieces, message.Piece, true), message.Piece.Size
		}
	}
	switch {
	case next <= h.haul.offset:
		h.haul = haul{}
	case next < h.haul.size:
		h.haul.offset, h.haul.awaited = next, false
	case h.haul.inward:
		st.bulky = st.bulky.Minus(stretch.Ranges{stretch.Only(h.haul.id)})
		h.haul = haul{}
	default:
		st.has = st.has.Union(stretch.Ranges{h.pieces.goingIDs})
		h.haul = haul{}
	}
}
