package app

import (
	"fmt"
	"testing"
	"testing/synctest"

	"lifeboat/internal/model/event"
)

// twoOnOneBand has a ward of two phones. The first has registered Omar with an allergy and many readings, and then Lina on his wristband.
func twoOnOneBand(t *testing.T) (s *testSite, first, second offline, lina event.ID) {
	s = newTestSite(t, 1024)
	first, second = s.enrol("first", "A"), s.enrol("second", "A")
	s.enrol("third", "B")
	first.write("P-1", "register", `"body":{"name":"Omar","ward":"A","admit":true}`)
	first.write("P-1", "allergy", `"body":{"substance":"penicillin"}`)
	for range 2 * event.MaxSeenSpans {
		first.write("P-9", "vitals", `"body":{}`)
		first.write("P-1", "vitals", `"body":{}`)
	}
	lina = first.write("P-1", "register", `"body":{"name":"Lina","ward":"A","admit":true}`)
	first.use(listHolds, onScreen)
	second.use(listHolds, onScreen)
	return s, first, second, lina
}

func (a offline) splitOff(registration event.ID) {
	a.chartOf("P-1")
	a.writeDrawn("P-1 P-2", "split", fmt.Sprintf(`{"into":"P-2","records":[%q]}`, registration))
	a.use(listHolds, onScreen)
}

func (s *testSite) expectSorted() {
	s.t.Helper()
	if lina := must(s.truth().Patient("P-2")); lina.Name != "Lina" || len(lina.Alerts)+len(lina.Allergies) > 0 {
		s.t.Errorf("%s has %+v and %+v", lina.Name, lina.Allergies, lina.Alerts)
	}
}

func TestASplitOfABusyChartHasSeenAllThatItShowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, second, lina := twoOnOneBand(t)
		second.splitOff(lina)
		s.expectSorted()
	})
}

func TestAMergeHasSeenTheSplitThatItsChartShowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, first, second, lina := twoOnOneBand(t)
		first.write("P-0", "register", `"body":{"name":"Omar"}`)
		first.write("P-0", "allergy", `"body":{"substance":"latex"}`)
		first.write("P-0", "discharge", `"body":{}`)
		first.splitOff(lina)
		second.use(listHolds, onScreen)
		second.chartOf("P-0")
		second.chartOf("P-1")
		second.writeDrawn("P-1 P-0", "merge", `{"into":"P-0"}`)
		second.use(listHolds, onScreen)
		s.expectSorted()
	})
}

func TestAnyWriteHasSeenASplitOfManyTermsAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, first, second, lina := twoOnOneBand(t)
		first.splitOff(lina)
		for range event.SeenTerms + 2 {
			s.stop()
			s.start()
			second.use(listHolds, onScreen)
			s.write(patient("P-9"), "note", `{}`)
			second.use(listHolds, onScreen)
		}
		second.chartOf("P-1")
		second.write("P-1", "surgery", `"body":{}`)
		second.write("P-1", "vitals", `"body":{}`)
		second.use(listHolds, onScreen)
		s.expectSorted()
	})
}
