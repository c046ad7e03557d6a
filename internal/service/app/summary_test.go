package app

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func TestFindDropsTheStruckNameOfAnotherWardsPatient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.enrol("other", "B")
		a := s.enrol("nurse", "A")
		s.write(patient("P-1"), "register", `{"name":"Amina Yusuf","ward":"B"}`)
		s.write(patient("P-1"), "vitals", `{}`)
		wrong := s.write(patient("P-1"), "register", `{"name":"Bruno Okello"}`)
		a.use(listHolds, onScreen)
		s.write(patient("P-1"), "correction", fmt.Sprintf(`{"target":"%s"}`, wrong))
		a.use(listHolds, onScreen)
		if right, struck := ask[Found](a, "find", `"Amina"`), ask[Found](a, "find", `"Bruno"`); len(right.Matches) != 1 || len(struck.Matches) != 0 {
			t.Errorf("the right name finds %v, and the struck one %v", right.Matches, struck.Matches)
		}
		if keys := a.boardKeys(); len(keys) > 0 {
			t.Errorf("the board is %q", keys)
		}
	})
}

func TestASummaryWhoseLastDoseIsStruckHasTheOneBeforeOrSaysThatItMayNot(t *testing.T) {
	for _, byItself := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestSite(t, 64)
			s.enrol("other", "B")
			a := s.enrol("nurse", "A")
			a.Close()
			records := a.records.Clone()
			s.write(patient("P-1"), "register", `{"ward":"B"}`)
			s.write(patient("P-1"), "drug_dose", `{"drug":"morphine"}`)
			time.Sleep(time.Minute)
			last := s.write(patient("P-1"), "drug_dose", `{"drug":"morphine"}`)
			strike := fmt.Sprintf(`{"target":"%s"}`, last)
			a = s.open(Config{Store: a.records, Cache: a.cache})
			a.chartOf("P-1")
			a.chartOf("P-2")
			a.use(3*saveEvery, onScreen)
			if a.files().LeftOut(patient("P-1")) != 1 {
				t.Fatal("the summary has both doses")
			}
			if !byItself {
				s.write(patient("P-1"), "correction", strike)
			}
			a.use(3*saveEvery, onScreen)
			a.files().Save()
			a.Close()
			a = openOffline(t, records, a.cache)
			want := "Morphine was given"
			if byItself {
				a.write("P-1", "correction", `"body":`+strike)
				want = english.Of(partOfChart)
			}
			a.chartOf("P-1")
			if got := a.doseWarnings("P-1", "morphine"); !strings.Contains(got, want) {
				t.Errorf("struck on this phone: %v; another dose draws %q", byItself, got)
			}
		})
	}
}

func TestFindDropsTheStruckNameOfAPatientWhoCameAndLeftWhileTheAppWasClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 1024)
		a := s.enrol("nurse", "A")
		a.Close()
		wrong := s.write(patient("P-1"), "register", `{"name":"Bruno Okello","ward":"B"}`)
		s.write(patient("P-1"), "correction", fmt.Sprintf(`{"target":"%s"}`, wrong))
		s.write(patient("P-1"), "discharge", `{"outcome":"home"}`)
		s.writeAll(2*smallItem, func(int) event.Write { // so that the list comes before these are read
			return event.Write{Entities: []event.Entity{patient("B-1")}, Kind: "vitals", Body: []byte(`{}`)}
		})
		a = s.open(Config{Store: a.records, Cache: a.cache})
		a.use(listHolds, onScreen)
		if found := ask[Found](a, "find", `"P-1"`).Matches; len(found) != 1 || found[0].Name != "" {
			t.Errorf("the wristband finds %v", found)
		}
	})
}
