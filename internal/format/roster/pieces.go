package roster

import (
	"sort"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// MaxPiece is the size at which a log is divided. One message can carry so much.
const MaxPiece = 1<<20 - 4<<10

// The most bytes that a piece takes beside its records, and that each of those takes beside its content.
const (
	pieceFields  = 22 + len(trust.Signature{})
	recordHeader = 5
)

// A signedEnd is a length of a log for which its server's signature is held. A log can be divided only there.
type signedEnd struct {
	records   int
	bytes     int // of those records
	signature trust.Signature
}

// Size is the most bytes that the piece takes in a message.
func (p Piece) Size() int { return pieceFields + sizeOf(p.Records) }

// RecordsOf says which records some pieces have.
func RecordsOf(pieces []Piece) (records Vector) {
	for _, p := range pieces {
		if span := (event.Span{Term: p.Term, From: p.Skip + 1, To: p.Skip + uint32(len(p.Records))}); span.Valid() {
			records = append(records, span)
		}
	}
	return event.SpansOf(records...)
}

func sizeOf(records [][]byte) (size int) {
	for _, record := range records {
		size += recordHeader + len(record)
	}
	return size
}

func (l *log) bytes() int {
	if len(l.signed) == 0 {
		return 0
	}
	return l.signed[len(l.signed)-1].bytes
}

// LogSize is the size that a term's log would have as one piece.
func (r *Roster) LogSize(term event.Term) int { return pieceFields + r.logOf(term).bytes() }

// Beyond is what this roster holds and one with the given vector lacks. No piece is larger than MaxPiece, unless it came so.
func (r *Roster) Beyond(have Vector) []Piece {
	var pieces []Piece
	for _, s := range r.Vector().Minus(have.FromStart()) {
		l := r.logs[s.Term]
		for skip := int(s.From - 1); skip < len(l.records); {
			end := l.endOfPiece(skip)
			pieces = append(pieces, Piece{Term: s.Term, Skip: uint32(skip), Records: l.records[skip:end.records], Signature: end.signature})
			skip = end.records
		}
	}
	return pieces
}

// endOfPiece is the furthest end that fits in a piece which skips so many records, or else the nearest.
func (l *log) endOfPiece(skip int) signedEnd {
	ends := l.signed[sort.Search(len(l.signed), func(i int) bool { return l.signed[i].records > skip }):]
	skipped := ends[0].bytes - sizeOf(l.records[skip:ends[0].records])
	fitting := sort.Search(len(ends), func(i int) bool { return pieceFields+ends[i].bytes-skipped > MaxPiece })
	return ends[max(fitting, 1)-1]
}
