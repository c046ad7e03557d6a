package app

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/english"
)

// A nurse's phone is shut while a bag is recalled, a wristband is given out and an allergy is saved. It is then the first to
// meet a replacement.
func TestNoCheckPassesInSilenceWhileRecordsAreBeingGathered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 1024)
		nurse := s.enrol("nurse", "A")
		var others []offline
		for _, name := range []string{"b", "c", "d", "e", "f"} {
			others = append(others, s.enrol(name, "C"))
		}
		s.write(patient("P-1"), "register", `{"ward":"A","blood_group":"A+"}`)
		s.write(unit(redCells), "blood_receive", `{"expires":"2999-01-01","group":"A+","product":"red_cells"}`)
		s.write(unit("WBB-2-RC"), "blood_receive", `{"expires":"2999-01-01","group":"A+","product":"red_cells"}`)
		nurse.use(listHolds, onScreen)
		nurse.Close()
		s.write(unit(redCells), "blood_discard", `{"reason":"recalled"}`)
		s.write(patient("P-2"), "register", `{"ward":"A"}`)
		s.write(patient("P-1"), "allergy", `{"substance":"morphine"}`)
		time.Sleep(time.Minute)
		for _, other := range others {
			other.Close()
		}
		ordering := func(drug string) []phrase.Phrase {
			return nurse.warnings(fmt.Sprintf(
				`{"now":%d,"write":{"type":"patient","key":"P-1","kind":"drug_order","body":{"drug":%q}}}`, time.Now().UnixMilli(), drug))
		}

		s.replace()
		nurse = s.open(Config{Store: nurse.records, Cache: nurse.cache})
		nurse.use(15*time.Second, onScreen)
		if got := nurse.unitWarnings(`"patient":"P-1"`); !strings.Contains(got, english.Of(partOfUnit)) {
			t.Errorf("giving the recalled bag draws %q", got)
		}
		if got := ask[WristbandCheck](nurse, "checkWristband", `"P-2"`); len(got.Doubts) == 0 {
			t.Errorf("the used wristband gives %+v", got)
		}
		if got := ordering("morphine"); !slices.Contains(got, phrase.Say("lacks.rebuilding")) {
			t.Errorf("the order draws %q", got)
		}

		for _, other := range others {
			s.open(Config{Store: other.records, Cache: other.cache}).use(5*time.Second, onScreen)
		}
		nurse.use(listHolds, onScreen)
		if got := nurse.unitWarnings(`"patient":"P-1"`); got == "" || strings.Contains(got, english.Of(partOfUnit)) {
			t.Errorf("afterwards the recalled bag draws %q", got)
		}
		for _, when := range []string{"afterwards", "after a restart"} {
			if got := nurse.checkUnit(`{"number":"WBB-2","code":"RC","patient":"P-1"}`); len(got.Findings.Texts()) > 0 {
				t.Errorf("%s a sound bag draws %q", when, got.Findings.Texts())
			}
			if got := ask[WristbandCheck](nurse, "checkWristband", `"P-3"`); len(got.Doubts) > 0 {
				t.Errorf("%s a new wristband gives %+v", when, got)
			}
			if got := ordering("paracetamol"); len(got) > 0 {
				t.Errorf("%s a harmless order draws %q", when, got)
			}
			s.stop()
			s.start()
			nurse.use(15*time.Second, onScreen)
		}
	})
}
