package referral

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
)

// This file decides whether a file and a chart are of one person. Only a registration that both have can show that: two people
// can have one wristband number and one name, and care can be typed on the wrong chart. Where they cannot, questions.go asks.

// A verdict says how surely a chart is that of a file's patient.
type verdict int

const (
	unrelated verdict = iota
	disputed          // the evidence is mixed, so staff must decide
	joined            // somebody has taken the two people for one, and nothing says otherwise
	described         // the registration of the file's person is on the chart, as its patient's
	identical         // both were opened for one registration
)

// A likeness is what a file or a chart says of whose it is. It names records by their originals.
type likeness struct {
	identity.Identity
	self          string          // the registration of the person whom it is for
	registrations []string        // all that it knows of, from merged wristbands and other sites too
	unregistered  []string        // those that a site has struck
	others        []string        // those of the people whom a site has told this one from
	moved         map[string]bool // the records that a file has withdrawn as another person's
	stands        map[string]bool // whether each record that it knows of does
	// A file of 0.7.0 or earlier names no person, so whatever began its stay stands for them. It may be any of so many arrivals.
	earlier    bool
	candidates int

	// These are a chart's alone.
	described []string // the persons whose details were written on it
	settled   []string // those who were taken in apart from it, and whom staff then merged with it, or who staff said are its patient
}

// compare weighs a file against a chart.
func compare(file, chart likeness) verdict {
	joinedIf := func(sure bool) verdict {
		if sure {
			return joined
		}
		return disputed
	}
	guessed := file.candidates > 1 || chart.candidates > 1
	related := slices.ContainsFunc(file.registrations, chart.knows) || slices.ContainsFunc(chart.registrations, file.knows)
	switch {
	case !related && file.earlier && shareAny(file, chart, slices.Collect(maps.Keys(file.stands))):
		return disputed
	case !related:
		return unrelated
	case file.self == chart.self && !file.struck(file.self) && !chart.struck(chart.self) && !guessed:
		return identical
	case slices.Contains(chart.settled, file.self) && !chart.struck(file.self):
		return joined
	case guessed && toldApart(file, chart), file.denies(chart.self) || slices.ContainsFunc(chart.described, file.denies) || chart.denies(file.self):
		return disputed
	case slices.Contains(chart.described, file.self) && !file.struck(file.self):
		return described
	case toldApart(file, chart):
		return disputed
	case chart.self == "": // it is all struck, and nobody has had the wristband since
		return joinedIf(chart.knows(file.self))
	case file.replaces(chart) || chart.replaces(file):
		return disputed
	}
	return joinedIf(shareAny(file, chart, slices.Concat(file.registrations, chart.registrations)))
}

// toldApart reports whether two have unlike names, or either has a registration that the other knows to be somebody else's.
func toldApart(a, b likeness) bool {
	return identity.UnlikeNames(a.Name, b.Name) || denied(a, b)
}

func denied(a, b likeness) bool {
	return slices.ContainsFunc(a.registrations, b.denies) || slices.ContainsFunc(b.registrations, a.denies)
}

// shareAny reports whether one of some records stands in both.
func shareAny(a, b likeness, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return a.stands[name] && b.stands[name] })
}

func (l *likeness) denies(name string) bool { return l.moved[name] || slices.Contains(l.others, name) }

func (l *likeness) add(name, kind string, stands bool) {
	l.stands[name] = l.stands[name] || stands
	if kind == record.KindRegister {
		l.registrations = append(l.registrations, name)
	}
}

func (l *likeness) unregister(names ...string) {
	for _, name := range names {
		l.add(name, record.KindRegister, false)
		l.unregistered = record.Head(appendNew(l.unregistered, name), mostWristbands)
	}
}

func (l *likeness) knows(name string) bool {
	_, known := l.stands[name]
	return known
}

func (l *likeness) struck(name string) bool { return slices.Contains(l.unregistered, name) }

// replaces reports whether one has struck a registration of the other's. That may have been to type it again, or because
// the wristband is another person's.
func (l *likeness) replaces(other likeness) bool {
	return slices.ContainsFunc(other.registrations, l.struck) || l.knows(other.self) && !l.stands[other.self]
}

// likeness reads a file.
func (c Contents) likeness() likeness {
	l := likeness{self: cmp.Or(c.Cover.Person, record.Original(c.Arrival.Origin)), earlier: c.Cover.Person == "", stands: map[string]bool{}}
	l.Update(c.Arrival.draft())
	l.add(l.self, record.KindRegister, true)
	l.unregister(c.Cover.Unregistered...)
	l.others, l.moved = c.Cover.Others, c.withdrawnAs(whyMoved)
	for name := range c.withdrawnAs(whyStruck) {
		l.add(name, "", false)
	}
	for _, line := range slices.Concat(c.Current, c.History) {
		if !line.withdraws() {
			l.add(cmp.Or(line.draft().Field(fieldPerson), record.Original(line.Origin)), line.Kind, true)
		}
		if c.Cover.Person == "" && introduces(line.draft()) {
			l.candidates++
		}
	}
	return l
}

