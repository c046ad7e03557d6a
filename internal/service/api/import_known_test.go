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

// forReviewAfter imports files into a new site, and counts what it then holds or flags.
func forReviewAfter(t *testing.T, files ...string) int64 {
	s := newSite(t, 3, server.Config{})
	for _, file := range files {
		s.importLines(file)
	}
	return gjson.Get(s.do(request{path: v1 + "status"}).Body.String(), "for_review").Int()
}

func TestAFileOf070IsNotDoubtedWhenItsServerRestartedBetweenARevocationAndTheNextWrite(t *testing.T) {
	t.Parallel()
	drawer := soundLine(`,"revocations":[{"record":"2.c66939bd:2","next":"2.c66939bd:1"}]`)
	n := forReviewAfter(t, soundLine("")+formerLine(9, 3, 1, "note", `{}`, ""), drawer)
	knownbug.Expect(t, "N1123", n == 0, "%d sound records are flagged", n)
}

func TestARevokedPhonesWriteThatASiteOf070AcceptedIsNotFlaggedAgain(t *testing.T) {
	t.Parallel()
	n := forReviewAfter(t, soundLine("")+formerLine(8, 1, 2, "note", `{}`, ""), soundLine(`,"revoked_phones":["00000008"]`))
	knownbug.Expect(t, "N1125", n == 0, "%d accepted records are flagged", n)
}

func TestAThirdSiteDoubtsATermThatTheFirstSitesRevokersNeverSaw(t *testing.T) {
	t.Parallel()
	second := newSite(t, 3, server.Config{})
	second.importLines(soundLine(revoked))
	n := forReviewAfter(t, second.exportedText(), soundLine("")+formerLine(9, 5, 1, "discharge", `{"outcome":"died"}`, ""))
	knownbug.Expect(t, "N1061", n == 1, "%d records are held or flagged", n)
}
