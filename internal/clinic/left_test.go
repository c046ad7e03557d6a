package clinic_test

import (
	"math/rand/v2"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

func drawStays(r *rand.Rand) *clinictest.Story {
	s := clinictest.New()
	var written []event.ID
	for range 2 + r.IntN(10) {
		phone, key := event.PhoneID(1+r.IntN(3)), []string{"P", "Q"}[r.IntN(2)]
		if r.IntN(6) == 0 {
			s.Offline(phone)
		}
		if r.IntN(3) == 0 {
			written = append(written, s.Write(phone, key, []string{"vitals", "drug_dose"}[r.IntN(2)], `{}`))
		}
		switch n := r.IntN(10); {
		case n < 3:
			who := []string{`"name":"Ana Li","sex":"F","age":30`, `"name":"Omar Said","sex":"M","age":70`}[r.IntN(2)]
			written = append(written, s.Write(phone, key, "register", `{%s,"ward":"1"}`, who))
		case n < 7:
			written = append(written, s.Write(phone, key, "discharge", `{"outcome":"home"}`))
		case n == 7:
			written = append(written, s.Write(phone, "P Q", "merge", `{"into":%q}`, key))
		case n == 8 && len(written) > 0:
			s.Write(phone, key, "correction", `{"target":%q}`, written[r.IntN(len(written))])
		default:
			s.Write(phone, key, "move", `{"ward":"2"}`)
		}
	}
	return s
}

func TestLeavingOutThoseWhoHaveLeftChangesNoBoard(t *testing.T) {
	skipped, heldByAnAlert := 0, 0
	for seed := range uint64(2000) {
		story := drawStays(rand.New(rand.NewPCG(seed, 0)))
		site := clinic.Site{Read: story.Read, Kin: story.SiteKin()}
		whole, errWhole := site.Family("P")
		brief, _ := site.Within(story.Thin, clinic.Need{SkipLeft: true})
		inCare, chains, errInCare := brief.AnyInCare("P")
		if errWhole != nil || errInCare != nil || len(whole) != len(chains) {
			t.Fatalf("seed %d: %d and %d keys: %v, %v", seed, len(whole), len(chains), errWhole, errInCare)
		}
		anyInCare := false
		for _, want := range whole {
			anyInCare = anyInCare || want.InCare()
			if want.Records > 0 && !inCare {
				skipped++
			} else if want.InCare() && want.Discharged != "" {
				heldByAnAlert++
			}
		}
		if inCare != anyInCare {
			t.Fatalf("seed %d: in care is %v, for %+v", seed, inCare, whole)
		}
	}
	if skipped == 0 || heldByAnAlert == 0 {
		t.Errorf("%d patients were skipped, and %d kept in care by an alert", skipped, heldByAnAlert)
	}
}
