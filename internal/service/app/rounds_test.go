package app

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Read loses the copies that bea is sent to keep, as most phones of a large site are sent none.
func (l starvedLink) Read() ([]byte, error) {
	for {
		data, err := l.Link.Read()
		if err != nil {
			return nil, err
		}
		if _, copies := must(wire.Decode(data)).(*wire.Runs); !copies {
			return data, nil
		}
	}
}

// playRounds has amal give P-1 a dose in each of some rounds of the list, and gives the details that bea asked for meanwhile.
func (s *starvedPhone) playRounds(rounds int) []wire.Detail {
	s.lock.Lock()
	s.asked = nil
	s.lock.Unlock()
	for range rounds {
		s.amal.write("P-1", "drug_dose", cefazolinDose)
		s.work(earlyListEvery)
	}
	s.work(2 * earlyListEvery)
	s.lock.Lock()
	defer s.lock.Unlock()
	return slices.Compact(slices.Clone(s.asked))
}

func TestWhileSyncsAreLateEachListBringsTheWardsNews(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		s := &starvedPhone{darkWard: w, radio: radio{site: w.testSite}}
		s.open()
		s.allow(wire.Everything)
		before, _ := w.bea.stampsOn("P-1")
		const rounds = 5
		asked := s.playRounds(rounds)
		if after, behind := w.bea.stampsOn("P-1"); len(asked) > 0 || behind || after != before+rounds {
			t.Fatalf("it asks for %v, gains %d stamps, and is behind: %v", asked, after-before, behind)
		}
	})
}

// afterBacklog runs a test once bea has the care of a long outage as posts, and its notes are still to come.
func afterBacklog(t *testing.T, test func(*testing.T, *starvedPhone)) {
	inWard(t, func(t *testing.T, w *darkWard) {
		chen := w.enrol("chen", "B")
		chen.write("Q-1", "register", `"body":{"ward":"B"}`)
		chen.use(time.Second, inPocket)
		w.work(time.Minute)
		s := &starvedPhone{darkWard: w, radio: radio{site: w.testSite}}
		s.radio.setReach(false)
		s.playOutage(false, false)
		s.allow(wire.CareOnly)
		test(t, s)
	})
}

func (a offline) lacksCareOf(entity event.Entity) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.files().LacksCare(entity)
}

func TestWhileNotesWaitPostedCareIsNotSentAgain(t *testing.T) {
	afterBacklog(t, func(t *testing.T, s *starvedPhone) {
		before, _ := s.bea.stampsOn("P-1")
		bag := unit("W1234")
		must(s.amal.host.Write(event.Write{Entities: []event.Entity{bag}, Kind: "blood_receive", Body: []byte(`{"group":"O+"}`)}))
		asked := s.playRounds(5)
		if after, _ := s.bea.stampsOn("P-1"); slices.Contains(asked, wire.CareOnly) || slices.Contains(asked, wire.OutlineOnly) || after != before {
			t.Errorf("it asks for %v, and gains %d stamps", asked, after-before)
		}
		s.bea.wantOnBoard(1, 0)
		s.bea.mu.Lock()
		defer s.bea.mu.Unlock()
		if len(s.bea.files().History(bag)) != 1 {
			t.Error("it lacks the blood, which is not posted")
		}
	})
}

func TestWhileNotesWaitAMissedPostIsNoticedAndFetched(t *testing.T) {
	afterBacklog(t, func(t *testing.T, s *starvedPhone) {
		s.hub.Close()
		s.radio.setReach(false)
		s.amal.write("P-1", "drug_dose", morphineDose)
		s.work(time.Minute)
		if asked := s.allow(wire.OutlineOnly); !slices.Contains(asked, wire.CareOnly) || !s.bea.lacksCareOf(patient("P-1")) {
			t.Fatalf("it asks for %v, or is not in doubt", asked)
		}
		s.bea.wantOnBoard(0, 1)
		s.allow(wire.CareOnly)
		if s.bea.wantOnBoard(1, 0); s.bea.lacksCareOf(patient("P-1")) {
			t.Fatal("it is still in doubt")
		}
	})
}

func TestAnAppAsksForItsWardsWholeCareOnlyIfMostChartsDiffer(t *testing.T) {
	const outlined = 800
	outline := wire.Outline{Groups: []wire.OutlineGroup{{Charts: make([]wire.ChartOutline, outlined)}}}
	for differing, named := range map[int]int{1: 1, 300: 300, 500: 0} {
		var charts []event.Entity
		for i := range differing {
			charts = append(charts, unit(fmt.Sprint(i)))
		}
		var n wardNews
		n.noteDiffering(charts, outline, event.Spans{{Term: 1, From: 1, To: 9}})
		if got := len(n.chartsToName()); got != named {
			t.Errorf("with %d that differ, it names %d", differing, got)
		}
	}
}
