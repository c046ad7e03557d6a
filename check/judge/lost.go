package judge

import (
	"slices"

	"lifeboat/check/record"
)

// safeCopies is how many phones hold a safe write.
const safeCopies = 3

var (
	endsWhole      = Claim{1, "the run ends with a whole history"}
	safeSurvives   = Claim{1, "a safe write is in the final history"}
	localSurvives  = Claim{1, "a local or stamped write is in the final history, unless its phone was lost"}
	copiedSurvives = Claim{11, "a copied write is in the final history, though its phone and one other were lost"}
	stampDurable   = Claim{1, "a stamped write is on its server's disk after a crash"}
	localDurable   = Claim{1, "after a crash, a local write is on its phone's disk, or is as good as safe"}
	safeDurable    = Claim{1, "after a crash, the phones' disks give a safe write without any two of them"}
	unaltered      = Claim{1, "an event is, byte for byte, the write that was sent"}
)

func judgeFinal(h *history, v *Verdict) {
	finals := h.finals()
	v.hold(endsWhole, len(finals) > 0, "there is no final export")
	for _, s := range finals {
		lines := s.byID()
		for _, w := range h.writes {
			if h.restsOnCopies(w, s.at) {
				v.hold(copiedSurvives, lines[w.id()] != nil, "%v is absent", w)
			}
			if at := h.promisedAt(w); at == 0 || at > s.at {
				continue
			}
			claim := localSurvives
			if w.reached(record.Safe) != 0 {
				claim = safeSurvives
			}
			v.hold(claim, lines[w.id()] != nil, "%v is absent", w)
		}
	}
}

// restsOnCopies reports whether a copied write's phone was destroyed before some time, and was at most the second
// to be lost since the write. Later losses excuse nothing: a story has its next server take the copies first.
func (h *history) restsOnCopies(w *write, by int64) bool {
	if w.reached(record.Copied) == 0 || w.Bar != "" {
		return false
	}
	since := slices.DeleteFunc(slices.Clone(h.losses), func(r record.Record) bool { return r.At < w.sentAt || r.At > by })
	return slices.ContainsFunc(since[:min(len(since), safeCopies-1)], func(r record.Record) bool {
		return r.Fault.Lost == w.who && r.Fault.What == record.Destroyed
	})
}

// judgeServerDisks looks at a server's last term only, as an earlier one may have been on another disk.
func judgeServerDisks(h *history, v *Verdict) {
	for _, s := range h.from(record.ServerDisk) {
		lines := s.byID()
		for _, w := range h.writes {
			at := w.reached(record.Stamped, record.Safe)
			if at != 0 && at < s.at && len(w.positions) > 0 && w.positions[0].Term == s.term {
				v.hold(stampDurable, lines[w.id()] != nil, "%v is not in %v", w, s)
			}
		}
	}
}

func judgePhoneDisks(h *history, v *Verdict) {
	rounds := map[string][]view{}
	for _, s := range h.from(record.PhoneDisk) {
		rounds[s.Round] = append(rounds[s.Round], s)
	}
	for round, disks := range rounds {
		holders := map[string][]string{}
		for _, s := range disks {
			for _, line := range s.Lines {
				holders[line.ID] = append(holders[line.ID], s.Of)
			}
		}
		together := givenWithoutAnyTwo(h, round, len(disks))
		for _, w := range h.writes {
			held := holders[w.id()]
			outlivesTwo := len(held) >= safeCopies || together[w.id()]
			if at := w.reached(record.Safe); at != 0 && at < disks[0].at {
				v.hold(safeDurable, outlivesTwo, "%v is only on %v in round %s", w, held, round)
			} else if at := h.promisedAt(w); at != 0 && at < disks[0].at {
				v.hold(localDurable, outlivesTwo || slices.Contains(held, w.Author), "%v is only on %v in round %s", w, held, round)
			}
		}
	}
}

// givenWithoutAnyTwo is the events that a round's phones give whichever two are left out. It is empty unless every
// pair has been tried.
func givenWithoutAnyTwo(h *history, round string, phones int) map[string]bool {
	sets := map[string]int{}
	for _, s := range h.from(record.AllButTwo) {
		for id := range s.byID() {
			if s.Round == round {
				sets[id]++
			}
		}
	}
	given := map[string]bool{}
	for id, count := range sets {
		given[id] = count == phones*(phones-1)/2
	}
	return given
}
