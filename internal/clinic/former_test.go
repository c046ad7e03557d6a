package clinic_test

import (
	"encoding/json"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

var positionField = regexp.MustCompile(`"position":"[^"]*"`)

// chartsOf gives all that is shown of some patients, but for positions.
func chartsOf(t *testing.T, s *clinictest.Story, keys []string) (charts []string) {
	site := clinic.Site{Read: s.Read, Kin: s.SiteKin(), Ward: s.Ward, Staffed: stays.Among(s.Wards())}
	for _, key := range keys {
		p, err := site.Patient(key)
		if err != nil {
			t.Fatal(err)
		}
		shown, _ := json.Marshal(p)
		charts = append(charts, positionField.ReplaceAllString(string(shown), ""))
	}
	return charts
}

func TestAChartReadsAsItDidOnceALostStretchIsImported(t *testing.T) {
	for seed := range uint64(300) {
		s, ward := clinictest.Draw(seed)
		want := chartsOf(t, s, ward.Keys)

		dice := rand.New(rand.NewPCG(seed, 1))
		from := dice.IntN(len(s.Entries))
		to := from + 1 + dice.IntN(len(s.Entries)-from)
		lost := slices.Clone(s.Entries[from:to])
		for i := range lost {
			lost[i].After = event.FormerlyAt(lost[i].Position)
			lost[i].Position = event.Position{Term: event.NewTerm(1000, 0), Seq: uint32(i + 1)}
		}
		s.Entries = order.Arrange(append(slices.Delete(s.Entries, from, to), lost...))
		for i, got := range chartsOf(t, s, ward.Keys) {
			if got != want[i] {
				t.Fatalf("seed %d: the chart was\n%s\nand is\n%s", seed, want[i], got)
			}
		}
	}
}

func TestADoseThatIsImportedFromALostPageIsNotTakenForOneSinceTheLoss(t *testing.T) {
	s := clinictest.New()
	order := s.Write(1, "P", record.KindOrder, `{"drug":"morphine","every_h":4}`)
	s.Write(1, "P", record.KindDose, `{"drug":"morphine","order":%q}`, order)
	dose := &s.Entries[1]
	lost := event.Spans{{Term: dose.Position.Term, From: 2, To: 9}} // the export was made before the rest
	dose.After = event.FormerlyAt(dose.Position)
	dose.Position = event.Position{Term: event.NewTerm(1000, 0), Seq: 1}
	p, err := clinic.Site{Read: s.Read, WrittenOff: lost}.Patient("P")
	if err != nil || !p.Orders[0].DosesUnknown {
		t.Errorf("the orders are %+v, %v", p.Orders, err)
	}
}
