package export_test

import (
	"encoding/csv"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/english"
)

// A drawn is a random history, and its full charts by the keys that stand for their patients.
type drawn struct {
	*testing.T
	seed   uint64
	story  *clinictest.Story
	site   clinic.Site
	charts map[string]*clinic.Patient
}

func TestEveryExportAndTheReportAgreeWithTheFullChart(t *testing.T) {
	for seed := uint64(0); seed < 1200 && !t.Failed(); seed++ {
		s, ward := clinictest.Draw(seed)
		d := drawn{T: t, seed: seed, story: s, site: cases.SiteOf(s, s.SiteKin()), charts: map[string]*clinic.Patient{}}
		d.site.Read = s.Read
		for _, key := range ward.Keys {
			if p, _ := d.site.Patient(key); p.Records > 0 {
				if p.MergedInto != "" {
					p, _ = d.site.Patient(p.MergedInto)
				}
				d.charts[p.Key] = p
			}
		}
		d.checkPatientList()
		d.checkCSV()
		d.checkFHIR()
		d.checkReport()
	}
}

func (d drawn) same(what string, got, want any) {
	d.Helper()
	if !reflect.DeepEqual(got, want) {
		d.Errorf("seed %d: %s: got %v, and the chart has %v", d.seed, what, got, want)
	}
}

// table gives an export's rows by the value of one column.
func (d drawn) table(format, by string) map[string]map[string]string {
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(exportOf(d.T, d.story, format), "\ufeff"))).ReadAll()
	if err != nil {
		d.Fatal(err)
	}
	table := map[string]map[string]string{}
	for _, row := range rows[1:] {
		cells := map[string]string{}
		for i, name := range rows[0] {
			cells[name] = row[i]
		}
		table[cells[by]] = cells
	}
	d.same(format+": rows", len(rows)-1, len(table))
	return table
}

func (d drawn) checkPatientList() {
	rows := d.table("patients", "wristband")
	for key, p := range d.charts {
		row := rows[key]
		delete(rows, key)
		d.same(key+" is listed", row != nil, !p.Withdrawn)
		if row == nil {
			continue
		}
		var allergies []string
		for _, a := range p.Allergies {
			if !slices.Contains(allergies, a.Substance) {
				allergies = append(allergies, a.Substance)
			}
		}
		for column, want := range map[string]string{
			"name": p.Name, "sex": p.Sex, "age": p.Age, "complaint": p.Complaint, "blood_group": p.BloodGroup, "triage": p.Triage.Category,
			"ward": p.Place.Ward, "bed": p.Place.Bed, "outcome": p.Discharged, "allergies": strings.Join(allergies, "; "),
		} {
			d.same(key+"'s "+column, row[column], want)
		}
		d.same(key+" has a time of discharge", row["discharged"] != "", p.Discharged != "")
	}
	d.same("patients with no chart", len(rows), 0)
}

func (d drawn) checkCSV() {
	rows := d.table("csv", "id")
	summaries := map[string]clinic.Summary{} // each takes a fold
	for key, p := range d.charts {
		for _, r := range p.Timeline {
			wristband := r.Key(record.PatientType)
			if _, folded := summaries[wristband]; !folded {
				summaries[wristband], _ = d.site.Summary(wristband)
			}
			if first := summaries[wristband]; first.Key == key || first.MergedInto == key {
				row := rows[r.ID.String()]
				d.same("the row of "+english.Of(clinic.Describe(r)), []string{row["patient"], row["struck"]}, []string{key, fmt.Sprint(r.Struck)})
			}
		}
	}
}

