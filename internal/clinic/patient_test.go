package clinic_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func site(s *clinictest.Story) clinic.Site {
	return clinic.Site{Read: s.Read, Kin: s.SiteKin(), Author: s.Author, Ward: func(id event.ID) string { return fmt.Sprint("w", id.Phone) }}
}

func patient(t testing.TB, s *clinictest.Story, key string) *clinic.Patient {
	t.Helper()
	p, err := site(s).Patient(key)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s = %+v, want %+v", what, got, want)
	}
}

func TestAStayFoldsIntoCurrentState(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"alias":"Mango River","ward":3,"bed":"4","age":30}`)
	s.Write(2, "P", "register", `{"name":"Amina Yusuf","blood_group":"A-"}`)
	s.Write(1, "P", "triage", `{"scheme":"START","category":"Red"}`)
	s.Write(2, "P", "triage", `{"scheme":"START","category":"yellow"}`)
	s.Write(1, "P", "allergy", `{"substance":"penicillin"}`)
	s.Write(1, "P", "vitals", `{"pulse":120}`)
	s.Write(1, "P", "vitals", `{"pulse":96,"systolic":110,"diastolic":"70"}`)
	s.Write(1, "P", "move", `{"bed":"9"}`)
	p := patient(t, s, "P")
	equal(t, "identity", p.Identity, identity.Identity{Name: "Amina Yusuf", Alias: "Mango River", Age: "30", BloodGroup: "A-"})
	equal(t, "triage", p.Triage.Category, "yellow")
	equal(t, "place", p.Place, stays.Place{Ward: "3", Bed: "9"})
	equal(t, "allergy", p.Allergies[0].Substance, "penicillin")
	equal(t, "vitals", english.Of(p.Vitals.Text), "Vitals: pulse 96, BP 110/70")
	equal(t, "alerts", len(p.Alerts), 0)

	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	equal(t, "discharged", patient(t, s, "P").Discharged, "home")
	s.Write(2, "P", "move", `{"ward":"1"}`)
	equal(t, "readmitted", patient(t, s, "P").Discharged, "")
}

func TestARegistrationKeepsTheBedUnlessItChangesTheWard(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"ward":"3","bed":"4"}`)
	s.Write(1, "P", "register", `{"ward":"Ward 3","name":"Amina"}`)
	equal(t, "place in the same ward", patient(t, s, "P").Place, stays.Place{Ward: "Ward 3", Bed: "4"})
	s.Write(1, "P", "register", `{"ward":"5"}`)
	equal(t, "place in another", patient(t, s, "P").Place, stays.Place{Ward: "5"})
}

func TestMovesToOneWardAgreeHoweverItIsSpelt(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, "P", "move", `{"ward":"3","bed":"4"}`)
	s.Write(2, "P", "move", `{"ward":"Ward 3","bed":"4"}`)
	equal(t, "alerts", len(patient(t, s, "P").Alerts), 0)
	s.Write(2, "P", "move", `{"ward":"Ward 3","bed":"5"}`)
	equal(t, "alerts once the beds differ", len(patient(t, s, "P").Alerts), 1)
}

func TestOrdersCountTheirDoses(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", "drug_order", `{"drug":"cefazolin","dose":"1 g","every_h":8}`)
	given := s.Now
	s.Write(2, "P", "drug_dose", `{"order":%q,"due":1}`, order)
	withheld := s.Now.Add(8 * time.Hour)
	s.Write(2, "P", "drug_dose", `{"order":%q,"due":2,"given":false,"at":%q}`, order, withheld.Format(time.RFC3339))
	o := patient(t, s, "P").Orders[0]
	equal(t, "due", o.Due, 3)
	equal(t, "last dose", o.LastDose, given.UnixMilli())
	equal(t, "due at", o.DueAt, withheld.Add(8*time.Hour).UnixMilli())

	s.Write(1, "P", "drug_order", `{"stop":%q}`, order)
	orders := patient(t, s, "P").Orders
	equal(t, "stopped", len(orders) == 1 && orders[0].Stopped && orders[0].DueAt == 0, true)
}

func TestCorrections(t *testing.T) {
	s := clinictest.New()
	correction := s.Write(1, "P", "correction", `{"target":%q,"reason":"wrong patient"}`, s.NextID(2, 1))
	s.Write(2, "P", "allergy", `{"substance":"latex"}`)
	p := patient(t, s, "P")
	equal(t, "allergies after a correction that came first", len(p.Allergies), 0)
	equal(t, "the original is struck through", p.Timeline[1].Struck, true)

	s.Write(1, "P", "correction", `{"target":%q}`, correction)
	equal(t, "allergies after the correction is corrected", len(patient(t, s, "P").Allergies), 1)

	first := s.Write(1, "P", "correction", `{"target":%q}`, s.NextID(1, 1))
	s.Write(1, "P", "correction", `{"target":%q}`, first)
	equal(t, "allergies beside a ring of corrections", len(patient(t, s, "P").Allergies), 1)
}

