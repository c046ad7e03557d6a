package clinic_test

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// monitor writes so many readings of a pulse, which rises from a first value by some step.
func monitor(s *clinictest.Story, key string, n, first, step int) (ids []event.ID) {
	for i := range n {
		ids = append(ids, s.Write(1, key, "vitals", `{"pulse":%d}`, first+i%50*step))
	}
	return ids
}

func TestALongChartShowsTheReadingsThatItsWholeHistoryDoes(t *testing.T) {
	const long, wrong = 3000, 600
	strike := func(s *clinictest.Story, key string, ids []event.ID) {
		for _, id := range ids {
			s.Write(1, key, "correction", `{"target":"%s"}`, id)
		}
	}
	for name, tell := range map[string]func(*clinictest.Story){
		"a long run of the latest is struck": func(s *clinictest.Story) {
			strike(s, "P", monitor(s, "P", long, 60, 1)[long-wrong:])
		},
		"they are struck on a merged wristband": func(s *clinictest.Story) {
			ids := monitor(s, "P", long, 60, 1)
			s.Write(1, "P Q", "merge", `{"into":"Q"}`)
			strike(s, "Q", ids[long-wrong:])
		},
		"they are another patient's": func(s *clinictest.Story) {
			splitOff(s, "P Q", monitor(s, "P", long, 60, 1)[long-2*wrong:]...)
		},
		"one old reading is another patient's": func(s *clinictest.Story) {
			splitOff(s, "P Q", monitor(s, "P", long, 60, 1)[100:101]...)
		},
		"a pulse after a death is followed by a flat line": func(s *clinictest.Story) {
			s.Write(1, "P", "discharge", `{"outcome":"died"}`)
			monitor(s, "P", 10, 0, 0)
			monitor(s, "P", 1, 40, 0)
			monitor(s, "P", long, 0, 0)
		},
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"ward":"A"}`)
		s.Write(1, "Q", "register", `{"ward":"A"}`)
		tell(s)
		for _, key := range []string{"P", "Q"} {
			site, allowance := clinic.Site{}.Within(s.Thin, clinic.Need{Weight: 1_000_000})
			got, _ := site.Patient(key)
			want, _ := clinic.Site{Read: s.Read}.Patient(key)
			what := fmt.Sprintf("%s, when %s", key, name)
			equal(t, what, []any{got.Signs, alertKinds(got), got.Records}, []any{want.Signs, alertKinds(want), want.Records})
			equal(t, what+": abridged", allowance.Omitted(record.PatientType) > 0, key == "P" || len(want.Chains) > 1)
		}
	}
}

func TestAChartSaysSoIfItHasNoRoomForTheReadingsThatWereMoved(t *testing.T) {
	s := clinictest.New()
	splitOff(s, "P Q", monitor(s, "P", 3000, 60, 1)[1000:]...)
	site, _ := clinic.Site{}.Within(s.Thin, clinic.Need{Weight: 500_000})
	p, _ := site.Patient("P")
	equal(t, "too large", slices.Contains(alertKinds(p), record.AlertTooLarge), true)
}
