package clinic

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// This file says whose silence matters to a patient: that of their ward's phones, and of others that have lately had them.

// mostAttendants is how many phones are remembered for a patient, and how many wards.
const mostAttendants = 8

// Attendants are those who may give a patient a dose, besides the phones of their ward. Times are in Unix milliseconds.
type Attendants struct {
	Phones map[event.PhoneID]int64 // when each last recorded care, other than an observation
	Left   map[string]int64        // when the patient last left each ward, by its stays.WardKey
	Anyone bool                    // they are in no ward that has a phone
}

// attendants goes by the patient's outline.
func (p person) attendants(sum Summary) Attendants {
	a := Attendants{Phones: map[event.PhoneID]int64{}, Left: map[string]int64{}}
	staffed := p.family.site.Staffed
	a.Anyone = sum.Place.Ward == "" || staffed != nil && !staffed(sum.Place.Ward)
	var movedOn int64
	for _, r := range slices.Backward(p.History) {
		if record.Observation(r.Kind) {
			continue
		}
		at := max(r.Written(), r.Entry.Stamped*1000)
		if _, known := a.Phones[r.ID.Phone]; !known && !r.ByOutsider() && len(a.Phones) < mostAttendants {
			a.Phones[r.ID.Phone] = at
		}
		if r.Kind != record.KindMove && r.Kind != record.KindRegister || stays.PlaceOf(r).Ward == "" {
			continue
		}
		if ward := stays.WardKey(stays.PlaceOf(r).Ward); movedOn > a.Left[ward] && len(a.Left) < mostAttendants {
			a.Left[ward] = movedOn
		}
		movedOn = at
	}
	return a
}

// AttendedBy reports whether a phone had lately cared for the patient, at some time.
func (a Attendants) AttendedBy(phone event.PhoneID, at int64) bool {
	last, known := a.Phones[phone]
	return known && at-last < record.DoseMatters.Milliseconds()
}

// Narrowed leaves out of a doubt the silences of phones that have had nothing to do with the patient.
func (sum Summary) Narrowed(d record.Doubt) record.Doubt {
	d.Silences = slices.DeleteFunc(slices.Clone(d.Silences), func(s silence.Silence) bool {
		if s.Held != (event.Entity{}) {
			return !record.AwaitsReview(sum.Chains, s)
		}
		return !sum.Concerns(s)
	})
	return d
}

// Concerns reports whether a silent phone could have given the patient a dose.
func (sum Summary) Concerns(s silence.Silence) bool {
	a := sum.Attendants
	wasThere := sum.InWard(s.Ward) || a.Left[stays.WardKey(s.Ward)] > s.Knew-record.CloseCare.Milliseconds()
	return s.Ward == "" || wasThere || a.Anyone || a.AttendedBy(s.Phone, s.Knew)
}

// ConcernsAny gives a function that is Concerns for any of some patients. It is quick to call for each phone of a site,
// since most of those share a ward and a time.
func ConcernsAny(patients []*Summary) func(silence.Silence) bool {
	byPlace := map[silence.Silence]bool{}
	return func(s silence.Silence) bool {
		anyOfWard := silence.Silence{Ward: s.Ward, Knew: s.Knew - s.Knew%time.Minute.Milliseconds()}
		if _, known := byPlace[anyOfWard]; !known {
			byPlace[anyOfWard] = slices.ContainsFunc(patients, func(p *Summary) bool { return p.Concerns(anyOfWard) })
		}
		return byPlace[anyOfWard] || slices.ContainsFunc(patients, func(p *Summary) bool { return p.Attendants.AttendedBy(s.Phone, s.Knew) })
	}
}

// Doubted gives the summary's drugs, allowing for what its holder may lack.
func (sum Summary) Doubted(d record.Doubt) drugs.Brief { return sum.Brief.Doubted(sum.Narrowed(d)) }

// site is the one that the patient is folded by, with only the doubt that bears on them.
func (p person) site() record.Site {
	site := p.family.site
	if slices.ContainsFunc(site.Doubt.Silences, func(s silence.Silence) bool { return s.Ward != "" || s.Held != event.Entity{} }) {
		sum, _ := Site(site).outline(p)
		sum.Attendants = p.attendants(sum)
		site.Doubt = sum.Narrowed(site.Doubt)
	}
	return site
}

// AwaitsPhone reports whether one of the patient's orders is in doubt until a silent phone is heard.
func (p *Patient) AwaitsPhone() bool {
	return slices.ContainsFunc(p.Orders, func(o drugs.Order) bool { return o.UnknownWhy == drugs.WhyUnheard })
}
