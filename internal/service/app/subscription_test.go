package app

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

func TestASubscriptionThatStandsIsTheOneThatWouldBeWorkedOut(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 1)), newTestSite(t, 1024)
			s.enrol("other", "B")
			a := s.enrol("nurse", "A")
			stood := 0
			compare := func() {
				a.mu.Lock()
				defer a.mu.Unlock()
				if !a.subscriptionStands() {
					return
				}
				stood++
				want := a.neededPatients()
				for _, chart := range a.urgentCharts() {
					want[chart] = true
				}
				if !maps.Equal(a.subscription.charts, want) {
					t.Fatalf("seed %d: it stands with %v, and not %v", seed, a.subscription.charts, want)
				}
			}
			for range 60 {
				key, other := fmt.Sprint("P-", random.IntN(12)), fmt.Sprint("P-", 12+random.IntN(6))
				kind := []string{"register", "register", "move", "move", "discharge", "note", "merge"}[random.IntN(7)]
				body := fmt.Sprintf(`{"ward":%q}`, []string{"A", "A", "B"}[random.IntN(3)])
				switch {
				case kind == record.KindMerge:
					s.write(patient(key), kind, fmt.Sprintf(`{"into":%q}`, other), patient(other))
				case random.IntN(2) == 0:
					s.write(patient(key), kind, body)
				default:
					a.write(key, kind, `"body":`+body)
				}
				for range 6 {
					compare()
					a.use(time.Second, onScreen)
				}
			}
			if stood < 300 {
				t.Errorf("seed %d: it stood at only %d looks of 360", seed, stood)
			}
		})
	}
}

// A turn of work after a record has changed some line, with a server.
func BenchmarkKeepSubscribed(b *testing.B) {
	for _, patients := range []int{30, 1000} {
		a := &App{board: &board{Lines: map[event.Entity]line{}, subscribed: true}, subscription: subscription{served: true}}
		for n := range patients {
			chart := patient(fmt.Sprint("P-", n))
			a.board.Lines[chart] = line{Patient: &clinic.Summary{Records: 1, Chains: []event.Entity{chart}}}
			a.behind.ourPatients = append(a.behind.ourPatients, chart)
		}
		a.behind.ours = map[event.Entity]bool{}
		a.subscription.charts, a.subscription.listed = a.neededPatients(), a.behind.ourPatients
		b.Run(fmt.Sprint(patients, " stands"), func(b *testing.B) {
			for b.Loop() {
				a.subscriptionStands()
			}
		})
		b.Run(fmt.Sprint(patients, " worked out"), func(b *testing.B) {
			for b.Loop() {
				_ = maps.Equal(a.neededPatients(), a.subscription.charts)
			}
		})
	}
}
