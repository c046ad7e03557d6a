package ledger_test

import (
	"reflect"
	"testing"

	"lifeboat/internal/storage/store/storetest"
)

func TestAViewForFewChartsGivesTheSameChartsWhileStampingGoesOn(t *testing.T) {
	f := newFixture(t, 3)
	f.onManyCharts(20)
	f.OpenTerm(f.entries[0].Position.Term)
	half := len(f.entries) / 2
	for _, e := range f.entries[:half] {
		f.Stamp(e.Event, e.Stamped, e.Essential)
	}
	usual, few := f.View().Charts(), f.View().ForFewCharts().Charts()
	compare := func(when string) {
		for n := range patients {
			want, err := usual(patient(n), nil)
			storetest.Must(t, err)
			got, err := few(patient(n), nil)
			storetest.Must(t, err)
			if len(want) == 0 || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s, chart %d differs: it has %d entries, and should have %d", when, n, len(got), len(want))
			}
		}
	}
	compare("at once")
	for _, e := range f.entries[half:] {
		f.Stamp(e.Event, e.Stamped, e.Essential)
	}
	f.work()
	compare("after more stamps")
}