func TestMergesAreReversibleLinks(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "B", "register", `{"name":"Amina","ward":"1"}`)
	s.Write(2, "A", "register", `{"name":"Unknown","alias":"Mango River","ward":"2"}`)
	s.Write(2, "A", "allergy", `{"substance":"latex"}`)
	merge := s.Write(1, "A B", "merge", `{"into":"B"}`)
	opposed := s.Write(3, "B A", "merge", `{"into":"A"}`)
	a, b := patient(t, s, "A"), patient(t, s, "B")
	equal(t, "the old wristband leads to", a.MergedInto, "B")
	equal(t, "identity", b.Identity, identity.Identity{Name: "Amina", Alias: "Mango River"})
	equal(t, "records", len(b.Timeline), 5)
	equal(t, "allergies", len(b.Allergies), 1)
	equal(t, "board", len(clinic.Board([]clinic.Summary{a.Summary, b.Summary}, "")), 1)
	a.Key, a.MergedInto = "B", ""
	equal(t, "chart by either key", a, b)

	s.Write(1, "A B", "correction", `{"target":%q}`, merge)
	s.Write(1, "A", "correction", `{"target":%q}`, opposed) // names only one of the two
	a, b = patient(t, s, "A"), patient(t, s, "B")
	equal(t, "keys once undone", slices.Concat(a.Keys, b.Keys), []string{"A", "B"})
	equal(t, "allergies once undone", len(b.Allergies), 0)
}

func TestAWriteOnTheOldWristbandCanBeReplaced(t *testing.T) {
	s := clinictest.New()
	s.Offline(3)
	s.Write(1, "Q P", "merge", `{"into":"P"}`)
	s.Write(3, "Q", "triage", `{"category":"red"}`)
	s.Write(3, "Q", "move", `{"ward":"theatre"}`)
	s.Write(2, "P", "triage", `{"category":"green"}`)
	s.Write(2, "P", "discharge", `{"outcome":"home"}`)
	p := patient(t, s, "P")
	equal(t, "state", []any{p.Triage.Category, p.Discharged, len(p.Alerts)}, []any{"green", "home", 0})
}

func TestAMergeVouchesForNothingThatWasMissing(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "Q", "triage", `{"category":"red"}`)
	s.Write(2, "Q P", "merge", `{"into":"P"}`)
	s.Write(2, "P", "triage", `{"category":"green"}`)
	s.Entries[2].Seen.All = event.Spans{s.Entries[1].Position.Span()}
	triage := patient(t, s, "P").Triage
	equal(t, "triage", []any{triage.Category, triage.Disputed}, []any{"red", true})
}

func TestOneMergeVouchesForNoOther(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "R", "triage", `{"category":"red"}`)
	s.Write(2, "Q P", "merge", `{"into":"P"}`)
	s.Write(2, "P", "triage", `{"category":"green"}`)
	s.Write(3, "R P", "merge", `{"into":"P"}`)
	triage := patient(t, s, "P").Triage
	equal(t, "triage", []any{triage.Category, triage.Disputed}, []any{"red", true})
}

func TestAReturningPatientStaysOnTheBoardWhenIdentified(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Amina","ward":"1"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "register", `{"age":31}`)
	equal(t, "discharged after a change of details", patient(t, s, "P").Discharged, "home")
	s.Write(1, "U", "register", `{"alias":"Mango River","ward":"2"}`)
	s.Write(1, "U P", "merge", `{"into":"P"}`)
	equal(t, "ward 2's board", len(clinic.Board([]clinic.Summary{patient(t, s, "P").Summary}, "2")), 1)
	s.Write(2, "P", "discharge", `{"outcome":"transferred"}`)
	equal(t, "discharged again", patient(t, s, "P").Discharged, "transferred")
}

