package api

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/service/rescue"
)

// stampBatch does what one batch of a first import does.
func (s *site) stampBatch(lines []string, events string) {
	for line, err := range rescue.Lines(strings.NewReader(strings.Join(lines, ""))) {
		check(err)
		line.NoteFormerPositions(line.Position)
		check(s.api.do(s.t.Context(), func(srv *server.Server) { must(srv.Import(line.Event, 0)) }))
	}
	s.await(v1+"status", fields{"events": events, "unsafe": "0"})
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
	s.stampBatch(lines[2:4], "5")
	s.stop()
	s.swap(night, day)
	s.replace()
	s.awaitHeard(fields{"state": "caught-up", "events": "3"}, "phone-0", "phone-1", "phone-2")
	s.importLines(lines...)
	s.swap(nil, night)
	s.awaitHeard(fields{"state": "whole", "events": "7"})
	got := gjson.Get(s.exportedText(), "..#.body.text").Raw
	knownbug.Expect(t, "N1011", got == `["1","2","3","4","5","6"]`, "the order is %s", got)
}
