package rescue

import (
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/event"
)

func TestAnExportListsTheGapsThatOnlyTheRosterKnowsOf(t *testing.T) {
	for name, change := range map[string]func(event.Spans) roster.Change{
		"found missing": func(lost event.Spans) roster.Change { return roster.Change{Reached: lost.FromStart()} },
		"written off":   func(lost event.Spans) roster.Change { return roster.Change{WriteOff: &roster.WriteOff{Gap: lost}} },
	} {
		site := runtest.NewSite(t, 1, "amal")
		kept := site.Stamp(site.Write(0, "a"))
		last := site.Stamp(site.Write(0, "b"), site.Write(0, "c"))
		lost := event.Spans{last.Seal.Span()}
		site.OpenTerm()
		site.Change(change(lost))
		if report, _, notes := merge(t, phoneOf(site, 0, nil, kept)); notes != "a" || !slices.Equal(report.Missing, lost) {
			t.Errorf("%v is %s; the export has %q, and lists %v", lost, name, notes, report.Missing)
		}
	}
}