func TestAWrongClockDoesNotMoveTheNextDose(t *testing.T) {
	const year = 365 * 24 * 3600
	for name, spoil := range map[string]func(dose *event.Entry, all []event.Entry){
		"a phone a year ahead": func(dose *event.Entry, _ []event.Entry) { dose.Time += year * 1000 },
		"a server a year behind": func(_ *event.Entry, all []event.Entry) {
			for i := range all {
				all[i].Stamped -= year
			}
		},
		"a server that starts from the time of a backlog": func(dose *event.Entry, all []event.Entry) {
			all[1].Seen, all[1].Time = event.Seen{}, all[1].Time-year*1000
			all[1].Stamped, dose.Stamped = all[1].Stamped-year, dose.Stamped-year
		},
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{}`)
		order := s.Write(1, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
		due := s.Now.Add(8 * time.Hour).UnixMilli()
		s.Write(2, "P", "drug_dose", `{"order":%q,"due":1}`, order)
		spoil(&s.Entries[2], s.Entries)
		equal(t, name, patient(t, s, "P").Orders[0].DueAt, due)
	}
}

func TestBoardPutsTheUrgentFirst(t *testing.T) {
	s := clinictest.New()
	var all []clinic.Summary
	for _, category := range []string{"black", "green", "", "red", "grey", "yellow"} {
		s.Write(1, "P"+category, "triage", `{"category":%q}`, category)
		all = append(all, patient(t, s, "P"+category).Summary)
	}
	var keys []string
	for _, row := range clinic.Board(all, "w1") {
		keys = append(keys, row.Key)
	}
	equal(t, "order", keys, []string{"Pred", "P", "Pyellow", "Pgreen", "Pgrey", "Pblack"})
	equal(t, "another ward", len(clinic.Board(all, "w2")), 0)
}

func TestFHIRBodiesAreRead(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"resourceType":"Patient","name":[{"family":"Okoro","given":["Ada","N"]}],"gender":"female"}`)
	s.Write(1, "P", "allergy", `{"resourceType":"AllergyIntolerance","code":{"text":"Peanut"},"category":["food"]}`)
	s.Write(1, "P", "drug_order", `{"status":"stopped","medicationCodeableConcept":{"coding":[{"display":"Aspirin"}]}}`)
	s.Write(1, "P", "observation", `{"code":{"text":"Height"},"valueQuantity":{"value":166.5,"unit":"cm"}}`)
	p := patient(t, s, "P")
	equal(t, "name", p.Name, "Ada N Okoro")
	equal(t, "allergy", p.Allergies[0].Substance, "Peanut")
	equal(t, "order", p.Orders[0].Drug+fmt.Sprint(" ", p.Orders[0].Stopped), "Aspirin true")
	equal(t, "text", english.Of(clinic.Describe(p.Timeline[3])), "Observation: Height 166.5 cm")
}

func FuzzAnyBodyFolds(f *testing.F) {
	for _, body := range []string{
		`{}`, `{"name":[],"ward":{},"category":[1],"due":null,"target":7,"into":["x"],"at":"soon"}`,
		`{"every_h":"NaN","due":"9223372036854775807","at":1e300,"stop":true,"group":"ABBA"}`, `{"every_h":1e308,"at":-1e18}`,
	} {
		f.Add(body)
	}
	kinds := append([]string{"vitals", "drug_dose", "surgery", "note", "move", "acknowledge", "x"}, record.EssentialKinds...)
	f.Fuzz(func(t *testing.T, body string) {
		if !json.Valid([]byte(body)) {
			t.Skip()
		}
		s := clinictest.New()
		s.Offline(2)
		for _, kind := range kinds {
			s.Write(1, "P Q G1", kind, "%s", body)
			s.Write(2, "P", kind, "%s", body)
		}
		p := patient(t, s, "P")
		if _, err := json.Marshal(p); err != nil || len(p.Timeline) != len(s.Entries) {
			t.Fatalf("%d of %d records; error %v", len(p.Timeline), len(s.Entries), err)
		}
	})
}

func BenchmarkPatient(b *testing.B) {
	for _, n := range []int{2000, 100_000} {
		s := clinictest.New()
		for i := range n / 4 {
			phone := event.PhoneID(i % 30)
			order := s.Write(phone, "P", "drug_order", `{"drug":"ketamine","dose":"20 mg","route":"IV"}`)
			s.Write(phone, "P", "drug_dose", `{"drug":"ketamine","dose":"20 mg","order":%q,"due":1}`, order)
			s.Write(phone, "P", "vitals", `{"pulse":96,"systolic":110,"diastolic":70,"resp":18,"spo2":97}`)
			s.Write(phone, "P", "triage", `{"scheme":"START","category":"red"}`)
		}
		held := clinic.Site{Read: func(event.Entity) ([]event.Entry, error) { return s.Entries, nil }}
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				if _, err := held.Patient("P"); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
