package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// These follow what an author had seen from the phone that records it to the fold that relies on it.

var inpatient = event.Entity{Type: "patient", Key: "Q"}

func clinical(kind, body string, entities ...event.Entity) event.Write {
	return event.Write{Entities: entities, Kind: kind, Body: []byte(body)}
}

// treat writes as a program does, with no chart before it.
func (s *site) treat(p *phone.Phone, kind, body string) {
	must(p.Write(s.now, clinical(kind, body, inpatient)))
	s.syncAll()
}

// treatFromChart writes as the app does, having shown what the phone holds of the chart.
func (s *site) treatFromChart(p *phone.Phone, kind, body string) {
	read := func(entity event.Entity) (chart []event.Entry, _ error) {
		for _, it := range p.RunStore().Items() {
			chart = append(chart, must(p.Read(it))...)
		}
		return order.Arrange(slices.DeleteFunc(chart, func(e event.Entry) bool { return !slices.Contains(e.Entities, entity) })), nil
	}
	w := clinical(kind, body, inpatient)
	w.Basis = must(clinic.Site{Read: read}.Basis(w))
	must(p.Write(s.now, w))
	s.syncAll()
}

func (s *site) summary() clinic.Summary {
	read := func(e event.Entity) ([]event.Entry, error) { return s.server.Charts()(e, nil) }
	return must(clinic.Site{Read: read}.Summary(inpatient.Key))
}

// restartOften has some phones go through so many terms, each with a record of the patient, that no Seen can name them all.
func (s *site) restartOften(phones ...*phone.Phone) {
	for range event.MaxSeenSpans + 4 {
		s.restart()
		s.connect(phones...)
		s.treat(phones[0], "vitals", `{}`)
	}
}

func (s *site) admit(p *phone.Phone) {
	s.treat(p, "triage", `{"category":"red"}`)
	s.treat(p, "move", `{"ward":"3"}`)
}

func (s *site) expectDischarge(p *phone.Phone, treat func(p *phone.Phone, kind, body string)) {
	s.t.Helper()
	treat(p, "triage", `{"category":"green"}`)
	treat(p, "discharge", `{"outcome":"home"}`)
	if got := s.summary(); got.Triage.Category != "green" || got.Discharged != "home" || len(got.Alerts) > 0 {
		s.t.Fatalf("got %+v", got)
	}
}

func TestAStayCanEndAfterManyRestarts(t *testing.T) {
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Recalls: clinic.RelatedKinds}}, 3)...)
	s.admit(s.phones[0])
	s.restartOften(s.phones...)
	s.expectDischarge(s.phones[1], s.treat)
}

func TestAProgramHasSeenASplitOrAnUndoneMergeOfManyTermsAgo(t *testing.T) {
	other := event.Entity{Type: "patient", Key: "R"}
	for name, tie := range map[string]func(write func(kind, body string, entities ...event.Entity) event.ID){
		"a split": func(write func(string, string, ...event.Entity) event.ID) {
			write("split", fmt.Sprintf(`{"into":"R","records":[%q]}`, write("note", `{}`, inpatient)), inpatient, other)
		},
		"an undone merge": func(write func(string, string, ...event.Entity) event.ID) {
			write("correction", fmt.Sprintf(`{"target":%q}`, write("merge", `{"into":"Q"}`, other, inpatient)), other, inpatient)
		},
	} {
		s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Recalls: clinic.RelatedKinds, Ties: clinic.TyingKinds}}, 3)...)
		s.admit(s.phones[0])
		tie(func(kind, body string, entities ...event.Entity) event.ID {
			s.restart()
			s.connect(s.phones...)
			s.syncAll()
			id := must(s.phones[0].Write(s.now, clinical(kind, body, entities...)))
			s.syncAll()
			return id
		})
		s.restartOften(s.phones...)
		for _, kind := range []string{"vitals", "drug_dose", "triage"} {
			s.treat(s.phones[1], kind, `{}`)
			if got := s.summary().Alerts; len(got) > 0 {
				t.Errorf("after %s, %s raised %+v", name, kind, got)
			}
		}
	}
}

func TestAStayCanEndFromItsChartAfterManyRestarts(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.admit(s.phones[0])
	s.restartOften(s.phones...)
	s.expectDischarge(s.phones[1], s.treatFromChart)
}

func TestAnOldAllergyThatWasHeldIsNotLate(t *testing.T) {
	s := newSite(t, server.Config{}, phone.Config{}, phone.Config{}, phone.Config{Recalls: clinic.RelatedKinds})
	s.treat(s.phones[0], "allergy", `{"substance":"latex"}`)
	s.treat(s.phones[0], "drug_dose", `{"drug":"ketamine"}`)
	s.restartOften(s.phones...)
	s.treat(s.phones[2], "drug_order", `{"drug":"morphine"}`)
	s.treat(s.phones[0], "allergy", `{"substance":"iodine"}`)
	s.restartOften(s.phones...)
	s.treatFromChart(s.phones[1], "drug_dose", `{"drug":"morphine"}`)
	if got := s.summary().Alerts; len(got) > 0 {
		t.Fatalf("got %+v", got)
	}
}

