package api

import (
	"regexp"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// A former site's register, and a discharge that its stolen server stamped next.
const falseID = "00000008-000000000001-2"

func soundLine(more string) string { return formerLine(7, 1, 1, "register", `{"admit":true}`, more) }
func falseLine(more string) string {
	return formerLine(8, 1, 2, "discharge", `{"outcome":"died"}`, more)
}

const (
	forReview = `,"for_review":true`
	// revoked is all that a file says of a stolen machine that its phones never saw lead.
	revoked   = `,"revocations":[{"record":"2.c66939bd:2"}]`
	voidFrom2 = revoked + `,"void_positions":[["1.c66939bd:2","1.c66939bd:2147483647"]]`
)

func (s *site) reject(id string) {
	check(s.api.do(s.t.Context(), func(srv *server.Server) { check(srv.RejectEvents([]event.ID{idOf(id)})) }))
}

func (s *site) expectKeptOut(forReview string) {
	s.t.Helper()
	except := "[]"
	if forReview != "0" {
		except = `["` + forReview + " events that are held for review; see `lifeboat review`\"]"
	}
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "1", "for_review": forReview, "except": except})
}

func TestAFileThatHasNotHeardOfARevocationBringsInNothingThatIsHeldOrRejected(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(soundLine(""), falseLine(forReview))
	s.importLines(soundLine(""), falseLine(""))
	s.expectKeptOut("1")
	s.reject(falseID)
	s.importLines(soundLine(""), falseLine(""))
	s.expectKeptOut("0")

	moved := newSite(t, 3, server.Config{})
	moved.importLines(s.exportedText())
	moved.importLines(soundLine(""), falseLine(""))
	moved.expectKeptOut("1")
}

func TestWhatAnEarlierFileShowedToBeVoidIsHeld(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(soundLine(voidFrom2))
	afterRestart := formerLine(9, 5, 1, "discharge", `{}`, "")
	s.importLines(soundLine(""), falseLine(""), afterRestart)
	s.expectKeptOut("2")
}

func TestWhatALaterFileShowsToBeVoidIsFlagged(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(soundLine(""), falseLine(""))
	s.importLines(soundLine(voidFrom2), falseLine(forReview))
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "2", "for_review": "1"})
}

func TestWhatTheSitesOwnRevokedServerStampedUnseenIsHeldWhenAFileBringsIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"admit":true}`))
	s.await(v1+"status", fields{"events": "1", "unsafe": "0"})
	sound, stolen := s.exportedText(), s.host.Identity().Cert.Key
	s.stop()
	s.replace()
	s.awaitHeard(fields{"state": "whole"})
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.RevokeServer(s.kit.Root(), stolen)) }))
	at := gjson.Get(sound, "position").Str
	next := strings.NewReplacer(`-1",`, `-2",`, `:1",`, `:2",`).Replace(sound)
	afterRestart := strings.NewReplacer(`-1",`, `-3",`, at, "4000000000.c66939bd:1").Replace(sound)
	s.importLines(sound, next, afterRestart)
	w := s.expect(request{path: v1 + "status"}, 200, fields{"events": "1", "for_review": "2"})
	if strings.Contains(w.Body.String(), "former site") {
		t.Errorf("the status is %s", w.Body)
	}
}

func TestAnExportSaysThatARecordAwaitsReview(t *testing.T) {
	t.Parallel()
	for _, id := range []string{falseID, "00000000-000000000001-2"} { // a phone's, and one through the API
		s, moved := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
		s.importLines(soundLine(""), strings.Replace(falseLine(forReview), falseID, id, 1))
		s.expect(request{path: v1 + "export?format=fhir"}, 200, fields{"": "whatever awaits review"})
		moved.importLines(s.exportedText())
		moved.expect(request{path: v1 + "status"}, 200, fields{"events": "1", "except": "1 entries of a former site"})

		s.importLines(s.exportedText())
		s.expectKeptOut("1")

		s.reject(id)
		moved.importLines(s.exportedText())
		moved.expectKeptOut("0")
	}
}

func TestAnExportSaysThatAPhonesWriteWasSkipped(t *testing.T) {
	t.Parallel()
	s, moved := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"admit":true}`))
	third := event.Event{
		ID: idOf(gjson.Get(s.exportedText(), "id").Str), Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`),
	}
	third.ID.Counter = 3
	check(s.api.do(t.Context(), func(srv *server.Server) { must(srv.Import(third, 0)) }))
	file := s.do(request{path: v1 + "export?partial"}).Body.String()
	moved.importLines(file)
	moved.expect(request{path: v1 + "status"}, 200, fields{"events": "2", "except": "1 entries of a former site"})

	s.importLines(file) // which counts it once already
	if status := s.do(request{path: v1 + "status"}).Body.String(); strings.Contains(status, "former site") {
		t.Errorf("the status is %s", status)
	}
}

func TestAHeldWritesGapClosesWhereverItIsPassedOn(t *testing.T) {
	t.Parallel()
	a, b, c := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	carry := func() {
		b.importLines(a.exportedText())
		c.importLines(b.exportedText())
		a.importLines(c.exportedText())
	}
	a.importLines(soundLine(""), falseLine(forReview))
	carry()
	c.expect(request{path: v1 + "status"}, 200, fields{"except": "1 entries of a former site"})
	a.expectKeptOut("1")
	check(a.api.do(t.Context(), func(srv *server.Server) { check(srv.AcceptEvents([]event.ID{idOf(falseID)})) }))
	a.await(v1+"status", fields{"events": "2", "unsafe": "0"})
	carry()
	for _, s := range []*site{a, b, c} {
		s.expect(request{path: v1 + "status"}, 200, fields{"events": "2", "except": "[]"})
	}
}

func idOf(text string) (id event.ID) {
	check(id.UnmarshalText([]byte(text)))
	return id
}

// In a file of 0.7.0, a write that was rejected leaves the same hole as one that was lost.
func TestAHoleThatAnOldExportDoesNotNameIsListedOnceItsSiteIsUpgradedAndExportedAgain(t *testing.T) {
	t.Parallel()
	s, moved := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"admit":true}`))
	third := event.Event{
		ID: idOf(gjson.Get(s.exportedText(), "id").Str), Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`),
	}
	third.ID.Counter = 3
	check(s.api.do(t.Context(), func(srv *server.Server) { must(srv.Import(third, 0)) }))
	upgraded := s.do(request{path: v1 + "export?partial"}).Body.String()
	moved.importLines(regexp.MustCompile(`,"missing_through".*`).ReplaceAllString(upgraded, "}"))
	moved.expect(request{path: v1 + "status"}, 200, fields{"events": "2", "except": "[]"})
	moved.importLines(upgraded)
	moved.expect(request{path: v1 + "status"}, 200, fields{"events": "2", "except": "1 entries of a former site"})
}
