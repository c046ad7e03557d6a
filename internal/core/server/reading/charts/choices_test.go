package charts

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

type countedKeeps struct {
	clinic.Care
	calls *int
}

func (c countedKeeps) Keep(entity event.Entity, history []event.Entry, recent int) []bool {
	*c.calls++
	return c.Care.Keep(entity, history, recent)
}

func TestAChartIsFoldedOnceForAllWhoAskUntilARecordBearsOnEarlierOnes(t *testing.T) {
	s, choices, calls := clinictest.New(), NewChoices(), 0
	key := choiceKey{entity: clinictest.Entity("P")}
	expect := func(after string, folds int) {
		t.Helper()
		calls = 0
		history := slices.Clone(s.Entries)
		for range 3 {
			keep := choices.keep(countedKeeps{calls: &calls}, key, history)
			for i, needed := range (clinic.Care{}).Keep(key.entity, history, 0) {
				if needed && !keep[i] {
					t.Errorf("after %s, entry %d is left out", after, i)
				}
			}
		}
		if calls != folds {
			t.Errorf("after %s the chart was folded %d times, want %d", after, calls, folds)
		}
	}
	s.Write(0, "P", "register", `{"ward":"A"}`)
	order := s.Write(0, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	var last event.ID
	for slot := range 4 {
		s.Now = s.Now.Add(8 * time.Hour)
		last = s.Write(0, "P", "drug_dose", `{"drug":"cefazolin","order":"%s","due":%d}`, order, slot+1)
	}
	expect("the first doses", 1)
	s.Write(0, "P", "vitals", `{"pulse":80}`)
	expect("a reading", 0)
	s.Write(0, "P", "correction", `{"target":"%s"}`, last)
	expect("a correction", 1)
	s.Entries[2].Body = nil
	expect("the loss of a body", 1)
}
