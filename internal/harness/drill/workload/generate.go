package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"lifeboat/internal/model/event"
)

// LeadInS is how long before t = 0 the history gives way to the steady rate.
const LeadInS = 600

// Params describes a generated workload. The same Params always give the same events.
type Params struct {
	Seed         uint64
	Events       int // spread over the history, before the lead-in
	HistoryHours float64
	WritesPerS   float64 // from the lead-in to RunS
	RunS         float64
	Phones       int
	Newcomers    int // of the phones, those that take a leaver's place, and so add no beds
	Wards        int
	Photos       Photos // in addition to the events
	// Able says whether a phone can write at a time. If it is nil, all can.
	Able func(phone int, t float64) bool
}

// A Period is the seconds from one time up to another.
type Period struct{ From, To float64 }

// Has reports whether t is in the period.
func (p Period) Has(t float64) bool { return p.From <= t && t < p.To }

// Generate plays a field hospital's days: see the site type.
func Generate(p Params) Source {
	return func(yield func(Event, error) bool) {
		g := generator{Params: p, random: rand.New(rand.NewPCG(p.Seed, 0x776f726b))}
		g.site = newSite(g.random, p.Phones, p.Phones-p.Newcomers, p.Wards)
		camera := newCamera(p)
		for t := range g.times {
			if !camera.shootUntil(t, &g, yield) {
				return
			}
			t = toMillisecond(t)
			if phone, ok := g.author(g.random, t); ok && !yield(g.event(phone, t, g.site.write(phone, t)), nil) {
				return
			}
		}
		camera.shootUntil(p.RunS, &g, yield)
	}
}

func toMillisecond(t float64) float64 { return math.Round(t*1000) / 1000 }

type generator struct {
	Params
	random *rand.Rand
	site   *site
	line   int
	text   []byte
}

// times yields Poisson arrivals: exactly Events of them in the history, then at the steady rate.
func (g *generator) times(yield func(float64) bool) {
	before := max(g.HistoryHours*3600-LeadInS, 1)
	for left := g.Events; left > 0; left-- {
		before *= math.Pow(g.random.Float64(), 1/float64(left)) // the earliest of the uniform draws that are left
		if !yield(-LeadInS - before) {
			return
		}
	}
	for t := float64(-LeadInS); g.WritesPerS > 0; {
		t += g.random.ExpFloat64() / g.WritesPerS
		if t >= g.RunS || !yield(t) {
			return
		}
	}
}

// author picks who writes at t. It fails only if no phone can.
func (g *generator) author(random *rand.Rand, t float64) (int, bool) {
	can := func(phone int) bool { return g.Able == nil || g.Able(phone, t) }
	// After the draws comes a search, for when hardly any phone can. It favours some phones, so it must be rare.
	draws := 16 * g.Phones / max(1, g.Phones-g.Newcomers)
	phone := 0
	for try := range draws + g.Phones {
		phone++
		if try < draws {
			phone = random.IntN(g.Phones)
		}
		if can(phone % g.Phones) {
			return phone % g.Phones, true
		}
	}
	return 0, false
}

func (g *generator) event(phone int, t float64, w event.Write) Event {
	b := strconv.AppendInt(append(g.text[:0], `{"phone":`...), int64(phone), 10)
	b = strconv.AppendFloat(append(b, `,"t":`...), t, 'f', -1, 64)
	b = appendEntity(append(b, ','), w.Entities[0])
	b = append(append(append(b, `,"kind":"`...), w.Kind...), '"')
	if len(w.Entities) > 1 {
		b = append(appendEntity(append(b, `,"also":[{`...), w.Entities[1]), `}]`...)
	}
	g.text = append(append(append(b, `,"body":`...), w.Body...), '}')
	g.line++
	w.Body = slices.Clone(w.Body)
	return Event{Line: g.line, Phone: phone, T: t, Write: w, Text: slices.Clone(g.text)}
}

func appendEntity(b []byte, e event.Entity) []byte {
	b = append(append(b, `"type":"`...), e.Type...)
	return append(append(append(b, `","key":"`...), e.Key...), '"')
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
