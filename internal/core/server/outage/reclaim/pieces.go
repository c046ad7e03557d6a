package reclaim

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A Piece is consecutive entries, and holders that carry every one of them.
type Piece struct {
	At      event.Span
	Holders []*clients.Session
}

// Pieces cuts some newly stamped writes, which are in order of position, wherever three holders no longer carry them all.
// It leaves out those that nobody carries, and those that are too scattered to be worth a seal for each piece.
func (b *Books) Pieces(lots stretch.Lots) (pieces []Piece) {
	for _, lot := range lots {
		a := b.author(lot.IDs.Phone)
		for last := lot.IDs.To; lot.IDs.From <= last && !a.scattered; {
			holders, to := a.carrying(lot.IDs)
			lot.IDs.To = to
			if len(holders) > 0 {
				pieces = appendPiece(pieces, Piece{lot.Span(), holders})
			}
			lot.At.Seq = lot.Span().To + 1
			lot.IDs.From, lot.IDs.To = to+1, last
		}
	}
	return pieces
}

// carrying finds the holders of the first of some writes, and the last counter up to which enough of those have them.
// If there are none, that is the last counter before any has.
func (a *author) carrying(ids stretch.Range) (holders []*clients.Session, to uint32) {
	to = ids.To
	var copies []carried
	for _, c := range a.copies {
		switch {
		case c.by.session.Closed || !c.by.client.Member.Role.Reads() || c.by.list.Rivals.Overlaps(c.ids):
		case c.ids.Has(ids.At(ids.From)):
			copies = append(copies, c)
		case ids.Has(c.ids.At(c.ids.From)):
			to = min(to, c.ids.From-1)
		}
	}
	if len(copies) == 0 {
		return nil, to
	}
	to = min(ids.To, reachOf(copies, min(len(copies), event.SafeCopies)))
	for _, c := range copies {
		if c.ids.To >= to {
			holders = append(holders, c.by.session)
		}
	}
	return holders, to
}

// appendPiece joins a piece to the last one if three holders carry both, or all of their holders do.
func appendPiece(pieces []Piece, next Piece) []Piece {
	if len(pieces) == 0 {
		return append(pieces, next)
	}
	last := &pieces[len(pieces)-1]
	both := slices.DeleteFunc(slices.Clone(last.Holders), func(c *clients.Session) bool { return !slices.Contains(next.Holders, c) })
	enough := min(max(len(last.Holders), len(next.Holders)), event.SafeCopies)
	if len(both) < enough || last.At.Term != next.At.Term || last.At.To+1 != next.At.From {
		return append(pieces, next)
	}
	last.At.To, last.Holders = next.At.To, both
	return pieces
}
