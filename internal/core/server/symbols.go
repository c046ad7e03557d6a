package server

import (
	"slices"

	"lifeboat/internal/core/planner"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// symbolSpans is what a phone is asked for, to get a piece. A page that was sealed in parts has several blocks, and a
// phone's symbols of a page are taken only once, so all of them come together. Large bodies come only as they are needed.
func symbolSpans(piece planner.Piece) event.Spans {
	if piece.Layer == share.Large {
		return piece.Spans
	}
	return event.Spans{piece.Page()}
}

// takeSymbols piles up the shares that a phone was asked for, and reports whether any was new.
func (s *Server) takeSymbols(from *holder, piece planner.Piece, shares []share.Share) (added bool) {
	const mostBlocks = 2 * maxPageBytes / run.LargeBody // of one page, if it is all large bodies and has been sealed twice
	for _, sh := range shares[:min(len(shares), mostBlocks)] {
		if sh.Block.Layer == piece.Layer && symbolSpans(piece).Overlaps(sh.Block.Span) && !s.history.Void.Overlaps(sh.Block.Span) {
			added = s.pile.Add(s.now.Mono, from.Phone, sh, s.roster) || added
		}
	}
	s.surveyDue = s.surveyDue || added && len(s.stranded(piece.Page())) > 0
	s.surveyDue = s.surveyDue || piece.Layer == share.Large && !added // others of them may be had as plain copies
	return added
}

// symbolBytes is about the size of the answer to a piece that is symbols, or zero until others of its block have come.
// At a large site a phone has only a few kilobytes of each page.
func (s *Server) symbolBytes(piece planner.Piece) int {
	if !piece.Coded() || piece.Layer == share.Large || s.pile.Suspect(piece.Page(), piece.Layer) {
		return 0
	}
	return piece.Count * s.pile.Width(piece.Page(), piece.Layer)
}

// askedTooLittle reports whether symbols were asked for with no proofs, and their page has come to need them since.
// That is no fault of the phone's, so it must be asked again.
func (s *Server) askedTooLittle(u *upload) bool {
	return u.piece.Coded() && !u.proofs && s.pile.Suspect(u.piece.Page(), u.piece.Layer)
}

func (s *Server) hasEssentialsOf(block share.Block) bool {
	return slices.ContainsFunc(s.runStore.InPage(block.Span.Page()), func(it runstore.Item) bool {
		return it.Seal == block.Seal && it.Parts.Has(share.Essentials.Parts())
	})
}

// stranded is a page's blocks of other bodies that have enough symbols, and whose own essentials have not come.
func (s *Server) stranded(page event.Span) []share.Block {
	return slices.DeleteFunc(s.pile.Full(), func(block share.Block) bool {
		return block.Layer != share.Rest || !page.Covers(block.Span) || s.hasEssentialsOf(block)
	})
}

// decodeSymbols starts on the blocks that have enough, and writes out the symbols that are waiting for more phones.
func (s *Server) decodeSymbols() {
	s.pile.Park(s.now.Mono)
	for _, block := range s.pile.Full() {
		if s.decoding >= s.cfg.Workers {
			return
		}
		if block.Layer == share.Rest && !s.hasEssentialsOf(block) {
			continue
		}
		if decode := s.pile.Decoder(block); decode != nil {
			s.decoding++
			s.later(func() func() {
				r, err := decode()
				return func() { s.decoded(block, r, err) }
			})
		}
	}
}

// decoded keeps a block's run if its seal is good. The seal is the proof, as it is for a plain copy.
func (s *Server) decoded(block share.Block, r run.Run, err error) {
	s.decoding--
	if err == nil && !s.history.Genuine(r) {
		err = share.ErrSpoiled
		if s.history.EverSealed(r) {
			s.coded.sealedLate = s.coded.sealedLate.Union(event.Spans{block.Span})
		}
	}
	s.pile.Decoded(block, err)
	if err == nil {
		_, _ = s.keep(r) // if its index has gone meanwhile, the page is fetched again
	} else {
		s.surveyDue = true
	}
	s.planner.Review(block.Span.Page())
	s.decodeSymbols() // or, until the next Drain, a reader could be told of gaps
	s.transfers.Wake()
}
