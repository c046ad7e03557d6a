package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAListWaitsForARebuildAndThenHasTheChartsHeads(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 64, Care: clinic.Care{}}, make([]phone.Config, 3)...)
	s.write(1000)
	s.syncAll()
	s.replace()
	s.connect(s.phones...)
	asked := false
	s.passes = func(m wire.Message) bool {
		if report, ok := m.(*wire.Report); ok && report.Term != 0 && !asked {
			asked = true
			s.phones[0].Ask(&wire.AskList{Fresh: true})
		}
		return true
	}
	s.run(5 * time.Second)

	answer := s.phones[0].TakeList()
	if answer == nil {
		t.Fatal("no list came")
	}
	list := must(new(census.List).Apply(must(answer.Changes()), s.cfg.Identity.Cert.Key))
	var heads event.Hash
	entries := 0
	for _, line := range list.Lines {
		heads = event.Link(heads, must(s.server.Chart(line.Entity)()).Fingerprint)
		entries += line.Tally.Held.Len()
	}
	if entries != 1000 || heads != list.Header.Heads {
		t.Errorf("the list counts %d entries under %s, and the charts' heads are %s", entries, list.Header.Heads, heads)
	}
}
