package app

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/english"
)

const (
	onForm    = `{"visible":true,"focus":{"type":"patient","key":"P-1"}}`
	redCells  = donation + "-E0336V00"
	receiving = `"receiving":true,"product":"red_cells"`
)

// doseWarnings leaves out the question that every dose draws while there is no server.
func (a offline) doseWarnings(key, drug string) string {
	a.t.Helper()
	return strings.TrimSpace(strings.TrimSuffix(a.allDoseWarnings(key, drug), english.Of(colleaguesUnheard)))
}

func (a offline) allDoseWarnings(key, drug string) string {
	a.t.Helper()
	write := fmt.Sprintf(`{"type":"patient","key":%q,"kind":"drug_dose","body":{"drug":%q}}`, key, drug)
	return strings.Join(english.Each(a.warnings(fmt.Sprintf(`{"write":%s,"now":%d}`, write, now()))), " ")
}

func (a offline) unitWarnings(use string) string {
	a.t.Helper()
	return strings.Join(english.Each(a.checkUnit(fmt.Sprintf(`{"number":"%sH",%s}`, donation, use)).Findings.Texts()), " ")
}

// allergyInABacklog gives an app with a form open, whose engine has been sent an allergy in one large run.
func allergyInABacklog(t *testing.T) (*testSite, offline) {
	s := newTestSite(t, 1024)
	s.write(patient("P-1"), "register", `{"ward":"A"}`)
	a := s.enrol("nurse", "A")
	a.chartOf("P-1")
	a.use(listHolds, onScreen)
	s.writeAll(2*smallItem, func(n int) event.Write {
		if n == smallItem {
			return event.Write{Entities: []event.Entity{patient("P-1")}, Kind: "allergy", Body: []byte(`{"substance":"penicillin"}`)}
		}
		return event.Write{Entities: []event.Entity{patient("B-1")}, Kind: "vitals", Body: []byte(`{}`)}
	})
	a.receive()
	return s, a
}

// receive has the engine sync, while the app does no work.
func (a offline) receive() {
	time.Sleep(time.Second)
	a.host.SyncNow()
	time.Sleep(time.Second)
}

func TestAFormHearsOfAnAllergyThatCameInABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a := allergyInABacklog(t)
		if news := strings.Join(english.Each(ask[Status](a, "work", onForm).News), " "); !strings.Contains(news, "penicillin") {
			t.Errorf("the form is told %q", news)
		}
	})
}

func TestAFormIsCheckedAgainstAllThatThePhoneHasReceived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := allergyInABacklog(t)
		s.stop()
		synctest.Wait() // until the phone has noticed
		if got := a.doseWarnings("P-1", "penicillin"); got != "Allergic to penicillin." {
			t.Errorf("the warnings are %q", got)
		}
	})
}

// newcomer gives an app that knows the charts in use, and has no room for the history so far.
func (s *testSite) newcomer() offline {
	keepers := []offline{s.enrol("b1", "B"), s.enrol("b2", "B"), s.enrol("b3", "C")} // or it would be the second ward
	s.budget = 60_000
	s.writeAll(2000, func(int) event.Write {
		noise := rand.Text() + rand.Text()
		return event.Write{Entities: []event.Entity{{Type: "stores", Key: noise}}, Kind: "note", Body: fmt.Appendf(nil, `{"text":%q}`, rand.Text())}
	})
	for _, keeper := range keepers {
		keeper.use(listHolds, onScreen)
	}
	s.write(patient("P-2"), "register", `{"ward":"A","blood_group":"A+"}`)
	a := s.enrol("newcomer", "A")
	a.use(listHolds, onScreen)
	if met := a.files().Find("P"); len(met) != 1 {
		s.t.Fatalf("the newcomer has met %+v", met)
	}
	return a
}

func (s *testSite) useAUnit() {
	s.write(patient("P-1"), "register", `{"ward":"A","blood_group":"A+"}`)
	s.write(unit(redCells), "blood_receive", `{"expires":"2999-01-01","group":"A+","product":"red_cells"}`)
	s.write(patient("P-1"), "transfusion", `{"reaction":"a rash"}`, unit(redCells))
	s.write(patient("P-1"), "discharge", `{"outcome":"home"}`)
}

func TestAUsedUnitIsKnownForTheWholeMissionWithNoServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		a := s.enrol("nurse", "A")
		s.useAUnit()
		a.use(listHolds, onScreen)
		s.stop()
		a.tidyAfter(40 * 24 * time.Hour)
		a.files().Save()
		if strings.Contains(string(readStore(t, a.cache, map[string]int{})), "a rash") {
			t.Error("the unit's chart still tells of its patient")
		}
		a = a.idle(0)
		if got := a.unitWarnings(`"patient":"P-2"`); !strings.Contains(got, "already recorded as given to P-1") {
			t.Errorf("giving it draws %q", got)
		}
		if got := a.unitWarnings(receiving); !strings.Contains(got, "(A+ red cells) was received already") || !strings.Contains(got, "given to P-1") {
			t.Errorf("receiving it draws %q", got)
		}
		s.start()
		a = s.open(Config{Store: a.records, Cache: a.cache})
		a.use(listHolds, onScreen)
		query := fmt.Sprintf(`{"key":%q,"lines":10}`, redCells)
		ask[UnitChart](a, "unit", query)
		a.use(time.Second, onScreen)
		if chart := ask[UnitChart](a, "unit", query); !strings.Contains(asJSON(chart.Timeline), "a rash") {
			t.Errorf("with a server, its chart says %q, and has %s", english.Of(chart.Lacks), asJSON(chart.Timeline))
		}
	})
}

