package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"lifeboat/internal/model/event"
)

const (
	bedsPerPhone  = 3
	ownWardShare  = 0.88 // of an author's writes
	ownStaffShare = 0.85 // phones are shared, so the giver of care is not always the owner
	bloodShare    = 0.02
	usualStay     = 200 // the median number of writes about a patient in an average bed
)

// A site is a field hospital. Its beds differ widely in how much care they need, so a few patients get much of the
// writing. A patient is registered, triaged, cared for and discharged, and then the bed takes the next.
type site struct {
	random   *rand.Rand
	beds     [][]*patient // by ward; nil is an empty bed
	need     []float64    // the running total of each bed's share of a ward's writes
	staff    []string     // by phone
	units    []*unit
	admitted int
	body     body
}

type patient struct {
	event.Entity
	ward, bed int
	written   int
	stay      int // writes until discharge
	drugs     []drug
	signs     [len(signs)]float64
}

func newSite(random *rand.Rand, phones, posts, wards int) *site {
	s := &site{random: random, beds: make([][]*patient, wards), body: body{random: random}}
	total := 0.0
	for bed := range max(bedsPerPhone*posts/wards, 4) {
		total += 1 / float64(bed+1)
		s.need = append(s.need, total)
	}
	for ward := range s.beds {
		s.beds[ward] = make([]*patient, len(s.need))
	}
	for range phones {
		s.staff = append(s.staff, s.body.phrase("staff"))
	}
	return s
}

// write is the next thing that a phone records. Its Body is valid until the next call.
func (s *site) write(phone int, t float64) event.Write {
	ward := phone % len(s.beds)
	if s.random.Float64() >= ownWardShare {
		ward = s.random.IntN(len(s.beds))
	}
	bed, _ := slices.BinarySearch(s.need, s.random.Float64()*s.need[len(s.need)-1])
	s.body.begin(t)
	w := s.attend(ward, bed)
	if s.random.Float64() >= ownStaffShare {
		s.body.text("by", pick(s.random, s.staff))
		s.body.text("recorder", s.staff[phone])
	}
	w.Body = s.body.end()
	return w
}

func (s *site) attend(ward, bed int) event.Write {
	p := s.beds[ward][bed]
	if p == nil {
		p = s.admit(ward, bed)
	}
	var kind string
	p.written++
	switch {
	case p.written == 1:
		kind = s.register(p)
	case p.written == 2:
		kind = s.triage(p)
	case p.written >= p.stay:
		s.beds[ward][bed] = nil
		kind = s.discharge()
	case s.random.Float64() < bloodShare:
		return s.blood(p)
	default:
		kind = s.care(p)
	}
	return event.Write{Entities: []event.Entity{p.Entity}, Kind: kind}
}

func (s *site) admit(ward, bed int) *patient {
	s.admitted++
	relativeNeed := float64(len(s.need)) / s.need[len(s.need)-1] / float64(bed+1)
	const prime = 9_999_991 // wristband numbers look random, and never repeat
	p := &patient{
		Entity: event.Entity{Type: "patient", Key: fmt.Sprintf("P-%07d", int64(s.admitted)*6_180_339%prime)},
		ward:   ward,
		bed:    bed + 1,
		stay:   6 + int(usualStay*relativeNeed*math.Exp(s.random.NormFloat64())),
	}
	for i, sign := range signs {
		p.signs[i] = sign.usual + 2*sign.step*s.random.NormFloat64()
	}
	s.beds[ward][bed] = p
	return p
}
