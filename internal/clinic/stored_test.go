package clinic_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A summary may be kept as a cache, so it must survive being stored, and an enrolment elsewhere must not change it.
func TestASummaryCanBeStoredAndRestsOnlyOnItsOwnAuthors(t *testing.T) {
	for seed := range uint64(300) {
		s, ward := clinictest.Draw(seed)
		authors := map[event.PhoneID]bool{}
		at := clinic.Site{Kin: s.SiteKin()}
		at.Read = func(entity event.Entity) ([]event.Entry, error) {
			entries, err := s.Read(entity)
			for _, e := range entries {
				authors[e.ID.Phone] = true
			}
			return entries, err
		}
		at.Ward = func(id event.ID) string {
			if !authors[id.Phone] {
				t.Errorf("seed %d: it asked about phone %d, which wrote nothing that it read", seed, id.Phone)
			}
			return s.Ward(id)
		}
		at.Author = at.Ward
		folded, err := at.Summary(ward.Keys[0])
		var stored clinic.Summary
		if err := errors.Join(err, pack.Decode(pack.Encode(folded), &stored)); err != nil {
			t.Fatal(err)
		}
		want, _ := json.Marshal(folded)
		got, _ := json.Marshal(stored)
		equal(t, fmt.Sprint("seed ", seed), []any{string(got), stored.InCare(), stored.Wards()}, []any{string(want), folded.InCare(), folded.Wards()})
	}
}
