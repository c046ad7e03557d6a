package patientlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// A chart is what the site has under a row's wristband.
type chart struct {
	clinic.Case
	// abridged is set if it has more records than its Timeline.
	abridged bool
	// doubtful is set if the server cannot vouch for it: phones that are away may have records that it lacks.
	doubtful bool
}

// compareWith decides what becomes of a row, whose writes have some ids. It stays New only if it may be written.
func (p *Patient) compareWith(c chart, ids []event.ID) {
	var own, others []*record.Record
	for _, r := range c.Timeline {
		if slices.Contains(ids, r.ID) {
			own = append(own, r)
		} else {
			others = append(others, r)
		}
	}
	begun := slices.ContainsFunc(own, func(r *record.Record) bool { return r.ID == ids[0] })
	triaged := slices.ContainsFunc(others, func(r *record.Record) bool { return r.Kind == record.KindTriage })
	registered := slices.ContainsFunc(others, func(r *record.Record) bool { return r.Kind == record.KindRegister && !r.Struck })
	switch {
	// A row that gives its arrival is of the stay that it began. Any other may be of a return.
	case c.Discharged != "" && (!begun || p.Fields[arrived] == ""):
		p.refuse("The chart of this wristband says that the patient has left (%s). If they are back, readmit them in the app.", c.Discharged)
	case begun && len(own) < len(ids) && triaged && !slices.ContainsFunc(others, p.sameTriage):
		p.refuseFor([]string{triage + " " + p.Fields[triage]})
	case begun && (len(own) == len(ids) || triaged || c.Discharged != ""): // what staff have changed or struck since is newer
		if !slices.ContainsFunc(own, func(r *record.Record) bool { return r.Missing }) {
			p.State = Known
		}
		p.written = true
	case c.doubtful:
		p.refuse("The server cannot tell yet what this wristband's chart has, since records are missing. " +
			"Bring back the phones that have them, or write them off.")
	case begun || len(others) == 0 && !c.abridged:
	case !registered:
		p.refuse("This wristband has records already, and no registration. Check who wears it, and use the app.")
	default:
		p.State = Known
		if differences := p.differences(c.Case); len(differences) > 0 {
			p.refuseFor(differences)
		} else if dropped := p.droppedAllergies(c.Case); len(dropped) > 0 {
			p.refuse("This wristband's chart has an allergy from an earlier list that the row lacks: %s. If that is wrong, correct it in the app.", strings.Join(dropped, ", "))
		}
	}
}

func (p *Patient) refuseFor(differences []string) {
	p.refuse("This wristband is registered already, and its chart does not have: %s. Check who wears it, and use the app.", strings.Join(differences, ", "))
}

func (p *Patient) sameTriage(r *record.Record) bool {
	return r.Kind == record.KindTriage && stays.Category(r) == p.Fields[triage]
}

