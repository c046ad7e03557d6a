package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/clock"
)

// numberedNotes is another site's export. Each line has its own author, so that only the import keeps them in order.
func numberedNotes() (lines []string) {
	for n := 1; n <= 6; n++ {
		lines = append(lines, formerLine(n, 1, n, "note", fmt.Sprintf(`{"text":"%d"}`, n), ""))
	}
	return lines
}

func (s *site) expectNumberedNotesInOrder() {
	s.t.Helper()
	s.awaitHeard(fields{"state": "whole", "events": "7"})
	if got := gjson.Get(s.exportedText(), "..#.body.text").Raw; got != `["1","2","3","4","5","6","new"]` {
		s.t.Errorf("the order is %s", got)
	}
}

func TestAnImportThatIsRunAgainKeepsItsOrderOverEntriesWithNoBodies(t *testing.T) {
	t.Parallel()
	s, lines := newSite(t, 3, server.Config{}), numberedNotes()
	s.importLines(lines[:2]...)
	s.importLines(lines[:4]...)
	s.stop()
	for _, host := range s.phones {
		host.Do(func(p *phone.Phone, _ clock.Now) {
			for _, it := range slices.Clone(p.RunStore().Items()) {
				if it.Span.From > 2 {
					names := must(p.RunStore().Read(it)).Only(run.Naming)
					p.RunStore().Remove(it)
					_, _, err := p.RunStore().Add(names)
					check(err)
				}
			}
		})
	}
	s.replace()
	s.awaitHeard(fields{"state": "gaps", "events": "2", "missing": "2"})
	s.write(0, line("P-2", "note", `{"text":"new"}`))
	s.importLines(lines...)
	s.expectNumberedNotesInOrder()
}

func (s *site) swap(off, on []int) {
	for _, i := range off {
		s.phones[i].Close()
	}
	for _, i := range on {
		s.startPhone(s.disks[i])
	}
}

func TestAnImportThatIsRunAgainKeepsItsOrderWhenMoreOfTheFirstTryTurnsUp(t *testing.T) {
	t.Parallel()
	s, lines := newSite(t, 7, server.Config{}), numberedNotes()
	night, day := []int{0, 1, 2}, []int{3, 4, 5, 6}
	s.importLines(lines[:2]...)
	s.syncAll()
	s.swap(day, nil)
	s.importLines(lines[:4]...)
	s.stop()
	s.swap(night, day)
	s.replace()
	s.awaitHeard(fields{"state": "caught-up", "events": "2"}, "phone-0", "phone-1", "phone-2")
	s.write(len(s.phones)-1, line("P-2", "note", `{"text":"new"}`))
	s.importLines(lines...)
	s.swap(nil, night)
	s.expectNumberedNotesInOrder()
}

func TestAnImportThatIsRunAgainKeepsItsOrderWhenStaffWroteDuringTheFirstTry(t *testing.T) {
	t.Parallel()
	s, lines := newSite(t, 7, server.Config{}), numberedNotes()
	night, day := []int{0, 1, 2}, []int{3, 4, 5, 6}
	s.importLines(lines[:2]...)
	s.write(0, line("P-2", "note", `{}`))
	s.await(v1+"status", fields{"events": "3", "unsafe": "0"})
	s.syncAll()
	s.swap(day, nil)
	s.importLines(lines[:4]...)
	s.stop()
	s.swap(night, day)
	s.replace()
	s.awaitHeard(fields{"state": "caught-up", "events": "3"}, "phone-0", "phone-1", "phone-2")
	s.importLines(lines...)
	s.swap(nil, night)
	s.awaitHeard(fields{"state": "whole", "events": "7"})
	if got := gjson.Get(s.exportedText(), "..#.body.text").Raw; got != `["1","2","3","4","5","6"]` {
		t.Errorf("the order is %s", got)
	}
}
