package report

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestLeadsAgreeWithAskingEachPhoneAboutEachHole(t *testing.T) {
	const phones, holes, charts = 70, 60, 25
	random := rand.New(rand.NewPCG(1, 2))
	at := func(n int) event.Position { return event.Position{Term: event.Term(1 + n/30), Seq: uint32(1 + n%30)} }
	for range 50 {
		s := &Snapshot{}
		for i := range phones {
			a := Absentee{Member: roster.Member{Phone: event.PhoneID(i + 1), Label: fmt.Sprint(i)}, Heard: random.IntN(2) == 0}
			for n := range holes {
				if random.IntN(phones) < i {
					a.Whole = a.Whole.Extend(at(n).Span())
				}
			}
			s.absent = append(s.absent, a)
		}
		search := newSearch(s)
		var lacking [charts][]event.Entry
		for n := range holes {
			hole := event.Entry{Position: at(n)}
			hole.ID.Phone = event.PhoneID(1 + random.IntN(phones))
			lacking[n%charts] = append(lacking[n%charts], hole)
		}
		for _, page := range (event.Spans{{Term: 1, From: 1, To: 30}, {Term: 2, From: 1, To: 30}}).Pages() {
			for chart := range lacking { // as a decoded page gives them
				for _, hole := range lacking[chart] {
					if page.Covers(hole.Position.Span()) {
						search.lacks(chart, &hole, true)
					}
				}
			}
		}
		got := map[string]int{}
		for _, lead := range search.leads(nil) {
			got[lead.Name] = lead.Completes
		}
		for _, a := range s.absent {
			lacks := func(e event.Entry) bool { return !a.Whole.Has(e.Position) && (a.Heard || e.ID.Phone != a.Phone) }
			want := 0
			for _, chart := range lacking {
				if !slices.ContainsFunc(chart, lacks) {
					want++
				}
			}
			if got[a.Label] != want {
				t.Fatalf("phone %s completes %d charts, not %d", a.Label, want, got[a.Label])
			}
		}
	}
}
