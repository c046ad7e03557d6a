package export

import (
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

var patientColumns = []string{
	"wristband", "other_wristbands", "name", "alias", "sex", "age", "born", "blood_group", "allergies", "complaint", "triage",
	"ward", "bed", "arrived", "stays", "discharged", "outcome", "discharged_to", "operations", "standing",
}

// patientsInAJob is how many charts one goroutine folds before their rows are written.
const patientsInAJob = 64

// A patientRow is a line of the list, and the key that stands for its patient.
type patientRow struct {
	key  string
	text []byte
}

// writePatients gives one row to a patient, however many wristbands they have had, in order of their first records.
func writePatients(w io.Writer, src Source, standing Standing) error {
	if _, err := w.Write(appendRow([]byte(byteOrderMark), patientColumns...)); err != nil {
		return err
	}
	var keys []string
	for entity, err := range src.EntitiesWhere(func(e event.Entity) bool { return record.TypeOf(e) == record.PatientType }) {
		if err != nil {
			return err
		}
		keys = append(keys, entity.Key)
	}
	list := &lister{charts: newFolder(src, clinic.Need{SkipLeft: true}), standing: standing}
	var jobs []func() ([]patientRow, error)
	for some := range slices.Chunk(keys, patientsInAJob) {
		jobs = append(jobs, func() ([]patientRow, error) { return list.rows(some) })
	}
	written := map[string]bool{}
	return inOrder(jobs, func(rows []patientRow) error {
		var text []byte
		for _, row := range rows {
			if !written[row.key] {
				written[row.key] = true
				text = append(text, row.text...)
			}
		}
		_, err := w.Write(text)
		return err
	})
}

// A lister makes patients' rows, on any goroutine.
type lister struct {
	charts   folder
	standing Standing
	// tied has the rows of each family with several wristbands, by each of those, so that it is not folded again for each.
	tied sync.Map
}

func (l *lister) rows(keys []string) (rows []patientRow, _ error) {
	for _, key := range keys {
		family, err := l.familyRows(key)
		if err != nil {
			return nil, err
		}
		rows = append(rows, family...)
	}
	return rows, nil
}

func (l *lister) familyRows(key string) (rows []patientRow, _ error) {
	if known, ok := l.tied.Load(record.KeyOf(key)); ok {
		return known.([]patientRow), nil
	}
	family, why, err := l.charts.family(key)
	if err != nil {
		return nil, err
	}
	label := l.standing.label() + why.ofRow()
	var wristbands []string
	for _, c := range family {
		wristbands = append(wristbands, c.Keys...)
		if !c.Withdrawn {
			rows = append(rows, patientRow{key: c.Key, text: appendRow(nil, patientCells(c, label+doubtsOf(c))...)})
		}
	}
	if len(wristbands) > 1 {
		for _, wristband := range wristbands {
			l.tied.Store(record.KeyOf(wristband), rows)
		}
	}
	return rows, nil
}

func patientCells(c clinic.Case, standing string) []string {
	var arrived, discharged, to string
	var allergies, operations []string
	for _, allergy := range c.Allergies {
		if !slices.ContainsFunc(allergies, func(listed string) bool { return strings.EqualFold(listed, allergy.Substance) }) {
			allergies = append(allergies, allergy.Substance)
		}
	}
	if c.NoKnownAllergies {
		allergies = []string{"none known"}
	}
	for _, stay := range c.Stays {
		for _, r := range stay.Landmarks {
			if r.Kind == record.KindSurgery && !r.IsAddendum() && !r.NotDone() && clinic.ProcedureOf(r) != "" {
				operations = append(operations, clinic.ProcedureOf(r))
			}
		}
	}
	if len(c.Stays) > 0 {
		arrived = instant(c.Stays[0].Arrived)
		if last := c.Stays[len(c.Stays)-1].LastKnown(); last != nil && c.Discharged != "" {
			discharged = instant(last.At())
			to = last.To
		}
	}
	others := slices.DeleteFunc(slices.Clone(c.Keys), func(key string) bool { return key == c.Key })
	return []string{
		identifier(c.Key), identifiers(others), identifier(c.Name), identifier(c.Alias), identifier(c.Sex), identifier(c.Age),
		birthDate(c.Born), identifier(c.BloodGroup), identifiers(allergies), identifier(c.Complaint), identifier(c.Triage.Category),
		identifier(c.Place.Ward), identifier(c.Place.Bed), arrived, strconv.Itoa(len(c.Stays)),
		discharged, identifier(c.Discharged), identifier(to), identifiers(operations), standing,
	}
}

func identifiers(parts []string) string { return identifier(strings.Join(parts, "; ")) }

// birthDate lets a spreadsheet have a date that it cannot misread.
func birthDate(born string) string {
	if _, err := time.Parse(time.DateOnly, born); err == nil {
		return born
	}
	return identifier(born)
}

// doubtsOf gives the words that follow a row's standing if staff have yet to settle something that the row says.
func doubtsOf(c clinic.Case) (doubts string) {
	has := func(kinds ...string) bool {
		return slices.ContainsFunc(c.Alerts, func(a record.Alert) bool { return slices.Contains(kinds, a.Kind) })
	}
	if has(record.AlertUnsorted) || slices.ContainsFunc(c.Stays, func(s *stays.Stay) bool { return s.Unconfirmed }) {
		doubts += "; has records to sort"
	}
	if has(record.AlertPlace, record.AlertTriage, record.AlertIdentity, record.AlertDeath, record.AlertPlanned) {
		doubts += "; records disagree"
	}
	return doubts
}
