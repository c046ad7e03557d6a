package referral

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/phrase"
)

// A respelt patient leaves the same records as a relative, or as the wristband's next wearer. Whoever takes them in can look at
// them, and so is asked. The answer is stored on the cover, and holds for later files.

// The answers to whether a chart is the referred patient's. With neither, the patient is taken in apart, with an alert.
const (
	Same       = "same"
	Different  = "different"
	CannotTell = "cannot_tell"
)

// The fields in which a cover keeps them.
const (
	fieldSame      = "referred_same"  // true if staff said that the file is of this chart's patient
	fieldDifferent = "referred_apart" // the marks of the charts that they said it is not
)

// Answers has what staff have said of some charts, by wristband. It may name one that was not asked about.
type Answers map[string]string

// ParseAnswers reads answers that are each written as WRISTBAND=ANSWER. Plan refuses any that is not.
func ParseAnswers(written []string) Answers {
	answers := Answers{}
	for _, one := range written {
		at := strings.LastIndexByte(one, '=')
		answers[one[:max(at, 0)]] = one[at+1:]
	}
	return answers
}

func (a Answers) check() error {
	for wristband, answer := range a {
		if len(a) > mostWristbands || wristband == "" || !slices.Contains([]string{Same, Different, CannotTell}, answer) {
			return phrase.Error("referral.badAnswer")
		}
	}
	return nil
}

// about gives the answer for a chart, under any of its wristbands. Answers that disagree say nothing.
func (a Answers) about(p *clinic.Patient) (said string) {
	for wristband, answer := range a {
		if !hasWristband(p, wristband) {
			continue
		}
		if said != "" && said != answer {
			return CannotTell
		}
		said = answer
	}
	return said
}

func hasWristband(p *clinic.Patient, wristband string) bool {
	return slices.ContainsFunc(append([]string{p.Key}, p.Keys...), func(key string) bool { return record.KeyOf(key) == record.KeyOf(wristband) })
}

// marksOf names a chart's wristbands, and the people whom its registrations describe. An answer is of the chart that had those.
func (s siteID) marksOf(p *clinic.Patient) []string {
	marks := slices.Clone(p.Keys)
	for _, r := range record.History(p.Timeline).Of(record.KindRegister) {
		if identity.Describes(r) && len(marks) < mostWristbands {
			marks = appendNew(marks, s.person(r))
		}
	}
	return marks
}

// toldFrom reports whether staff have said, of an earlier file on one of the patient's charts, that another chart is not theirs.
// That no longer holds once the other has gained a wristband or a registration, which may be the patient's.
func (s siteID) toldFrom(theirs []*clinic.Patient, other *clinic.Patient) bool {
	said := map[string]bool{}
	for _, p := range theirs {
		for _, cover := range record.History(p.Timeline).Covers() {
			for _, mark := range cover.Get(fieldDifferent).Array() {
				said[mark.Str] = true
			}
		}
	}
	return len(said) > 0 && !slices.ContainsFunc(s.marksOf(other), func(mark string) bool { return !said[mark] })
}

// ask lists the charts that staff must be asked about, and follows their answers. It gives the patient's charts, and those still in doubt.
func (at *placing) ask(site siteID, c Contents, answers Answers, theirs, disputed, strangers []*clinic.Patient) (_, doubted []*clinic.Patient) {
	for _, p := range slices.Concat(disputed, strangers) {
		// Whoever is in care under the patient's wristband may be the patient, scanned at the gate before their file came.
		wears := p.InCare() && slices.ContainsFunc(c.worn(), func(own string) bool { return hasWristband(p, own) })
		answer := answers.about(p)
		asked := answer != "" || (wears || slices.Contains(disputed, p)) && !site.toldFrom(theirs, p)
		if asked {
			at.questions = append(at.questions, personOf(p, answer))
		}
		inDoubt := asked && answer != Different && (!wears || slices.Contains(disputed, p))
		switch {
		case answer == Same:
			theirs, at.same = append(theirs, p), true
			continue
		case answer == Different:
			at.apart = append(at.apart, site.marksOf(p)...)
		case inDoubt:
			doubted = append(doubted, p)
		}
		if wears || inDoubt && p.InCare() {
			at.wearers = append(at.wearers, p)
		}
	}
	return theirs, doubted
}

// A Person is what staff are shown of a file or a chart, to tell whether the two are of one patient.
type Person struct {
	Wristband string `json:"wristband"`
	identity.Identity
	Allergies []string `json:"allergies"`
	// These are a chart's alone.
	Place      stays.Place `json:"place,omitzero"`
	Arrived    int64       `json:"arrived,omitempty"`
	Discharged string      `json:"discharged,omitempty"`
	// Answer is the one that the plan follows, if any was given.
	Answer string `json:"answer,omitempty"`
}

func personOf(p *clinic.Patient, answer string) Person {
	return Person{
		Wristband: keyOfChart(p), Identity: p.Identity, Allergies: substancesOf(p.Allergies),
		Place: p.Place, Arrived: p.LastStay.Arrived, Discharged: p.Discharged, Answer: answer,
	}
}

func (c Contents) person() Person {
	var records record.History
	for _, l := range c.Current {
		if l.Kind == record.KindAllergy {
			records = append(records, l.draft())
		}
	}
	p := Person{Wristband: c.Cover.Wristband, Allergies: substancesOf(drugs.Allergies(records...))}
	p.Update(c.Arrival.draft())
	return p
}

func substancesOf(allergies []drugs.Allergy) []string {
	all := []string{}
	for _, a := range record.Head(allergies, record.LeastReach) {
		all = appendNew(all, a.Substance)
	}
	return all
}
