package clinic

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// This file says whose silence matters to a patient: that of their ward's phones, and of others that have lately had them.

// mostAttendants is how many phones are named for a patient, and how many wards. Any others are remembered together.
const mostAttendants = abridge.AuthorsKept

// These keys stand for every phone that is not named, and for every ward.
const (
	otherPhones event.PhoneID = 0
	anyWard                   = ""
)

// Attendants are those who may give a patient a dose, besides the phones of their ward. Times are in Unix milliseconds.
type Attendants struct {
	Phones    map[event.PhoneID]int64 // when each last recorded care, other than an observation
	Observers map[event.PhoneID]int64 // when each last recorded an observation
	Left      map[string]int64        // when the patient last left each ward, by its stays.WardKey
	Anyone    bool                    // they are in no ward that has a phone
}

// attendants goes by the patient's outline.
func (p person) attendants(sum Summary) Attendants {
	site := p.family.site
	unstaffed := func(ward string) bool { return ward == "" || site.Staffed != nil && !site.Staffed(ward) }
	a := Attendants{Phones: map[event.PhoneID]int64{}, Observers: map[event.PhoneID]int64{}, Left: map[string]int64{}, Anyone: unstaffed(sum.Place.Ward)}
	var movedOn, corrected int64
	for _, r := range slices.Backward(p.History) {
		a.note(r)
		at := latestTime(r)
		if r.Kind == record.KindCorrection {
			corrected = max(corrected, at)
		}
		if r.Kind != record.KindMove && r.Kind != record.KindRegister || stays.PlaceOf(r).Ward == "" {
			continue
		}
		left := movedOn
		if r.Struck && left == 0 { // its ward had the patient until it was struck
			left = corrected
		}
		noteLatest(a.Left, stays.WardKey(stays.PlaceOf(r).Ward), left)
		movedOn = at
	}
	for _, d := range slices.Backward(p.stays.Departures(site)) {
		ward := stays.WardKey(d.Ward)
		if unstaffed(d.Ward) {
			ward = anyWard
		}
		noteLatest(a.Left, ward, latestTime(d.By))
	}
	return a
}

// TakeObservation counts the author of one more, which costs far less than folding the chart again.
func (a *Attendants) TakeObservation(r *record.Record) {
	observers := make(map[event.PhoneID]int64, len(a.Observers)+1)
	maps.Copy(observers, a.Observers) // a family's summaries share the old one
	a.Observers = observers
	a.note(r)
}

func (a *Attendants) note(r *record.Record) {
	switch {
	case r.ByOutsider():
	case record.Observation(r.Kind):
		noteLatest(a.Observers, r.ID.Phone, latestTime(r))
	default:
		noteLatest(a.Phones, r.ID.Phone, latestTime(r))
	}
}

// ToCall gives the summary by which a dose's form chooses whom to call. To call every observer would take too much of a busy
// channel, and the silence of any is soon noticed. So it keeps at most the latest, who may still be at the bedside.
func (sum Summary) ToCall(latestObserver bool) Summary {
	var latest int64
	for _, at := range sum.Attendants.Observers {
		latest = max(latest, at)
	}
	sum.Attendants.Observers = maps.Clone(sum.Attendants.Observers)
	maps.DeleteFunc(sum.Attendants.Observers, func(phone event.PhoneID, at int64) bool {
		return !latestObserver || at < latest || phone == otherPhones
	})
	return sum
}

func latestTime(r *record.Record) int64 { return max(r.Written(), r.Entry.Stamped*1000) }

// noteLatest puts a time under its key or, once there are too many of those, under the zero key.
func noteLatest[K comparable](times map[K]int64, key K, at int64) {
	if _, known := times[key]; !known && len(times) >= mostAttendants {
		key = *new(K)
	}
	if at > times[key] {
		times[key] = at
	}
}

// silentFrom is when a silence began. Knew is no guide to that, since it moves on with each gap in the watch.
// If a phone's is not known, as after a rebuild, it is taken to be as long ago as a dose matters.
func silentFrom(s silence.Silence) int64 {
	if s.Phone != 0 && s.Heard == 0 {
		return s.Knew - record.DoseMatters.Milliseconds()
	}
	return cmp.Or(s.Heard, s.Knew)
}

// attendedBy reports whether a phone had lately cared for the patient when it fell silent.
func (a *Attendants) attendedBy(s silence.Silence) bool {
	last := max(cmp.Or(a.Phones[s.Phone], a.Phones[otherPhones]), cmp.Or(a.Observers[s.Phone], a.Observers[otherPhones]))
	return last != 0 && silentFrom(s)-last < record.DoseMatters.Milliseconds()
}

// Narrowed leaves out of a doubt the silences of phones that have had nothing to do with the patient.
func (sum Summary) Narrowed(d record.Doubt) record.Doubt {
	d.Silences = slices.DeleteFunc(slices.Clone(d.Silences), func(s silence.Silence) bool {
		if s.Held != (event.Entity{}) {
			return !HeldOrLost(sum.Chains, s)
		}
		return !sum.Concerns(s)
	})
	return d
}

// Concerns reports whether a silent phone could have given the patient a dose.
func (sum Summary) Concerns(s silence.Silence) bool {
	a := sum.Attendants
	left := max(a.Left[stays.WardKey(s.Ward)], a.Left[anyWard])
	wasThere := sum.InWard(s.Ward) || left > silentFrom(s)-record.CloseCare.Milliseconds()
	return s.Ward == "" || wasThere || a.Anyone || a.attendedBy(s)
}

// ConcernsAny gives a function that is Concerns for any of some patients. It is quick to call for each phone of a site,
// since most of those share a ward and a time.
func ConcernsAny(patients []*Summary) func(silence.Silence) bool {
	byPlace := map[silence.Silence]bool{}
	return func(s silence.Silence) bool {
		from := silentFrom(s)
		anyOfWard := silence.Silence{Ward: s.Ward, Knew: from - from%time.Minute.Milliseconds()}
		if _, known := byPlace[anyOfWard]; !known {
			byPlace[anyOfWard] = slices.ContainsFunc(patients, func(p *Summary) bool { return p.Concerns(anyOfWard) })
		}
		return byPlace[anyOfWard] || slices.ContainsFunc(patients, func(p *Summary) bool { return p.Attendants.attendedBy(s) })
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

// MayHoldMore gives the silences of the phones that may hold records of a patient, given the whole timeline. Time alone ends none.
func (sum Summary) MayHoldMore(timeline []*record.Record, silences []silence.Silence) []silence.Silence {
	if len(silences) == 0 {
		return nil
	}
	first, last := int64(math.MaxInt64), int64(0)
	for _, r := range timeline {
		first, last = min(first, r.NoLaterThanStamp(r.Written())), max(last, latestTime(r))
	}
	return slices.DeleteFunc(slices.Clone(silences), func(s silence.Silence) bool {
		longGone := !sum.InCare() && silentFrom(s)-last >= record.DoseMatters.Milliseconds()
		return !s.OfPhones() || !sum.Concerns(s) || longGone || first > drugs.MayKnowUntil(s)
	})
}
