package patientlist

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/sheet"
)

// A row whose wristband has no chart may still be a patient who is here: a spreadsheet drops leading zeros, and staff mend
// a mistyped wristband in the list. This file asks about such a row.

// The answers to that question.
const (
	samePatient    = "same-patient"
	anotherPatient = "another-patient"
)

// A resident is a patient whom the site has already.
type resident struct {
	Key string `json:"key"`
	identity.Identity
	Place stays.Place `json:"place"`
}

// marks gives what two patients of like names seldom share: a bed, a whole date of birth, or a ward and an age.
func (r resident) marks() (marks []string) {
	ward, name := stays.WardKey(r.Place.Ward), identity.NameKey(r.Name)
	if r.Place.Bed != "" {
		marks = append(marks, fmt.Sprintf("bed %q %q", ward, surge.BedKey(r.Place.Ward, r.Place.Bed)))
	}
	if len(r.Born) == len(time.DateOnly) {
		marks = append(marks, fmt.Sprintf("birth %q %s", name, r.Born))
	}
	if years, ok := identity.YearsOf(r.Age); ok {
		marks = append(marks, fmt.Sprintf("age %q %q %v", name, ward, years))
	}
	return marks
}

// A roll finds the patients whom a row may be. It has nobody whose wristband is in the list, since that tells the two apart.
type roll struct {
	listed map[string]bool       // by band
	inCare map[string][]resident // by each of their marks
}

func newRoll(list List) roll {
	r := roll{listed: map[string]bool{}, inCare: map[string][]resident{}}
	for _, p := range list.Patients {
		r.listed[record.KeyOf(p.Wristband)] = true
	}
	return r
}

// readBoard notes who is in care.
func (r roll) readBoard(ctx context.Context, index *cases.Index) error {
	return index.Board(ctx, "", time.Time{}, func(board cases.List) error {
		clear(r.inCare)
		return board.Each(func(row *cases.Row) error {
			var here resident
			if err := json.Unmarshal(row.JSON, &here); err != nil || r.listed[record.KeyOf(here.Key)] {
				return err
			}
			for _, mark := range here.marks() {
				r.inCare[mark] = append(r.inCare[mark], here)
			}
			return nil
		})
	})
}

// lookalike gives the patient whom a row may be, or nil.
func (r roll) lookalike(site clinic.Site, read event.ChartReader, p *Patient) (*resident, error) {
	row := resident{Place: stays.PlaceOf(p.registration())}
	row.Update(p.registration())
	for _, band := range identity.WithOtherZeros(p.Wristband) {
		if r.listed[band] || len(site.Kin(event.Entity{Type: record.PatientType, Key: band})) == 0 {
			continue
		}
		within, _ := site.Within(read, clinic.Need{SkipLeft: true})
		sum, err := within.Find(band)
		if err != nil || sum.Records > 0 && !sum.Withdrawn && !identity.UnlikeNames(row.Name, sum.Name) {
			return &resident{Key: sum.Key, Identity: sum.Identity, Place: sum.Place}, err
		}
	}
	for _, mark := range row.marks() {
		alike := func(here resident) bool { return identity.Retyped(here.Identity, row.Identity) }
		if i := slices.IndexFunc(r.inCare[mark], alike); i >= 0 {
			return &r.inCare[mark][i], nil
		}
	}
	return nil, nil
}

// askWhether refuses a row unless the operator has said that it is not a patient who is here.
func (p *Patient) askWhether(interview *sheet.Interview, here *resident) {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q", record.KeyOf(p.Wristband), record.KeyOf(here.Key)))
	who := words.Joined(", ", here.Name, words.Labelled("ward", here.Place.Ward), words.Labelled("bed", here.Place.Bed))
	switch interview.Ask(sheet.Question{
		ID: fmt.Sprintf("wristband-%x", hash[:4]), Choices: []string{samePatient, anotherPatient},
		Text: fmt.Sprintf("Line %d has the new wristband %.80q, and %.80q is here already: %.200q. Are they one patient?", p.Line, p.Wristband, here.Key, who),
	}) {
	case anotherPatient:
	case samePatient:
		p.refuse("This patient is here as %.80q. Give the row that wristband or, if theirs has changed, register the new one in the app and merge the two.", here.Key)
	default:
		p.refuse("It may be the patient who is here as %.80q, so it waits for an answer.", here.Key)
	}
}
