package identity

import (
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A Rival is one of the people whom the registrations of one wristband describe, when they cannot all be one person.
type Rival struct {
	Identity
	Place stays.Place `json:"place"`
	// Records are the registrations, and the records whose authors knew of no other rival.
	Records []event.ID `json:"records"`

	registrations record.History
	agedOn        time.Time // when the age was given
}

// mostRivals keeps a wristband that was used for a whole list of patients quick to fold, and its alert readable.
const mostRivals = 6

// A trait is a field that tells people apart.
type trait struct {
	field string
	of    func(*Identity) *string
	agree func(a, b string) bool // of two values that say something
}

var traits = []trait{
	{"name", func(id *Identity) *string { return &id.Name }, sameName},
	{"sex", func(id *Identity) *string { return &id.Sex }, sameSex},
	{"age", func(id *Identity) *string { return &id.Age }, sameAge},
	{"born", func(id *Identity) *string { return &id.Born }, startAlike},
}

func (t trait) differs(a, b *Identity) bool {
	return t.given(a) && t.given(b) && !t.agree(*t.of(a), *t.of(b))
}

func (t trait) given(id *Identity) bool { return !words.IsUnknown(*t.of(id)) }

// differsFrom reports whether what a registration claims on some day cannot be true of the rival. Where one has only an
// age and the other only a birth, those are compared.
func (rival *Rival) differsFrom(claim *Identity, day time.Time) bool {
	return slices.ContainsFunc(traits, func(t trait) bool { return t.differs(&rival.Identity, claim) }) ||
		otherBaby(rival.Age, rival.agedOn, claim.Age, day) ||
		rival.Age+claim.Born == "" && gainsays(claim.Age, day, rival.Born, false) ||
		rival.Born+claim.Age == "" && gainsays(rival.Age, rival.agedOn, claim.Born, false)
}

// dayOf is when a registration's age was true.
func dayOf(r *record.Record) time.Time { return record.InZone(r.CareTime(), r.Zone) }

// incomparable reports whether two identities each describe somebody, and have no trait in which they could agree or differ.
func incomparable(a, b *Identity) bool {
	var inA, inB bool
	for _, t := range traits {
		if t.given(a) && t.given(b) {
			return false
		}
		inA, inB = inA || t.given(a), inB || t.given(b)
	}
	return inA && inB
}

// arrivesAgain reports whether a registration admits somebody on a rival's wristband, with no discharge since the rival's
// own arrival to account for that.
func (p *Person) arrivesAgain(r *record.Record, rival Rival, discharges record.History) bool {
	earlier := slices.DeleteFunc(slices.Clone(record.Tail(rival.registrations, record.LeastReach)), func(r *record.Record) bool { return !r.Admits() }).Last()
	if !r.Admits() || earlier == nil {
		return false
	}
	return !slices.ContainsFunc(discharges, func(d *record.Record) bool {
		return p.Knowledge.WroteAfter(r, d) && p.Knowledge.WroteAfter(d, earlier) ||
			min(earlier.CareTime(), r.CareTime()) <= d.CareTime() && d.CareTime() < max(earlier.CareTime(), r.CareTime())
	})
}

func wordsOf(name string) []string {
	return strings.FieldsFunc(words.Fold(name), func(r rune) bool { return strings.ContainsRune(" ,.-", r) })
}

// NameKey is the same for two names that have the same words, in any order.
func NameKey(name string) string {
	return strings.Join(slices.Sorted(slices.Values(joinParticles(wordsOf(name)))), " ")
}

// sameName allows for another order of the words, for words that may be joined, and for a name that is only part of the other.
func sameName(a, b string) bool {
	within := func(part, whole []string) bool {
		slices.Sort(whole)
		return !slices.ContainsFunc(part, func(word string) bool {
			_, has := slices.BinarySearch(whole, word)
			return !has
		})
	}
	either := func(a, b []string) bool { return within(a, b) || within(b, a) }
	return either(wordsOf(a), wordsOf(b)) || either(joinParticles(wordsOf(a)), joinParticles(wordsOf(b)))
}

// startAlike allows for a word that is cut short, and for a date of birth that is only a year or a month.
func startAlike(a, b string) bool {
	a, b = words.Fold(a), words.Fold(b)
	return strings.HasPrefix(a, b) || strings.HasPrefix(b, a)
}

func sameSex(a, b string) bool { return startAlike(a, b) || SexOf(a) != "" && SexOf(a) == SexOf(b) }

// Rivals raises the registrations of one wristband that describe different people. Those of two merged wristbands
// are not compared, since whoever merged them has said that they are one person. It is given the discharge that ended
// the last stay, or nil, and a way to put that in words.
func (p *Person) Rivals(in *record.Inbox, end *record.Record, say record.Describer) (rivals []Rival) {
	k := p.Knowledge
	var bands []string
	byBand := map[string]record.History{}
	for _, r := range p.Of(record.KindRegister) {
		byBand[r.Band()] = append(byBand[r.Band()], r)
		if len(byBand[r.Band()]) == 2 {
			bands = append(bands, r.Band())
		}
	}
	discharges := record.Tail(p.Of(record.KindDischarge), record.LeastReach)
	for _, band := range bands {
		found := p.rivalsIn(in.Site, byBand[band], discharges)
		if len(found) < 2 {
			continue
		}
		if len(rivals) >= record.LeastReach {
			in.CutShort = true
			break
		}
		var disputed record.History
		for i := range found {
			disputed = append(disputed, found[i].registrations...)
		}
		p.attribute(k, found)
		p.sharedWristband(in, disputed, end, say)
		rivals = append(rivals, found...)
	}
	return rivals
}

// sharedWristband raises some rivals' registrations. A discharge or a death makes it another alert, which must be
// acknowledged afresh. So does an acknowledgement of the first by someone who had seen that.
func (p *Person) sharedWristband(in *record.Inbox, disputed record.History, end *record.Record, say record.Describer) {
	headline := phrase.Label("alert.sharedWristband", disputed[0].Key(record.PatientType))
	if end == nil {
		in.Raise(record.AlertIdentity, headline, disputed, Particulars)
		return
	}
	first := record.AlertID(record.AlertIdentity, disputed)
	alert := in.Raise(record.AlertIdentity, phrase.Label("alert.oneMayHaveLeft", headline), append(disputed, end), func(r *record.Record) phrase.Phrase {
		if r == end {
			return say(r)
		}
		return Particulars(r)
	})
	alert.Acknowledged = alert.Acknowledged || slices.ContainsFunc(p.Of(record.KindAcknowledge), func(r *record.Record) bool {
		return r.Field("alert") == first && r.GoesBy(end)
	})
}

// rivalsIn sorts one wristband's registrations into as few people as can be. A second arrival in one stay is the same person
// only if something says so.
func (p *Person) rivalsIn(site record.Site, registrations, discharges record.History) (rivals []Rival) {
	claims := identityClaims(p.Knowledge, registrations)
	for _, r := range registrations {
		claim, ok := claims[r]
		if !ok {
			continue
		}
		i := slices.IndexFunc(rivals, func(rival Rival) bool {
			if incomparable(&rival.Identity, claim) {
				return !p.arrivesAgain(r, rival, discharges)
			}
			return !rival.differsFrom(claim, dayOf(r))
		})
		if i < 0 && len(rivals) == mostRivals {
			continue // it is found once some of the others have been split off
		}
		if i < 0 {
			i = len(rivals)
			rivals = append(rivals, Rival{Place: stays.Place{Ward: site.WardOf(r)}})
		}
		rivals[i].take(*claim)
		if claim.Age != "" {
			rivals[i].agedOn = dayOf(r)
		}
		rivals[i].Place = rivals[i].Place.Then(stays.PlaceOf(r))
		rivals[i].registrations = append(rivals[i].registrations, r)
	}
	return rivals
}

// identityClaims gives what each registration says, less the traits that a later one knowingly changed. One that is left
// with no trait has no claim. An arrival changes nothing knowingly, since it says who has come, not who was here.
func identityClaims(k record.Knowledge, registrations record.History) map[*record.Record]*Identity {
	claims := map[*record.Record]*Identity{}
	standing := map[string]record.History{} // by trait
	spelt := map[string]bool{}
	for _, r := range registrations {
		arrival := r.Admits() || !spelt[r.Key(record.PatientType)]
		spelt[r.Key(record.PatientType)] = true
		claim := identityIn(r)
		claims[r] = &claim
		for _, seen := range slices.Concat(record.Tail(standing["born"], record.LeastReach), record.Tail(standing["age"], record.LeastReach)) {
			if arrival || claim.Age+claim.Born == "" || !k.Saw(r, seen) {
				continue
			}
			if gainsays(claim.Age, dayOf(r), claims[seen].Born, true) {
				claims[seen].Born = ""
			}
			if gainsays(claims[seen].Age, dayOf(seen), claim.Born, true) {
				claims[seen].Age = ""
			}
		}
		for _, t := range traits {
			if *t.of(&claim) == "" && !r.Clears(t.field) {
				continue
			}
			if !arrival {
				standing[t.field] = standing[t.field].Without(func(old *record.Record) bool {
					replaced := k.Saw(r, old)
					if replaced {
						*t.of(claims[old]) = ""
					}
					return replaced
				}, record.Reach(len(registrations)))
			}
			standing[t.field] = append(standing[t.field], r)
		}
	}
	for r, claim := range claims {
		if !slices.ContainsFunc(traits, func(t trait) bool { return *t.of(claim) != "" }) {
			delete(claims, r)
		}
	}
	return claims
}

// attribute gives each rival their registrations, and the records whose authors had heard of that rival alone.
func (p *Person) attribute(k record.Knowledge, rivals []Rival) {
	registers := map[*record.Record]int{}
	for i, rival := range rivals {
		for _, r := range rival.registrations {
			registers[r] = i
		}
	}
	for _, r := range p.History {
		i, own := registers[r]
		if !own {
			i = owner(k, r, rivals)
		}
		if i >= 0 && r.Movable() {
			rivals[i].Records = append(rivals[i].Records, r.ID)
		}
	}
}

// owner gives the index of the only rival whom a record's author had heard of, or -1.
func owner(k record.Knowledge, r *record.Record, rivals []Rival) int {
	heardOf := func(rival Rival) bool {
		return slices.ContainsFunc(record.Head(rival.registrations, record.LeastReach), func(first *record.Record) bool { return k.WroteAfter(r, first) })
	}
	i := slices.IndexFunc(rivals, heardOf)
	if slices.ContainsFunc(rivals[i+1:], heardOf) {
		return -1
	}
	return i
}

// EitherOf names all the rivals, so that nothing shows one's name with another's age.
func EitherOf(rivals []Rival) (either Identity) {
	for _, t := range traits {
		var values []string
		for _, rival := range rivals {
			values = append(values, *t.of(&rival.Identity))
		}
		if slices.ContainsFunc(values, func(value string) bool { return value != "" }) {
			*t.of(&either) = alternatives(values)
		}
	}
	var complaints []string
	for _, rival := range rivals {
		complaints = append(complaints, rival.Complaint)
	}
	either.Complaint = words.Joined("; ", complaints...)
	return either
}

// alternatives gives words such as "5 or 52", or "Amina or ?" if one of them is not known.
func alternatives(values []string) string {
	for i, value := range values {
		if value == "" {
			values[i] = "?"
		}
	}
	return strings.Join(slices.Compact(values), " or ")
}
