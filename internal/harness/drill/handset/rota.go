package handset

import (
	"math"
	"math/rand/v2"

	"lifeboat/internal/harness/drill/scenario"
)

// Times in seconds.
const (
	WakeS       = 30  // what a sleeping phone gets for a sync or a write
	dozeEvery   = 900 // between the wakings of a dozing phone
	screenCycle = 600 // a screen is on for its share of each cycle
)

// A Rota says when a phone is awake, faults and its own writes aside. It depends only on the scenario.
type Rota struct {
	scenario *scenario.Scenario
	phone    int
	// Where in each cycle the phone starts, from 0 to 1.
	screen, wake float64
}

// RotaOf is one phone's rota. Screens are spread evenly, so that the scenario's share is on at every moment.
func RotaOf(s *scenario.Scenario, phone int) Rota {
	_, screen := math.Modf(float64(phone)*math.Phi + rand.New(rand.NewPCG(s.Seed, 0)).Float64())
	return Rota{scenario: s, phone: phone, screen: screen, wake: rand.New(rand.NewPCG(s.Seed, uint64(phone)+1)).Float64()}
}

// Away reports whether the phone is off the site at t.
func (r Rota) Away(t float64) bool { return r.scenario.Presence(r.phone, t) == scenario.Away }

// Awake reports whether the phone is awake at t, and if so whether that is only for a sync.
func (r Rota) Awake(t float64) (awake, toSync bool) {
	wakes := r.scenario.Sync.Background && !r.scenario.RunsQuietMode(r.phone) // or else its own timer wakes it
	switch presence, sync := r.scenario.Presence(r.phone, t), r.scenario.Sync; {
	case presence == scenario.Away:
		return false, false
	case presence == scenario.Dozing:
		awake = wakes && into(t, dozeEvery, r.wake) < WakeS
	case r.scenario.Phones.Powered.Has(r.phone), into(t, screenCycle, r.screen) < screenCycle*sync.ScreenOnShare:
		return true, false
	default:
		awake = wakes && into(t, sync.PeriodS, r.wake) < WakeS
	}
	return awake, awake
}

// NextWaking is a time from one time to another, within seconds of the first, at which the phone is awake.
func (r Rota) NextWaking(from, to float64) (t float64, ok bool) {
	for t = from; t <= to; t += WakeS / 3 {
		if awake, _ := r.Awake(t); awake {
			return t, true
		}
	}
	return 0, false
}

// SyncDue reports whether the phone's turn to sync falls after one time and no later than another.
func (r Rota) SyncDue(after, by float64) bool {
	return into(by, r.scenario.Sync.PeriodS, r.wake) < by-after
}

// into is how far t is into a cycle that starts at the given share of its length.
func into(t, cycle, start float64) float64 {
	turns := t/cycle - start
	return (turns - math.Floor(turns)) * cycle
}
