package clinic_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// eachDrawnChart visits the full chart under each wristband of many drawn histories.
func eachDrawnChart(t *testing.T, visit func(what string, s *clinictest.Story, at clinic.Site, p *clinic.Patient)) {
	seeds := []uint64{3606, 8014} // which once failed
	for seed := range uint64(3000) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		s, ward := clinictest.Draw(seed)
		if seed >= 1500 && seed < 3000 {
			jumpAClock(s, seed)
		}
		at := clinic.Site{Read: s.Read, Kin: s.SiteKin(), Ward: s.Ward, Staffed: stays.Among(s.Wards())}
		for _, key := range ward.Keys {
			p, err := at.Patient(key)
			if err != nil {
				t.Fatal(err)
			}
			if p.Records > 0 {
				visit(fmt.Sprint("seed ", seed, ", ", key), s, at, p)
			}
			if t.Failed() {
				return
			}
		}
	}
}

func whoAndWhere(sum clinic.Summary) []any {
	return []any{sum.Name, sum.Sex, sum.Age, sum.Complaint, sum.Place, sum.Home, sum.Discharged, sum.Withdrawn, sum.InCare(), sum.Stays, sum.ToSort, sum.Records}
}

func TestEveryShortcutFoldsAsTheFullChartDoes(t *testing.T) {
	eachDrawnChart(t, func(what string, s *clinictest.Story, at clinic.Site, p *clinic.Patient) {
		family, _ := at.Family(p.Key)
		line := family[p.Key]
		equal(t, what+": the board's line", []any{whoAndWhere(line), line.Triage, line.Due, line.Allergies}, []any{whoAndWhere(p.Summary), p.Triage, p.Due, p.Allergies})

		brief, _ := at.Within(s.Thin, clinic.Need{SkipLeft: true})
		found, _ := brief.Find(p.Key)
		equal(t, what+": whereabouts", whoAndWhere(found), whoAndWhere(p.Summary))

		listed, _ := at.Within(s.Thin, clinic.Need{SkipLeft: true})
		cases, _, _ := listed.Cases(p.Key)
		i := slices.IndexFunc(cases, func(c clinic.Case) bool { return c.Wears(p.Key) })
		if i < 0 {
			t.Fatalf("%s has no case", what)
		}
		c := cases[i]
		equal(t, what+": its case", []any{whoAndWhere(c.Summary), c.Triage, c.Allergies, c.BloodGroup}, []any{whoAndWhere(p.Summary), p.Triage, p.Allergies, p.BloodGroup})

		for _, recent := range []int{0, 1} { // another ward's phone, and the patient's own ward's
			phone := at
			phone.Read = func(entity event.Entity) (kept []event.Entry, _ error) {
				whole, _ := s.Read(entity)
				for i, keep := range (clinic.Care{}).Keep(entity, whole, recent) {
					if keep {
						kept = append(kept, whole[i])
					}
				}
				return kept, nil
			}
			held, _ := phone.Patient(p.Key)
			equal(t, fmt.Sprint(what, ": on a phone that keeps ", recent), []any{held.Discharged, held.Place, held.Triage, held.Due}, []any{p.Discharged, p.Place, p.Triage, p.Due})
		}
	})
}

func TestTheRulesOfDeathStaysAndDosesHoldOnAnyChart(t *testing.T) {
	dead, returned := 0, 0
	eachDrawnChart(t, func(what string, _ *clinictest.Story, at clinic.Site, p *clinic.Patient) {
		died := slices.ContainsFunc(p.Timeline, func(r *record.Record) bool { return !r.Struck && stays.Died(r) })
		equal(t, what+": dead", p.Discharged == stays.OutcomeDied, died)
		// The wristband may be on someone else too.
		shared := slices.ContainsFunc(p.Alerts, func(a record.Alert) bool { return a.Kind == record.AlertIdentity && !a.Acknowledged })
		equal(t, what+": due after leaving", p.Discharged != "" && !shared && len(p.Due) > 0, false)
		for _, o := range p.Orders {
			equal(t, what+": open after death", died && !shared && o.Open(), false)
			for _, d := range p.Doses {
				table, _ := drugs.ParseTable("", "")
				same := table.Finds(d.Drug, o.Drug) && table.Finds(o.Drug, d.Drug)
				equal(t, what+": a dose after the last", same && d.Given && d.At > o.LastDose, false)
			}
		}
		cases, _, _ := at.Cases(p.Key)
		stays := cases[slices.IndexFunc(cases, func(c clinic.Case) bool { return c.Wears(p.Key) })].Stays
		for i, stay := range stays {
			disputed := slices.Contains(alertKinds(p), record.AlertPlace)
			if i < len(stays)-1 || !disputed {
				equal(t, fmt.Sprint(what, ": stay ", i, " is over"), stay.Discharge != nil, i < len(stays)-1 || p.Discharged != "")
			}
		}
		if died {
			dead++
		}
		returned += max(len(stays)-1, 0)
	})
	if !t.Failed() && (dead < 100 || returned < 100) {
		t.Errorf("only %d deaths and %d returns were drawn", dead, returned)
	}
}

// jumpAClock has one phone write with no server, and with a clock that it cannot vouch for.
func jumpAClock(s *clinictest.Story, seed uint64) {
	jump := []time.Duration{0, 3 * time.Hour, -3 * time.Hour}[seed%3]
	flags := event.NoServer | event.ClockUnchecked
	if jump < 0 {
		flags |= event.ClockSetBack
	}
	for i := range s.Entries {
		if e := &s.Entries[i]; e.ID.Phone == 1 {
			e.Time += jump.Milliseconds()
			e.Fields = e.Fields.WithCircumstances(flags)
		}
	}
}