func TestAnOldTriageIsNotReplacedUnseen(t *testing.T) {
	s := newSite(t, server.Config{}, phone.Config{}, phone.Config{}, phone.Config{}, phone.Config{Recalls: clinic.RelatedKinds})
	away, others := s.phones[0], s.phones[1:]
	s.restart()
	s.connect(away)
	s.treat(away, "triage", `{"category":"red"}`)
	s.replace()
	s.connect(others...)
	s.restartOften(others...)
	s.treatFromChart(others[0], "triage", `{"category":"yellow"}`)
	s.treat(others[2], "triage", `{"category":"green"}`)
	s.connect(away)
	s.syncAll()
	if got := s.summary().Triage; got.Category != "red" || !got.Disputed {
		t.Fatalf("got %+v", got)
	}
	s.syncAll()
	s.expectDischarge(others[1], s.treatFromChart)
}

func TestOneWriteSettlesADisputeThatSpansEightOlderTerms(t *testing.T) {
	for terms, writes := range map[int]int{8: 1, 9: 2} {
		s := newSite(t, server.Config{}, make([]phone.Config, terms+1)...)
		for _, p := range s.phones[1:] { // each triages alone, and is stamped in a term of its own
			s.restart()
			must(p.Write(s.now, clinical("triage", `{"category":"red"}`, inpatient)))
			s.connect(p)
			s.run(2 * time.Second)
		}
		s.restartOften(s.phones...)
		for n := 1; n <= writes; n++ {
			s.treatFromChart(s.phones[0], "triage", `{"category":"green"}`)
			if got := s.summary().Triage; got.Disputed != (n < writes) || n == writes && got.Category != "green" {
				t.Errorf("after write %d over %d terms, got %+v", n, terms, got)
			}
		}
	}
}

func TestAStayCanEndAfterAPageIsLost(t *testing.T) {
	s := siteWithALostPage(t, phone.Config{})
	s.expectDischarge(s.phones[1], s.treatFromChart)
}

func TestAProgramCanEndAStayAfterAPageIsLost(t *testing.T) {
	s := siteWithALostPage(t, phone.Config{Recalls: clinic.RelatedKinds})
	s.expectDischarge(s.phones[1], s.treat)
}

// siteWithALostPage has an admission in its first page, and no copy of its second.
func siteWithALostPage(t *testing.T, cfg phone.Config) *site {
	s := newSite(t, server.Config{PageSize: 256}, cfg, cfg, cfg)
	s.admit(s.phones[0])
	s.write(1000)
	s.syncAll()
	for _, p := range s.phones {
		for _, it := range p.RunStore().Items() {
			if it.Span.Page().From == 257 {
				p.RunStore().Remove(it)
			}
		}
	}
	s.replace()
	s.connect(s.phones...)
	s.syncAll()
	s.expect(server.Gaps, 1002-256)
	return s
}

func TestAMergeDoesNotVouchForAChartThatThePhoneLacks(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 4, NoCustody: true}, phone.Config{}, phone.Config{}, phone.Config{}, phone.Config{Scope: phone.Touched})
	other, narrow := event.Entity{Type: "patient", Key: "R"}, s.phones[3]
	s.treat(narrow, "register", `{}`)
	must(s.phones[0].Write(s.now, clinical("triage", `{"category":"red"}`, other)))
	must(s.phones[0].Write(s.now, clinical("merge", `{"into":"Q"}`, other, inpatient)))
	s.treat(s.phones[0], "vitals", `{}`)
	s.treatFromChart(narrow, "triage", `{"category":"green"}`)
	if got := s.summary().Triage; got.Category != "red" || !got.Disputed {
		t.Fatalf("got %+v", got)
	}
}

func TestAFirstStampThatComesLateUndoesNothingThatFollowedItsSecond(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 5)...)
	away, present := s.phones[0], s.phones[1:]
	admit := func(phones ...*phone.Phone) {
		s.connect(phones...)
		s.run(2 * time.Second)
		must(s.server.Submit("t", clinical("triage", `{"category":"red"}`, inpatient)))
		must(s.server.Submit("m", clinical("move", `{"ward":"3"}`, inpatient)))
		s.syncAll()
	}
	s.restartDated()
	admit(away)
	s.replace()
	s.restartDated()
	admit(present...) // the caller was never told that they were safe
	s.expectDischarge(present[0], s.treatFromChart)

	s.connect(away)
	s.syncAll()
	if st := s.expect(server.Whole, 4); st.Positions != 6 {
		t.Fatalf("%d positions", st.Positions)
	}
	if got := s.summary(); got.Triage.Category != "green" || got.Discharged != "home" || len(got.Alerts) > 0 {
		t.Fatalf("got %+v", got)
	}
}

func TestAProgramWithOnlyAPagesEssentialsCanEndAStay(t *testing.T) {
	cfg := phone.Config{Recalls: clinic.RelatedKinds}
	s := newSite(t, server.Config{PageSize: 8, NoCustody: true}, cfg, cfg, cfg)
	s.cfg.Essential = record.EssentialKinds
	s.restart()
	s.connect(s.phones...)
	s.run(2 * time.Second)
	s.admit(s.phones[0])
	s.write(30)
	s.syncAll()
	full := s.phones[1]
	for _, it := range full.RunStore().Items() {
		if r := must(full.RunStore().Read(it)); it.Span.Page().From == 1 {
			full.RunStore().Remove(it)
			_, _, err := full.RunStore().Add(essentialsOf(r))
			check(t, err)
		}
	}
	must(full.Write(s.now, clinical("discharge", `{"outcome":"home"}`, inpatient)))
	s.syncAll()
	if got := s.summary(); got.Discharged != "home" || len(got.Alerts) > 0 {
		t.Fatalf("got %+v", got)
	}
}
