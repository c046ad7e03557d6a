package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

func TestAnOrderIsNotDueInARebuildWhileAnAbsentPageMayHaveItsDose(t *testing.T) {
	const page = 8
	dosed := event.Entity{Type: record.PatientType, Key: "dosed"}
	s := newSite(t, server.Config{PageSize: page, Care: clinic.Care{}}, make([]phone.Config, 7)...)
	for _, w := range []event.Write{clinical("drug_order", `{"drug":"insulin"}`, dosed), clinical("drug_dose", `{"drug":"insulin"}`, dosed), pressure(1)} {
		must(s.phones[0].Write(s.now, w))
		s.writeOn(s.phones, page-1)
	}
	s.syncAll()
	s.letAuthorsForget()
	first := s.phones[0]
	for _, it := range slices.Clone(first.RunStore().Items()) {
		if it.Span.From > page && it.Span.To <= 2*page {
			first.RunStore().Remove(it)
		}
	}
	due := func(state server.State) int {
		s.expect(state, 2*page)
		view := cases.ViewOf(s.server)
		site, _ := view.Site(cases.NewKin(view.Kin).Of).Within(view.Charts, clinic.Need{})
		return len(must(site.Summary(dosed.Key)).Due)
	}
	s.replaceFor(first)
	s.run(5 * time.Second)
	inRebuild := due(server.Rebuilding)
	s.pass(time.Hour)
	if due(server.Gaps) > 0 {
		t.Fatal("it is due amid gaps")
	}
	if inRebuild > 0 {
		t.Error("the dose was given, and is said to be due")
	}
}
