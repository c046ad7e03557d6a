package api

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func (s *site) statusText() string { return s.do(request{path: v1 + "status"}).Body.String() }

func TestWhatARevokedStandbyStampedUnseenIsHeldWhenAFileBringsIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"admit":true}`))
	s.await(v1+"status", fields{"events": "1", "unsafe": "0"})
	s.awaitHeard(fields{"state": "whole"})
	sound := s.exportedText()
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.RevokeServer(s.kit.Root(), trust.Key{1})) }))
	s.importLines(sound, strings.NewReplacer(`-1",`, `-2",`, gjson.Get(sound, "position").Str, "4000000000.c66939bd:1").Replace(sound))
	knownbug.Expect(t, "N1061", gjson.Get(s.statusText(), "for_review").Int() == 1, "it is in the history, unflagged")
}

func TestWhatALaterFileShowsToBeVoidAndDoesNotNameIsFlagged(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(soundLine(""), falseLine(""))
	s.importLines(soundLine(voidFrom2))
	knownbug.Expect(t, "N1062", gjson.Get(s.statusText(), "for_review").Int() == 1, "it is not flagged")
}

func TestAHeldWritesGapClosesAtAThirdSite(t *testing.T) {
	t.Parallel()
	a, b, c := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	carry := func() {
		b.importLines(a.exportedText())
		c.importLines(b.exportedText())
	}
	a.importLines(soundLine(""), falseLine(forReview))
	carry()
	check(a.api.do(t.Context(), func(srv *server.Server) { check(srv.AcceptEvents([]event.ID{idOf(falseID)})) }))
	a.await(v1+"status", fields{"events": "2", "unsafe": "0"})
	carry()
	c.expect(request{path: v1 + "status"}, 200, fields{"events": "2"})
	knownbug.Expect(t, "N1066", !strings.Contains(c.statusText(), "former site"), "it has every record, and says that it lacks one")
}
