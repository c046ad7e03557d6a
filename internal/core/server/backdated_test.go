package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestAnImportsOldStampsDoNotMakeARecentDoseLookOld(t *testing.T) {
	t.Run("from before the term", func(t *testing.T) { importBehindADose(t, 0, 365*24*time.Hour) })
	t.Run("from within the term", func(t *testing.T) { importBehindADose(t, 72*time.Hour, 24*time.Hour) })
}

func importBehindADose(t *testing.T, termAge, importAge time.Duration) {
	s := &burntSite{site: newSite(t, server.Config{PageSize: shortPage, Care: clinic.Care{}, NoCustody: true}, slices.Repeat([]phone.Config{{}}, 3)...)}
	write := func(kind string) {
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{longStay}, Kind: kind, Body: []byte(`{}`)}))
		s.run(time.Second)
	}
	s.now.Wall += termAge.Milliseconds()
	s.run(time.Second)
	write("allergy")
	write("drug_dose")
	stamped := (s.now.Wall - importAge.Milliseconds()) / 1000
	for n := range uint32(longPages * shortPage) {
		former := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: n + 1}, Entities: []event.Entity{shortStay}, Kind: "note", Body: []byte(`{}`)}
		must(s.server.Import(former, stamped))
	}
	write("note")
	s.resume(3)
	s.replace()
	s.lose(func(page int) bool { return page == 0 })
	s.resume(3)
	if chart := must(s.server.EarlyChart(longStay, nil)()); chart.Early != nil {
		t.Errorf("without a dose of a minute ago, the chart claims %+v", chart.Early)
	}
}

func TestAChartWithADoseJustBeforeAnImportDoesNotWaitForTheImport(t *testing.T) {
	s := newSite(t, shortPaged, slices.Repeat([]phone.Config{{}}, 3)...)
	write := func(kind string) {
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{longStay}, Kind: kind, Body: []byte(`{}`)}))
		s.run(time.Second)
	}
	write("allergy")
	write("drug_dose")
	stamped := s.now.Wall/1000 - 365*24*3600
	for n := range uint32(longPages*shortPage - 3) {
		former := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: n + 1}, Entities: []event.Entity{shortStay}, Kind: "note", Body: []byte(`{}`)}
		must(s.server.Import(former, stamped))
	}
	write("note")
	s.syncAll()
	s.replace()
	var events int
	s.rebuildUntil(func() bool {
		chart := must(s.server.EarlyChart(longStay, nil)())
		s.server.HurryInUse(longStay, chart)
		events = s.server.Snapshot().Events()
		return chart.Early != nil || !chart.Standing.Unsettled() && len(chart.Entries) == 3
	})
	if events > longPages*shortPage/2 {
		t.Errorf("it waited for %d of %d events", events, longPages*shortPage)
	}
}

func TestASiteOfTwoPhonesSignsNoCheckpointOfAPhoto(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 2)...)
	s.photograph(1)
	s.run(time.Minute)
	s.syncAll()
	if c, signed := s.server.Checkpoint(); signed || s.server.Status().Events != 1 {
		t.Errorf("with %d events it has signed for %v", s.server.Status().Events, c.Covers)
	}
}

func TestAClockThatIsSetBackDoesNotMakeARecentDoseLookOld(t *testing.T) {
	s := &burntSite{site: newSite(t, server.Config{PageSize: shortPage, Care: clinic.Care{}, NoCustody: true}, slices.Repeat([]phone.Config{{}}, 3)...)}
	write := func(patient event.Entity, kind string, n int) {
		for range n {
			must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{patient}, Kind: kind, Body: []byte(`{}`)}))
		}
		s.run(time.Second)
	}
	setClocks := func(by time.Duration) { s.now.Wall += by.Milliseconds() }
	write(longStay, "allergy", shortPage)
	setClocks(24 * time.Hour)
	write(longStay, "drug_dose", shortPage)
	setClocks(-12 * time.Hour)
	write(shortStay, "note", longPages*shortPage)
	setClocks(12 * time.Hour)
	write(longStay, "note", 1)
	s.resume(3)
	s.replace()
	s.lose(func(page int) bool { return page == 1 })
	s.resume(3)
	if chart := must(s.server.EarlyChart(longStay, nil)()); chart.Early != nil {
		t.Errorf("without the doses of a minute ago, the chart claims %+v", chart.Early)
	}
}