func (d drawn) checkFHIR() {
	resources := slices.Collect(func(yield func(gjson.Result) bool) { gjson.ForEachLine(exportOf(d.T, d.story, "fhir"), yield) })
	ids := func(kind, subject, key, status string, wanted ...string) (ids []string) {
		for _, r := range resources {
			if r.Get("resourceType").Str == kind && r.Get(subject).Str == key && slices.Contains(wanted, r.Get(status).String()) {
				ids = append(ids, r.Get("id").Str)
			}
		}
		return ids
	}
	for key, p := range d.charts {
		d.same(key+" is deceased", len(ids("Patient", "identifier.0.value", key, "deceasedBoolean", "true")) == 1, p.Discharged == stays.OutcomeDied)
		d.same(key+" has a stay in progress", len(ids("Encounter", "subject.display", key, "status", "in-progress")) == 1, p.Discharged == "" && !p.Withdrawn)
		stayInDoubt := slices.ContainsFunc(p.Alerts, func(a record.Alert) bool {
			return a.Kind == record.AlertPlace || a.Kind == record.AlertStay || a.Kind == record.AlertIdentity
		})
		var open []string
		unknown := ids("MedicationRequest", "subject.display", key, "status", "unknown")
		for _, o := range p.Orders {
			if o.Open() {
				open = append(open, o.ID.String())
			}
			if o.UnknownWhy == "" && !stayInDoubt {
				d.same(key+"'s order is unknown, with no cause", slices.Contains(unknown, o.ID.String()), false)
			}
		}
		d.same(key+"'s open orders", ids("MedicationRequest", "subject.display", key, "status", "active", "on-hold", "unknown"), open)
		var allergies []string
		for _, r := range p.Timeline {
			if r.Kind == record.KindAllergy && !r.Struck {
				allergies = append(allergies, r.ID.String())
			}
		}
		inDoubt := ids("AllergyIntolerance", "patient.display", key, "verificationStatus.coding.0.code", "unconfirmed")
		active := ids("AllergyIntolerance", "patient.display", key, "clinicalStatus.coding.0.code", "active")
		d.same(key+"'s allergies", fmt.Sprint(slices.DeleteFunc(active, func(id string) bool { return slices.Contains(inDoubt, id) })), fmt.Sprint(allergies))
		d.same(key+"'s allergies, with those in doubt", len(allergies)+len(inDoubt), len(p.Allergies))
	}
}

// diedAfterLeaving goes by the records alone. Somebody who held a discharge recorded a later death, and not just to mend it.
func diedAfterLeaving(timeline record.History) bool {
	discharges := slices.DeleteFunc(slices.Clone(timeline), func(r *record.Record) bool { return r.Kind != record.KindDischarge || r.Struck })
	for _, death := range discharges {
		for _, left := range discharges {
			later := death.At() - left.At()
			mends := death.Untimed() && later <= record.CloseCare.Milliseconds()
			if stays.Died(death) && !stays.Died(left) && later > 0 && !mends && (death.Knew(left) || death.SentFromOutsideAfter(left)) {
				return true
			}
		}
	}
	return false
}

// checkReport counts each death once over all the days, or lists it once if the patient had left, and has nobody in a bed who has left.
func (d drawn) checkReport() {
	digests := map[string]*daily.Patient{}
	for key := range d.charts {
		family, _, _ := d.site.Cases(key)
		for _, c := range family {
			digests[c.Key] = new(daily.Digest(c, false))
		}
	}
	items, _ := daily.ParseItems("D | Deaths | died\nB | Beds | bed")
	deaths := map[string]int{}
	var last daily.Report
	for date := clinictest.New().Now.AddDate(0, 0, -1); date.Before(d.story.Now.AddDate(0, 0, 2)); date = date.AddDate(0, 0, 1) {
		day, _ := daily.ParseDay(date.Format(time.DateOnly), time.UTC)
		last = daily.Count(items, day, maps.Values(digests))
		for _, counted := range last.Rows[0].Patients {
			deaths[counted.Key]++
		}
		for _, row := range last.Uncounted {
			for _, listed := range row.Patients {
				if p := d.charts[listed.Key]; strings.HasPrefix(row.Label, "Died after leaving") && p.LastStay.Outcome != stays.OutcomeDied {
					d.same(listed.Key+" died after leaving", true, diedAfterLeaving(p.Timeline))
					deaths[listed.Key]++
				}
			}
		}
	}
	beds := map[string]int{}
	for _, counted := range last.Rows[1].Patients {
		beds[counted.Key]++
	}
	for key, p := range d.charts {
		d.same(key+" is counted as dead once", []bool{deaths[key] == 1, deaths[key] > 1}, []bool{p.Discharged == stays.OutcomeDied, false})
		d.same(key+" is in too many beds", beds[key] > 1 || beds[key] == 1 && !p.InCare(), false)
	}
}
