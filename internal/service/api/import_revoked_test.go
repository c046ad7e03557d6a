package api

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func TestWhatARevokedStandbyStampedUnseenIsHeldWhenAFileBringsIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"admit":true}`))
	s.await(v1+"status", fields{"events": "1", "unsafe": "0"})
	s.awaitHeard(fields{"state": "whole"})
	sound := s.exportedText()
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.RevokeServer(s.kit.Root(), trust.Key{1})) }))
	day := s.exportedText()
	night := sound + strings.NewReplacer(`-1",`, `-2",`, gjson.Get(sound, "position").Str, "4000000000.c66939bd:1").Replace(sound)
	s.importLines(night)
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "1", "for_review": "1"})

	for events, files := range map[string][]string{"1": {day, night}, "2": {night, day}} {
		moved := newSite(t, 3, server.Config{})
		moved.importLines(files[0])
		moved.importLines(files[1])
		moved.expect(request{path: v1 + "status"}, 200, fields{"events": events, "for_review": "1"})
	}
}

func TestFilesAreJudgedByEachOthersRevocationsInEitherOrder(t *testing.T) {
	t.Parallel()
	const (
		wentOn      = `,"revocations":[{"record":"2.c66939bd:2","next":"2.c66939bd:1"}]`
		stolenPhone = `,"revoked_phones":["00000008"]`
	)
	note := func(phone, term int) string { return formerLine(phone, term, 1, "note", `{}`, "") }
	night := soundLine("") + falseLine("")
	accepted := strings.Replace(falseLine(`,"former_positions":["1.c66939bd:2"]`), `"position":"1.c66939bd:2"`, `"position":"2.c66939bd:1"`, 1)
	outbox := soundLine("") + falseLine(`,"position":"2.0000000f:1","stamped":0`) // the last of two keys counts
	for name, c := range map[string]struct {
		files             []string
		events, forReview string
	}{
		"a void record that the later file does not name": {[]string{night, soundLine(voidFrom2)}, "2", "1"},
		"and one from after the thief's restart":          {[]string{night + note(9, 5), soundLine(voidFrom2)}, "3", "2"},
		"one that its site has since accepted":            {[]string{night, soundLine(voidFrom2) + accepted}, "2", "0"},
		"an accepted one, and then an older file":         {[]string{soundLine(voidFrom2) + accepted, soundLine(voidFrom2) + falseLine(forReview)}, "2", "0"},
		"later terms of a file that had heard":            {[]string{soundLine(revoked) + note(9, 5), soundLine(voidFrom2)}, "2", "0"},
		"those, after the older file":                     {[]string{soundLine(voidFrom2), soundLine(revoked) + note(9, 5), soundLine(voidFrom2)}, "2", "0"},
		"a file of 0.7.0 that had heard":                  {[]string{soundLine("") + note(6, 2) + note(9, 5), soundLine(wentOn) + note(6, 2)}, "3", "0"},
		"that, after the older file":                      {[]string{soundLine(wentOn) + note(6, 2), soundLine("") + note(6, 2) + note(9, 5)}, "3", "0"},
		"a revoked phone's outbox":                        {[]string{soundLine(stolenPhone), outbox}, "1", "1"},
		"its outbox first":                                {[]string{outbox, soundLine(stolenPhone)}, "2", "1"},
		"what it had another server stamp":                {[]string{soundLine(stolenPhone), night}, "2", "1"},
		"that stamp first":                                {[]string{night, soundLine(stolenPhone)}, "2", "1"},
		"its earlier write, which fills a gap":            {[]string{soundLine(stolenPhone + `,"missing_through":["1.c66939bd:2"]`), night}, "2", "0"},
		"that write first":                                {[]string{night, soundLine(stolenPhone + `,"missing_through":["1.c66939bd:2"]`)}, "2", "0"},
		"a phone that only the thief revoked":             {[]string{soundLine(stolenPhone), soundLine(revoked) + falseLine("")}, "2", "0"},
		"the thief's word last":                           {[]string{soundLine(revoked) + falseLine(""), soundLine(stolenPhone)}, "2", "0"},
		"its write that was accepted later":               {[]string{soundLine(stolenPhone) + falseLine(""), soundLine(stolenPhone)}, "2", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, server.Config{})
			for _, file := range c.files {
				s.importLines(file)
			}
			s.expect(request{path: v1 + "status"}, 200, fields{"events": c.events, "for_review": c.forReview})
		})
	}
}

func TestAnExportNamesTheRevokedPhones(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4, server.Config{})
	s.write(0, line("P-1", "register", `{"admit":true}`))
	s.await(v1+"status", fields{"events": "1", "unsafe": "0"})
	id := gjson.Get(s.exportedText(), "id").Str
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.Revoke(srv.Roster().Author(idOf(id).Phone).Name)) }))
	if file := s.exportedText(); gjson.Get(file, "revoked_phones.0").Str != id[:8] {
		t.Errorf("the export is %s", file)
	}
}

func TestAThirdSiteDoubtsATermThatTheFirstSitesRevokersNeverSaw(t *testing.T) {
	t.Parallel()
	second, third := newSite(t, 3, server.Config{}), newSite(t, 3, server.Config{})
	second.importLines(soundLine(revoked))
	third.importLines(second.exportedText())
	third.importLines(soundLine(""), formerLine(9, 5, 1, "discharge", `{"outcome":"died"}`, ""))
	third.expect(request{path: v1 + "status"}, 200, fields{"events": "1", "for_review": "1"})
}

// A file of 0.7.0 names no revocations, so these read just like files that had not heard of one.
func TestTheSoundRecordsOfAFileOf070StayInTheHistoryFlaggedUntilTheyAreAccepted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ line, drawer string }{
		"its server restarted after a revocation": {formerLine(9, 3, 1, "note", `{}`, ""), `,"revocations":[{"record":"2.c66939bd:2","next":"2.c66939bd:1"}]`},
		"it accepted a revoked phone's write":     {formerLine(8, 1, 2, "note", `{}`, ""), `,"revoked_phones":["00000008"]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, server.Config{})
			s.importLines(soundLine(""), c.line)
			s.importLines(soundLine(c.drawer))
			s.expect(request{path: v1 + "status"}, 200, fields{"events": "2", "for_review": "1", "except": "see `lifeboat review`"})
			check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.AcceptEvents([]event.ID{idOf(gjson.Get(c.line, "id").Str)})) }))
			s.importLines(soundLine(c.drawer))
			s.expect(request{path: v1 + "status"}, 200, fields{"events": "2", "for_review": "0", "except": "[]"})
		})
	}
}
