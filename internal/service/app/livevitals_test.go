package app

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// takeVitals records some signs of P-1's, as the form does.
func (a offline) takeVitals(signs string) {
	if ask[bool](a, "bearsOnFlag", `{"key":"P-1","body":{`+signs+`}}`) {
		signs += `,"urgent":true`
	}
	a.write("P-1", "vitals", `"body":{`+signs+`}`)
}

func (a offline) wantBoardFlag(want earlywarning.Level) {
	a.t.Helper()
	var got earlywarning.Level
	if flag := ask[[]Row](a, "board", "null")[0].Flag; flag != nil {
		got = flag.Level
	}
	if got != want {
		a.t.Errorf("the board's flag is %q, want %q", got, want)
	}
}

func TestVitalSignsFromBeforeARestartReachColleagues(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		w.fitRadio(&w.amal)
		w.amal.takeVitals(`"temp":37`)
		w.amal.takeVitals(`"pulse":150,"systolic":70,"gcs":8`)
		w.reopen(&w.amal)
		w.work(20 * time.Second)
		w.bea.wantBoardFlag(earlywarning.High)
		w.bea.chartOf("P-1")
		w.work(5 * time.Second)
		if got := w.bea.chartOf("P-1").Records; got != 4 {
			t.Errorf("the open chart has %d of 4 records", got)
		}
	})
}

func TestABoardHasAFlagThatTwoSetsAddUpTo(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.loseServer()
		for _, signs := range []string{`"resp":22,"spo2":93`, `"pulse":115,"systolic":98`} {
			w.amal.takeVitals(signs)
			w.work(5 * time.Second)
		}
		w.bea.wantBoardFlag(earlywarning.High)
	})
}

// saveWithoutBea has bea miss what is saved next, as she would between two syncs.
func (w *darkWard) saveWithoutBea() {
	w.startHub("store", "office")
	w.startHub("lab", "office")
	w.work(time.Minute)
	w.bea.Close()
}

func TestABusyPhonePassesOnAllThatItSavedAsTheServerDied(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.saveWithoutBea()
		w.amal.write("P-1", "allergy", `"body":{"substance":"latex"}`)
		for n := range 40 {
			w.amal.write("P-1", "note", fmt.Sprintf(`"body":{"text":"note %d"}`, n))
		}
		w.amal.use(time.Second, onScreen)
		w.stop()
		w.reopen(&w.bea)
		w.work(30 * time.Second)
		if chart := w.bea.wantDue(drugs.DueYes); len(chart.Allergies) != 1 {
			t.Errorf("the allergies are %v", chart.Allergies)
		}
	})
}

func TestAPictureThatWasSavedAsTheServerDiedCastsNoDoubt(t *testing.T) {
	inWard(t, func(_ *testing.T, w *darkWard) {
		w.saveWithoutBea()
		ask[event.ID](w.amal, "write", `{"type":"picture","key":"1","kind":"picture","body":{"jpeg":"`+strings.Repeat("A", 100_000)+`"}}`)
		w.amal.use(5*time.Second, onScreen)
		w.stop()
		w.reopen(&w.bea)
		w.work(30 * time.Second)
		w.bea.wantDue(drugs.DueYes)
	})
}

func TestARevokedPhonesPostDoesNotReturnInTheNextOutage(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.hub.SetAwake(false)
		w.amal.Close()
		w.bea.Close()
		time.Sleep(time.Second)
		w.do(func(s *server.Server) { must(0, s.Revoke("amal")) })
		w.stop()
		w.hub.SetAwake(true)
		w.reopen(&w.amal)
		w.reopen(&w.bea)
		w.amal.takeVitals(`"pulse":60`)
		wantRecords := func(want int) {
			t.Helper()
			w.bea.chartOf("P-1")
			w.bea.use(time.Minute, onScreen)
			if got := w.bea.chartOf("P-1").Records; got != want {
				t.Fatalf("the chart has %d records, want %d", got, want)
			}
		}
		wantRecords(3)
		w.amal.Close()
		w.start()
		wantRecords(2)
		w.bea.chartOf("P-2")
		w.stop()
		w.bea.use(10*time.Second, onScreen)
		wantRecords(2)
	})
}
