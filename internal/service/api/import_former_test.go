package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/rescue"
)

// formerLine is a line of another site's export. Its author had seen nothing.
func formerLine(phone, term, seq int, kind, body, more string) string {
	return fmt.Sprintf(`{"type":"patient","key":"P-1","kind":%q,"body":%s,"id":"%08x-000000000001-%d","position":"%d.c66939bd:%d","time":%d,"stamped":%[7]d,"seen":{}%s}`+"\n",
		kind, body, phone, seq, term, seq, formerTime, more)
}

func (s *site) importLines(lines ...string) {
	export := strings.Join(lines, "")
	survey := must(rescue.SurveyOf(strings.NewReader(export)))
	must(rescue.Import(s.t.Context(), s.api.host, survey, strings.NewReader(export), time.Minute))
}

func TestAnImportedPatientStaysInTheWardOfWhoeverRegisteredThem(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(formerLine(7, 1, 1, "register", `{"name":"Amal"}`, `,"author_ward":"North"`))
	s.stop()
	s.replace()
	s.await(v1+"charts/patient/P-1", fields{"patient.place.ward": "North"})
	if export := s.do(request{path: v1 + "export"}).Body.String(); !strings.Contains(export, `"author_ward":"North"`) {
		t.Errorf("the next export is %s", export)
	}
}

func TestTheBoardPlacesAPatientOnceTheirAuthorsWardIsKnown(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(formerLine(7, 1, 1, "register", `{"name":"Amal"}`, ""))
	s.expect(request{path: v1 + "board"}, 200, fields{"patients.#.key": `["P-1"]`})
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.ImportWards([]roster.Assignment{{Line: 7, Ward: "1"}})) }))
	s.expect(request{path: v1 + "board?ward=1"}, 200, fields{"patients.#.place.ward": `["1"]`})
}

func TestTheReportDoubtsADischargeOnceItsPhoneIsKnownToBeCopied(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(
		formerLine(7, 1, 1, "register", `{"ward":"1"}`, ""),
		formerLine(7, 1, 2, "move", `{"ward":"2"}`, ""),
		strings.Replace(formerLine(7, 1, 3, "discharge", `{"outcome":"home"}`, ""), "000000000001-3", "000000000002-1", 1),
	)
	report := "/report?day=" + time.Now().Format(time.DateOnly)
	doubts := `uncounted.#(label%"Records disagree*")#|#`
	s.gives(report, doubts, "0")
	check(s.api.do(t.Context(), func(srv *server.Server) { check(srv.ImportCopied([]event.PhoneID{7})) }))
	s.gives(report, doubts, "1")
}

func TestWhatARevokedPhoneHandedInStillAwaitsReviewAfterAnImport(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(
		formerLine(7, 1, 1, "register", `{"name":"Amal"}`, `,"author":"bea"`),
		formerLine(8, 1, 2, "discharge", `{}`, `,"author":"chen (after it was revoked)"`),
	)
	s.stop()
	s.replace()
	s.await(v1+"status", fields{"state": "whole", "events": "2", "for_review": "1"})
	s.expect(request{path: v1 + "export"}, 200, fields{"": "(after it was revoked)"})
	s.act("acceptances", `{"ids":["00000008-000000000001-2"]}`)
	s.await(v1+"status", fields{"for_review": "0"})
}

func TestAnAllergyThatAnotherServersDoseMissedIsStillLateAfterAnImport(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(
		formerLine(7, 1, 1, "allergy", `{"substance":"latex"}`, ""),
		formerLine(8, 9, 1, "drug_dose", `{"drug":"morphine"}`, ""),
	)
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"patient.alerts.0.kind": "late"})
}

func TestASecondSiteThatWasImportedIsNotTakenForTheFirst(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	on := func(key string, phone, seq int) string {
		return strings.Replace(formerLine(phone, phone, seq, "register", `{}`, ""), "P-1", key, 1)
	}
	s.importLines(on("P-2", 7, 1))
	s.importLines(on("P-1", 8, 1))
	export := on("P-1", 8, 1) + on("P-2", 8, 2)
	survey := must(rescue.SurveyOf(strings.NewReader(export)))
	if _, err := rescue.Import(t.Context(), s.api.host, survey, strings.NewReader(export), time.Minute); err == nil {
		t.Error("two sites' patients P-2 are now one")
	}
	s.importLines(on("P-2", 7, 2)) // a late phone of the first
}

func TestTheFirstSitesLaterPatientIsNotTakenForTheSecondSites(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	on := func(key string, phone, seq int) string {
		return strings.Replace(formerLine(phone, phone, seq, "register", `{}`, ""), "P-1", key, 1)
	}
	s.importLines(on("P-1", 7, 1))
	s.importLines(on("P-7", 8, 1))
	export := on("P-1", 7, 1) + on("p 7", 7, 2)
	survey := must(rescue.SurveyOf(strings.NewReader(export)))
	if _, err := rescue.Import(t.Context(), s.api.host, survey, strings.NewReader(export), time.Minute); err == nil {
		t.Error("two sites' patients P-7 are now one")
	}
}

func TestTwoSitesThatAnEarlierReleaseImportedAreNotTakenForOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	on := func(key string, phone, seq int) string {
		return strings.Replace(formerLine(phone, phone, seq, "register", `{}`, ""), "P-1", key, 1)
	}
	// Such a release put nothing on the roster. Phone 9 had seen phone 7's record, and phone 8 is another site's.
	stamp := func(text string, seen event.Spans) (at event.Position) {
		for line, err := range rescue.Lines(strings.NewReader(text)) {
			must(0, err)
			line.Seen.All = seen
			must(0, s.api.host.Do(t.Context(), func(srv *server.Server) { at = must(srv.Import(line.Event, line.Stamped)) }))
		}
		return at
	}
	first := stamp(on("P-2", 7, 1), nil)
	stamp(on("P-3", 9, 1), event.Spans{first.Span()})
	stamp(on("P-1", 8, 1), nil)
	s.await(v1+"status", fields{"events": "3"})
	for range 2 {
		export := on("P-1", 8, 1) + on("P-2", 8, 2)
		survey := must(rescue.SurveyOf(strings.NewReader(export)))
		if _, err := rescue.Import(t.Context(), s.api.host, survey, strings.NewReader(export), time.Minute); err == nil {
			t.Fatal("two sites' patients P-2 are now one")
		}
		s.importLines(on("P-1", 8, 1)) // which puts the second site's phone on the roster first
	}
	s.importLines(on("P-2", 9, 2)) // a late phone of the first
}

func TestTwoCopiesOfOnePhoneStillConflictAfterAnImport(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	const copied = `,"author_copied":true`
	s.importLines(
		formerLine(7, 1, 1, "triage", `{"category":"red"}`, copied),
		strings.Replace(formerLine(7, 1, 2, "triage", `{"category":"green"}`, copied), "-000000000001-", "-000000000002-", 1),
	)
	s.stop()
	s.replace()
	s.await(v1+"charts/patient/P-1", fields{"patient.triage.category": "red", "patient.alerts.0.kind": "triage"})
	s.expect(request{path: v1 + "export"}, 200, fields{"": copied})
}

// formerTime is when all those lines were written, so that one which is made twice is the same write.
var formerTime = time.Now().Unix() * 1000