func TestAPhoneThatNeverMetAUnitAsksTheServerOrSaysThatItCannotTell(t *testing.T) {
	for _, online := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestSite(t, 64)
			s.useAUnit()
			a := s.newcomer()
			want := "was received already"
			if !online {
				s.stop()
				a.use(time.Second, onScreen)
				want = "may lack records of this unit"
			}
			if got := a.unitWarnings(receiving); !strings.Contains(got, want) {
				t.Errorf("online: %v; receiving it draws %q", online, got)
			}
			lacks := strings.Join(english.Each(ask[[]phrase.Phrase](a, "lookUpUnit", fmt.Sprintf(`"%sH"`, donation))), " ")
			found := ask[Found](a, "find", fmt.Sprintf(`"%sH"`, donation)).Units
			if online != (len(found) == 1) || online != (lacks == "") {
				t.Errorf("online: %v; its number finds %+v, and %q", online, found, lacks)
			}
			other := `{"number":"WBB-014","receiving":true}`
			if got := english.Each(a.checkUnit(other).Findings.Texts()); online != (len(got) == 0) {
				t.Errorf("online: %v; a new unit draws %q", online, got)
			}
		})
	}
}

func TestAFormSaysThatThePhoneIsBehindOnWhatItIsCheckedAgainst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		a := s.enrol("nurse", "A")
		s.write(patient("P-1"), "register", `{"ward":"A","blood_group":"A+"}`)
		s.write(unit(redCells), "blood_receive", `{"expires":"2999-01-01","group":"A+","product":"red_cells"}`)
		a.use(listHolds, onScreen)
		s.stop()
		a.use(time.Second, onScreen)
		all := func() []string {
			moving := fmt.Sprintf(`{"number":%q,"moving":"out"}`, redCells)
			return []string{
				a.doseWarnings("P-1", "morphine"), a.unitWarnings(`"patient":"P-1"`),
				strings.Join(english.Each(a.checkUnit(moving).Findings.Texts()), " "),
			}
		}
		if got := all(); !slices.Equal(got, []string{"", english.Of(notYetHeard), ""}) {
			t.Errorf("a phone that had kept up, and reaches nobody, warns %q", got)
		}
		list, asOf := a.files().List()
		longer := &census.List{Header: list.Header}
		for _, line := range list.Lines { // the server's last list named one more record of each
			line.Tally = census.Tally{Held: event.Spans{{Term: line.Tally.Held[0].Term, From: 1, To: 2}}}
			longer.Lines = append(longer.Lines, line)
		}
		a.files().Adopt(longer, asOf, "A", now())
		want := []string{english.Of(partOfChart), english.Of(partOfChart) + " " + english.Of(partOfUnit), english.Of(partOfUnit)}
		if got := all(); asJSON(got) != asJSON(want) {
			t.Errorf("a phone that is behind warns %q", got)
		}
	})
}

func TestAnOldChartHasTheRecordsOfEverySpelling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(patient("P-104"), "register", `{"ward":"A"}`)
		s.write(patient("p104"), "allergy", `{"substance":"penicillin"}`)
		s.write(patient("P-104"), "discharge", `{"outcome":"home"}`)
		a := s.newcomer()
		a.chartOf("P-104")
		a.use(time.Second, onScreen)
		if chart := a.chartOf("P-104"); len(chart.Allergies) != 1 {
			t.Errorf("the chart has %q, and says %q", kindsOf(chart), english.Of(chart.Lacks))
		}
	})
}

func TestAReturningPatientsChartDoesNotVouchForAStayThatThePhoneNeverMet(t *testing.T) {
	const doubt = "may lack an earlier stay"
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		first := s.enrol("first", "A")
		s.useAUnit()
		first.use(listHolds, onScreen)
		first.Close()
		late := s.newcomer()
		s.stop()
		late.use(time.Second, onScreen)
		late.write("P-1", "register", `"body":{"ward":"A"}`)
		if got := english.Of(late.chartOf("P-1").Lacks); !strings.Contains(got, doubt) {
			t.Errorf("a phone that came later says %q", got)
		}
		if got := english.Of(late.chartOf("P-2").Lacks); strings.Contains(got, doubt) {
			t.Errorf("of a listed chart it says %q", got)
		}

		first = first.idle(0)
		first.write("P-new", "register", `"body":{"ward":"A"}`)
		if got := english.Of(first.chartOf("P-new").Lacks); strings.Contains(got, doubt) {
			t.Errorf("a phone that has met every wristband says %q", got)
		}
		first.tidyAfter(40 * 24 * time.Hour)
		first.write("P-1", "register", `"body":{"ward":"A"}`)
		if got := english.Of(first.chartOf("P-1").Lacks); !strings.Contains(got, doubt) {
			t.Errorf("a phone that has forgotten the wristband says %q", got)
		}
	})
}

func TestWithNoServerAnOrderSaysThatAColleagueMayHaveGivenIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 1024)
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		s.write(patient("P-1"), "drug_order", `{"drug":"morphine","dose":"5 mg","every_h":4}`)
		a := s.enrol("nurse", "A")
		a.chartOf("P-1")
		a.use(listHolds, onScreen)
		for _, down := range []bool{false, true} {
			if down {
				s.stop()
				a.use(time.Minute, onScreen)
			}
			unknown := a.chartOf("P-1").Orders[0].DosesUnknown
			asked := strings.Contains(a.allDoseWarnings("P-1", "morphine"), "Ask before")
			if unknown != down || asked != down {
				t.Errorf("server down: %v; the order's doses are unknown: %v; Record asks: %v", down, unknown, asked)
			}
		}
	})
}
