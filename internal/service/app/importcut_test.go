//go:build !js

package app

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/rescue"
)

// importInTwoTries imports a file whose records are in a term of some number. The first try stops before a patient's allergy.
// After each, it says what is wrong with her chart on an app, if anything is.
func importInTwoTries(t *testing.T, term uint32) (faults [2]string) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		a := []offline{s.enrol("b1", "A"), s.enrol("b2", "A"), s.enrol("b3", "A")}[0]
		var lines []string
		add := func(key, kind, body string) {
			lines = append(lines, fmt.Sprintf(`{"type":"patient","key":%q,"kind":%q,"body":%s,"id":"7-1-%d","position":"%d.00000006:%[4]d","time":%[6]d,"seen":{}}`+"\n",
				key, kind, body, len(lines)+1, term, time.Now().UnixMilli()))
		}
		add("P-1", "register", `{"ward":"A"}`)
		add("P-1", "drug_order", `{"drug":"gentamicin","dose":"240 mg","every_h":24}`)
		add("P-1", "dose", `{"drug":"gentamicin","dose":"240 mg"}`)
		for len(lines) < 2100 { // more than one batch
			add("P-2", "note", `{}`)
		}
		first := strings.Join(lines, "")
		add("P-1", "allergy", `{"substance":"latex"}`)
		whole := strings.Join(lines, "")
		survey := must(rescue.SurveyOf(strings.NewReader(whole)))
		for i, file := range []io.Reader{io.MultiReader(strings.NewReader(first), iotest.ErrReader(io.ErrUnexpectedEOF)), strings.NewReader(whole)} {
			_, err := rescue.Import(t.Context(), importing{s}, survey, file, time.Minute)
			a.chartOf("P-1")
			a.use(3*saveEvery, onScreen)
			chart, ended := a.chartOf("P-1"), i == 1
			if doubt := s.ordersOnServer("P-1")[0].UnknownWhy; (doubt == "") != ended {
				faults[i] = fmt.Sprintf("after try %d the server's doubt of the order is %q", i+1, doubt)
			}
			if len(chart.Orders) != 1 || (err == nil) != ended {
				t.Fatalf("try %d gives %v, and the orders %v", i+1, err, chart.Orders)
			}
			if chart.Complete != ended || (chart.Orders[0].UnknownWhy == "") != ended {
				faults[i] = fmt.Sprintf("after try %d the chart says %q, and its order's doubt is %q", i+1, english.Of(chart.Lacks), chart.Orders[0].UnknownWhy)
			}
			clear(a.answers) // as after a start with no server
			if a.lacksImported(event.Entity{Type: "patient", Key: "P-1"}) == ended {
				faults[i] = fmt.Sprintf("after try %d the app is wrong about the import without the server's word", i+1)
			}
		}
	})
	return faults
}

func TestAnImportThatHasStoppedGivesNoAllClearAndCallsNoDoseDue(t *testing.T) {
	if faults := importInTwoTries(t, 1); faults != [2]string{} {
		t.Error(faults)
	}
}

func TestAStoppedImportThatGivesNewPositionsGivesNoAllClear(t *testing.T) {
	const aheadOfTheClock = 2_000_000_000 // so its records cannot keep their positions
	if faults := importInTwoTries(t, aheadOfTheClock); faults != [2]string{} {
		t.Error(faults)
	}
}
