package spread

import (
	"hash/crc32"
	"slices"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// pieces is one end of the transfers of bulky stretches. It has at most one that is going and one that is coming.
type pieces struct {
	going    encoded
	goingIDs stretch.Range
	coming   encoded // as much as has come
}

type encoded struct {
	sum  uint32
	data []byte
}

func validPiece(p *wire.Piece) bool {
	return p == nil || p.Offset >= 0 && p.Offset < p.Size && p.Size <= stretch.MaxPacked && len(p.Data) == min(wire.PieceBytes, p.Size-p.Offset)
}

// bulky names every write that the phone can hand over in pieces.
func (s *Spreader) bulky() stretch.Ranges {
	ranges := slices.Clone(s.stock.ownLarge)
	for _, it := range s.cfg.Carried.Apart() {
		ranges = append(ranges, it.IDs)
	}
	return stretch.RangesOf(ranges...)
}

// readBulky gives the stretch that has one of those.
func (s *Spreader) readBulky(id event.ID) (_ stretch.Stretch, ok bool) {
	if s.stock.ownLarge.Has(id) {
		e, ok := s.cfg.Phone.OwnWrite(id)
		if !ok {
			return stretch.Stretch{}, false
		}
		return stretch.Sign(s.cfg.Site, s.cfg.Secret, event.Hash{}, []event.Event{e}).Pack(), true
	}
	apart := s.cfg.Carried.Apart()
	i := slices.IndexFunc(apart, func(it stretchstore.Item) bool { return it.IDs.Has(id) })
	if i < 0 {
		return stretch.Stretch{}, false
	}
	packed, err := s.cfg.Carried.Read(apart[i])
	return packed, err == nil
}

// pieceOf cuts a piece from the stretch that has a write. It is nil if there is none, or that cannot be read.
func (s *Spreader) pieceOf(end *pieces, id event.ID, offset int) *wire.Piece {
	if end.going.data == nil || !end.goingIDs.Has(id) {
		packed, ok := s.readBulky(id)
		if !ok {
			return nil
		}
		data := pack.Encode(packed)
		end.going, end.goingIDs = encoded{crc32.ChecksumIEEE(data), data}, packed.IDs
	}
	whole := end.going
	if offset < 0 || offset >= len(whole.data) {
		return nil
	}
	to := min(offset+wire.PieceBytes, len(whole.data))
	if to == len(whole.data) {
		end.going = encoded{}
	}
	return &wire.Piece{Sum: whole.sum, Offset: offset, Size: len(whole.data), Data: whole.data[offset:to]}
}

// takePiece returns the offset of the next piece that is needed. That is the stretch's size once it is kept, or declined.
func (s *Spreader) takePiece(end *pieces, p *wire.Piece, toPassOn bool) (next int) {
	coming := &end.coming
	if int64(p.Size) > s.cfg.Phone.BulkyRoom() {
		return p.Size
	}
	if coming.sum != p.Sum {
		*coming = encoded{sum: p.Sum}
	}
	if p.Offset == len(coming.data) {
		coming.data = append(coming.data, p.Data...)
	}
	if len(coming.data) < p.Size {
		return len(coming.data)
	}
	s.keepBulky(coming.data, toPassOn)
	*coming = encoded{}
	return p.Size
}

// keepBulky stores a stretch if its author signed it.
func (s *Spreader) keepBulky(data []byte, toPassOn bool) {
	var packed stretch.Stretch
	if pack.Decode(data, &packed) != nil {
		return
	}
	author, trusted := s.enrolment(packed.IDs.Phone)
	if !trusted || author.Phone == s.self {
		return
	}
	chain, err := packed.Open(s.cfg.Site, author.Key)
	if err != nil {
		return
	}
	lock, err := s.lockUnless(toPassOn)
	if err == nil && s.cfg.Carried.AddSpread(s.arrival(packed, chain, author.Key), s.cfg.Phone.CarryLimit(), lock) != nil {
		s.cfg.Carried.Forgo(stretch.Ranges{packed.IDs}) // or it would be sent again on each new link
	}
}