// fieldPerson is where a file's cover, and each registration that it writes, keep its Person.
const fieldPerson = "referred_person"

// person is original, but gives a file's Person for its cover and its registrations.
func (s siteID) person(r *record.Record) string {
	return cmp.Or(cmp.Or(r.Referred(), r).Field(fieldPerson), s.original(r))
}

// likeness reads a chart, beside those of its relatives.
func (s siteID) likeness(p *clinic.Patient, relatives []*clinic.Patient) likeness {
	l, first := likeness{Identity: p.Identity, stands: map[string]bool{}, moved: map[string]bool{}}, opener(p)
	if first != nil {
		l.self = s.person(first)
		l.add(l.self, record.KindRegister, true)
	}
	for _, r := range p.Timeline {
		name, inner := s.person(r), cmp.Or(r.Referred(), r)
		if !r.IsWithdrawal() {
			l.add(name, inner.Kind, !r.Struck)
		} else if r.Stands() && inner.Field("why") == whyMoved {
			l.moved[name] = true
		}
		if r != inner && first != nil && first.Origin() != "" && first.Field(fieldPerson) == "" && introduces(inner) {
			l.candidates++
		}
		switch describes := inner.Kind == record.KindRegister && (identity.Describes(inner) || inner.Field(record.FieldFirst) != ""); {
		case describes && r == inner && !r.Struck:
			l.described = append(l.described, name)
		case describes && r == inner && !slices.Contains(l.described, name): // or else it is struck as a repeat
			l.unregister(name)
		case describes && len(l.unregistered) > 0 && len(l.described) == 0: // it came with an arrival that is struck
			l.unregister(name)
		case r.Kind == record.KindReferralReceived && r.Stands():
			l.unregister(texts(r, "unregistered")...)
			l.others = record.Tail(appendNew(l.others, texts(r, "others")...), mostWristbands)
			if r.Field(fieldSame) == "true" || slices.ContainsFunc(texts(r, record.FieldMayBe), func(key string) bool { return slices.Contains(p.Keys, key) }) {
				l.settled = append(l.settled, name)
			}
		}
	}
	for _, other := range relatives {
		s.addRelative(&l, other)
	}
	return l
}

// addRelative notes whom staff have told a patient from, and the registration that they had on that wristband, if any.
func (s siteID) addRelative(l *likeness, other *clinic.Patient) {
	for _, r := range other.Timeline {
		if r.Kind != record.KindRegister || !identity.Describes(r) {
			continue
		}
		var was identity.Identity
		if was.Update(r); r.Struck && identity.Retyped(was, l.Identity) && !identity.Retyped(was, other.Identity) {
			l.unregister(s.person(r))
		} else {
			l.others = appendNew(l.others, s.person(r))
		}
	}
}

// sharedWristband gives the one of a chart's that has a registration in common with a file. It still will if a merge is undone.
func (s siteID) sharedWristband(p *clinic.Patient, file likeness) string {
	key := ""
	for _, r := range p.Timeline {
		switch name := s.person(r); {
		case r.Kind != record.KindRegister:
		case name == file.self:
			return r.Key(record.PatientType)
		case file.knows(name):
			key = cmp.Or(key, r.Key(record.PatientType))
		}
	}
	return cmp.Or(key, keyOfChart(p))
}

// introduces reports whether a record is an arrival that says who has come.
func introduces(r *record.Record) bool {
	return r.Kind == record.KindRegister && r.Admits() && identity.Describes(r)
}

func texts(r *record.Record, field string) (all []string) {
	for _, item := range record.Head(r.Get(field).Array(), mostWristbands) {
		all = append(all, item.Str)
	}
	return all
}

// opener gives the first registration that describes somebody, of the wristband that the others were merged into, or else of
// the first to join it. A chart that describes nobody has its first record instead, and one that is all struck has nil.
func opener(p *clinic.Patient) *record.Record {
	timeline := record.History(p.Timeline)
	described := slices.DeleteFunc(timeline.Of(record.KindRegister), func(r *record.Record) bool { return !identity.Describes(r) })
	bands, merges := []string{record.KeyOf(keyOfChart(p))}, timeline.Of(record.KindMerge)
	for i := 0; i < len(bands) && i < mostWristbands; i++ { // the list grows
		if own := slices.IndexFunc(described, func(r *record.Record) bool { return r.Band() == bands[i] }); own >= 0 {
			return described[own]
		}
		for _, merge := range slices.Backward(merges) {
			if from, into := merge.Merged(); record.KeyOf(into) == bands[i] && !slices.Contains(bands, record.KeyOf(from)) {
				bands = slices.Insert(bands, i+1, record.KeyOf(from))
			}
		}
	}
	return firstOfCare(slices.Concat(described, timeline))
}

// firstOfCare gives the first record since the chart was last left with none that stood. It may since have been corrected.
func firstOfCare(timeline record.History) (first *record.Record) {
	for _, r := range timeline {
		if r.Kind == record.KindCorrection {
			first = nil
		} else if r.Movable() {
			if first = cmp.Or(first, r); !r.Struck {
				return first
			}
		}
	}
	return nil
}