// differences lists what a row says and its chart does not. What moves on, as a place or a triage does, need only have been so
// at some time in this stay.
func (p *Patient) differences(c clinic.Case) (found []string) {
	check := func(meaning string, same bool) {
		if value := p.Fields[meaning]; value != "" && !same {
			found = append(found, strings.ReplaceAll(meaning, "_", " ")+" "+value)
		}
	}
	check(name, spelt(p.Fields[name], c.Name, fromList(c)))
	check(sex, identity.SexOf(p.Fields[sex]) == identity.SexOf(c.Sex))
	check(age, sameAge(p.Fields[age], c.Age))
	check(born, p.Fields[born] == c.Born)
	check(bloodGroup, blood.SameGroup(p.Fields[bloodGroup], c.BloodGroup))
	var stay record.History
	if len(c.Stays) > 0 {
		stay = c.Stays[len(c.Stays)-1].Records
	}
	ever := func(says func(*record.Record) bool) bool { return slices.ContainsFunc(stay, says) }
	hasText := func(text, field string) bool {
		return ever(func(r *record.Record) bool {
			return strings.Contains(words.Fold("; "+r.Field(field)+"; "), words.Fold("; "+text+"; "))
		})
	}
	row, ward := p.registration(), p.Fields["ward"]
	alias := p.Fields["alias"]
	check("alias", spelt(alias, c.Alias, fromList(c)) || words.Fold(alias) != words.Fold(c.Alias) && hasText(alias, "alias"))
	check("complaint", p.Fields["complaint"] == c.Complaint || hasText(p.Fields["complaint"], "complaint"))
	check("ward", c.InWard(ward) || ever(func(r *record.Record) bool { return stays.SameWard(r.Field("ward"), ward) }))
	check("bed", ever(func(r *record.Record) bool {
		return surge.BedKey("", r.Field("bed")) == surge.BedKey("", p.Fields["bed"])
	}))
	check(triage, ever(p.sameTriage))
	check(arrived, slices.ContainsFunc(c.Stays, func(s *stays.Stay) bool {
		row.Zone = s.Arrival.Zone
		precision := time.DateOnly
		if len(p.Fields[arrived]) > len(precision) {
			precision += " 15:04"
		}
		return record.InZone(row.At(), row.Zone).Format(precision) == record.InZone(s.Arrived, row.Zone).Format(precision)
	}))
	check(pregnant, p.pregnancyItem == "" || ever(func(r *record.Record) bool {
		return slices.ContainsFunc(stays.TicksOf(r), func(t stays.Tick) bool { return t.Code() == stays.TicksOf(row)[0].Code() })
	}))
	for part := range strings.SplitSeq(p.Fields[note], "; ") {
		if part != "" && !ofAnExport.MatchString(part) && !rowNumber.MatchString(part) && !hasText(part, note) && !hasText(part, "text") {
			found = append(found, fmt.Sprintf("the note %.80q", part))
		}
	}
	// "None" is often a column's default. It is news only if it mends a list, or gainsays the chart.
	if len(drugs.Statements(row)) > 0 && len(p.allergies()) == 0 && (fromList(c) || len(c.Allergies) > 0) {
		check(allergies, slices.ContainsFunc(c.Timeline, func(r *record.Record) bool { return drugs.NoKnownAllergies(record.History{r}) }))
	}
	for _, listed := range p.allergies() {
		if !slices.ContainsFunc(c.Allergies, func(a drugs.Allergy) bool { return words.Fold(a.Substance) == words.Fold(listed.Substance) }) {
			found = append(found, "allergy to "+listed.Substance)
		}
	}
	return found
}

// fromList reports whether a list, or another system, has registered the patient in this stay.
func fromList(c clinic.Case) bool {
	return len(c.Stays) > 0 && slices.ContainsFunc(c.Stays[len(c.Stays)-1].Records.Of(record.KindRegister), (*record.Record).ByOutsider)
}

// spelt reports whether a row's name is a chart's, whatever its case. A row may leave out the accents of what staff typed,
// but one that takes them off an earlier list's is a mend.
func spelt(row, chart string, listed bool) bool {
	bare := words.Fold(row) == strings.ToLower(row)
	return strings.EqualFold(norm.NFC.String(row), norm.NFC.String(chart)) || bare && !listed && words.Fold(row) == words.Fold(chart)
}

// sameAge reports whether two ages are one, however each is written.
func sameAge(a, b string) bool {
	x, readX := identity.YearsOf(a)
	y, readY := identity.YearsOf(b)
	return readX && readY && x == y || words.Fold(a) == words.Fold(b)
}

// droppedAllergies gives those that an earlier list put on a chart, and that a row leaves out. Any that staff added are newer than it.
func (p *Patient) droppedAllergies(c clinic.Case) (dropped []string) {
	for _, r := range record.History(c.Timeline).Of(record.KindRegister) {
		if !p.hasAllergies || !r.ByOutsider() || r.Origin() != "" {
			continue
		}
		for _, had := range drugs.Allergies(r) {
			if !slices.ContainsFunc(p.allergies(), func(a drugs.Allergy) bool { return words.Fold(a.Substance) == words.Fold(had.Substance) }) {
				dropped = append(dropped, had.Substance)
			}
		}
	}
	return dropped
}

// rowNumber matches what is kept of a column that only numbers the rows, and so changes when one is added.
var rowNumber = regexp.MustCompile(`(?i)^((#|№|n[or°º]?|num(ber|ero|éro)?|row|line|serial( no)?|s[/.]? ?no?|sl\.? no|م|رقم)\.?: )?\d+\.?$`)

// ofAnExport matches what the patients export works out from a chart, and so is no news to it.
var ofAnExport = regexp.MustCompile(`^(other_wristbands|stays|operations|standing): `)

// registration is a row's, as its chart would have it.
func (p *Patient) registration() *record.Record {
	return record.NewRecord(&event.Entry{Event: event.Event{Kind: record.KindRegister, Body: p.writes()[0].Body}})
}

func (p *Patient) allergies() []drugs.Allergy { return drugs.Allergies(p.registration()) }
