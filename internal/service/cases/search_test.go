package cases

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// In a rebuild, one wristband's chain can have a merge that the other's has yet to get back.
func TestASearchListsADoseOnceWhileOnlyOneChainHasAMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a, b := clinictest.New(), clinictest.Entity("A"), clinictest.Entity("B")
		s.Write(1, "A", "drug_dose", `{"drug":"morphine"}`)
		merge := s.Write(1, "A B", "merge", `{}`)
		read := func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
			if entity == b {
				time.Sleep(time.Second) // so the smaller family is folded first
			}
			chain, err := s.Thin(entity, thin)
			return slices.DeleteFunc(chain, func(e event.Entry) bool { return entity == a && e.ID == merge }), err
		}
		reader := func() (clinic.Site, event.ChartReader) { return WithKin(clinic.Site{Author: s.Author}, read, s.Kin) }
		morphine, err := Question{Drug: "morphine"}.filter(time.UTC)
		if err != nil {
			t.Fatal(err)
		}
		var answer Answer
		if err := answer.addAll(t.Context(), reader, morphine, []event.Entity{a, b}); err != nil || len(answer.Records) != 1 {
			t.Errorf("it found %v; %v", answer.Records, err)
		}
	})
}
