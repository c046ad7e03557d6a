package clinic_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
)

// inEachZone writes some records on 2 March, first with the date alone and then an hour to one side of the start of that day,
// where UTC has them in the other order. It gives the whole chart, and that of a phone that keeps so many observations.
func inEachZone(t *testing.T, recent int, write func(s *clinictest.Story, n int, at string), compare func(zone string, held, whole *clinic.Patient)) {
	for name, hours := range map[string]int{"west": -5, "east": 9} {
		zone := time.FixedZone(name, hours*60*60)
		s := clinictest.New()
		s.Write(1, "P", "register", `{"ward":"A"}`)
		s.Now = s.Now.AddDate(0, 0, 2)
		near := time.Date(2026, time.March, 2, hours/max(hours, -hours), 0, 0, 0, zone).Format(time.RFC3339)
		for n, at := range []string{"2026-03-02", "2026-03-02", "2026-03-02", near, near, near, "2026-03-01T03:00:00Z"} {
			write(s, n, at)
		}
		at := site(s)
		at.Zone = zone
		whole, _ := at.Patient("P")
		var kept []event.Entry
		for i, keep := range (clinic.Care{}).Keep(clinictest.Entity("P"), s.Entries, recent) {
			if keep {
				kept = append(kept, s.Entries[i])
			}
		}
		s.Entries = kept
		held, _ := at.Patient("P")
		compare(name, held, whole)
	}
}

func TestAnotherWardsPhoneHasTheLastDoseThoughOneHasADateAlone(t *testing.T) {
	dose := func(s *clinictest.Story, _ int, at string) {
		s.Write(1, "P", "drug_dose", `{"drug":"morphine","at":%q}`, at)
	}
	inEachZone(t, 0, dose, func(zone string, held, whole *clinic.Patient) {
		last := func(p *clinic.Patient) int64 {
			return slices.MaxFunc(p.Doses, func(a, b drugs.Dose) int { return cmp.Compare(a.At, b.At) }).At
		}
		equal(t, zone, last(held), last(whole))
	})
}

func TestAPhoneHasTheLatestReadingThoughOneHasADateAlone(t *testing.T) {
	reading := func(s *clinictest.Story, n int, at string) {
		s.Write(1, "P", "vitals", `{"pulse":%d,"at":%q}`, 60+n, at)
	}
	inEachZone(t, 1, reading, func(zone string, held, whole *clinic.Patient) { equal(t, zone, held.Signs, whole.Signs) })
}
