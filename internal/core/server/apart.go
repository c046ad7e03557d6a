package server

import (
	"slices"

	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// onlyNames is the large bodies that a phone has in no form, and whose safety therefore cannot rest on it.
func (s *Server) onlyNames(h *holder) event.Spans {
	return s.runStore.Apart().Minus(h.Holdings.Whole).Minus(h.Duty).Minus(notes(h).otherShares.Spans()).Minus(h.Shares.Layer(share.Large))
}

// readsLarge reports whether a holder is sent large bodies that it has no duty to keep.
func readsLarge(h *holder) bool { return h.Mirror != nil || notes(h).keepsAll }

// namingLarge is some sources with each large body cut down to its index, from which a chart can say that it lacks it.
func namingLarge(from []delivery.Source) (named []delivery.Source) {
	for _, src := range from {
		named = append(named, delivery.Source{Quick: src.Quick, Runs: func() ([]run.Run, error) {
			runs, err := src.Runs()
			runs = slices.Clone(runs)
			for i, r := range runs {
				if runstore.ItemOf(r).IsLarge() {
					runs[i] = r.Only(run.Index)
				}
			}
			return runs, err
		}})
	}
	return named
}

// wantedLarge is the newest large bodies that a holder which reads them has room for and lacks, oldest first. Those of
// the page that is being filled go with it.
func (s *Server) wantedLarge(h *holder, room int64) (wanted []runstore.Item) {
	if !readsLarge(h) {
		return nil
	}
	filling, _ := s.ledger.Filling()
	for _, it := range slices.Backward(s.runStore.Large()) {
		// Twice its size is allowed for, since a phone that is nearly full would prune it and be sent it again.
		if room -= 2 * int64(it.Size); room < 0 && h.Mirror == nil {
			break
		}
		if !h.Holdings.Whole.Covers(it.Span) && it.Span.Page() != filling {
			wanted = append(wanted, it)
		}
	}
	slices.Reverse(wanted)
	return wanted
}
