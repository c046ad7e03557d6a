package judge

import (
	"slices"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
)

// A caughtUpClaim is a status of caught-up that was given during the run.
type caughtUpClaim struct {
	since   Mark // when its server started
	events  int
	unheard []string
}

// checkCaughtUp holds each such claim against the phones that it does not list as unheard. A server that has heard a phone
// knows of every position up to that phone's last receipt, and may not say caught-up while it lacks one.
func (t *trial) checkCaughtUp(claims []caughtUpClaim) {
	starts := map[Mark]*receipts{}
	for _, claim := range claims {
		if starts[claim.since] == nil {
			starts[claim.since] = t.receiptsBefore(claim.since)
		}
		due := starts[claim.since].shownBy(func(phone int) bool {
			_, unheard := slices.BinarySearch(claim.unheard, scenario.PhoneName(phone))
			return !unheard
		})
		if claim.events < due {
			t.fault(&t.FalseClaims, "a server said caught-up with %d events, when the phones that it did not list as unheard showed %d", claim.events, due)
		}
	}
}

// receipts are those that phones had been given by some moment.
type receipts struct {
	last      map[event.Term]map[int]uint32 // by phone; only for those that every roster lists, and whose disks were never harmed
	recovered map[event.Term][]uint32       // of all the writes that are in the export, in order
}

func (t *trial) receiptsBefore(mark Mark) *receipts {
	r := &receipts{last: map[event.Term]map[int]uint32{}, recovered: map[event.Term][]uint32{}}
	counts := make([]bool, len(t.Phones))
	for _, phone := range t.Founders {
		counts[phone] = t.Phones[phone].Life == 0 && !slices.Contains(t.WrittenOff, phone)
	}
	for n := number(1); int(n) < len(t.Writes); n++ {
		w := &t.Writes[n]
		at := w.Position
		if w.Receipt == 0 || w.Receipt > mark || w.Moved || t.exported[n] != at {
			continue
		}
		r.recovered[at.Term] = append(r.recovered[at.Term], at.Seq)
		if r.last[at.Term] == nil {
			r.last[at.Term] = map[int]uint32{}
		}
		if phone := int(w.Phone); counts[phone] {
			r.last[at.Term][phone] = max(r.last[at.Term][phone], at.Seq)
		}
	}
	for _, seqs := range r.recovered {
		slices.Sort(seqs)
	}
	return r
}

// shownBy counts the recovered writes that the receipts of some phones show to exist.
func (r *receipts) shownBy(heard func(phone int) bool) (count int) {
	for term, phones := range r.last {
		var end uint32
		for phone, seq := range phones {
			if seq > end && heard(phone) {
				end = seq
			}
		}
		upToEnd, _ := slices.BinarySearch(r.recovered[term], end+1)
		count += upToEnd
	}
	return count
}
