package api

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
	"lifeboat/internal/service/rescue"
)

// drawFormerHistory makes up three terms of a site's history, in order. Its phones restart, a few of their writes are
// stamped late, and their clocks say nothing.
func drawFormerHistory(dice *rand.Rand) []event.Entry {
	const perTerm = 14
	entries := make([]event.Entry, 3*perTerm)
	last := map[event.PhoneID]event.ID{}
	for i := range entries {
		e := &entries[i]
		phone := event.PhoneID(1 + dice.IntN(3))
		e.ID = last[phone]
		if e.ID.Counter++; e.ID.Phone == 0 || dice.IntN(4) == 0 {
			e.ID, e.After = event.ID{Phone: phone, Boot: dice.Uint64() >> 16, Counter: 1}, last[phone]
		}
		last[phone] = e.ID
		e.Time, e.Kind, e.Body = dice.Int64N(1000), "note", fmt.Appendf(nil, `{"n":%d}`, i)
		e.Entities = []event.Entity{{Type: "patient", Key: "P-1"}}
		e.Fields = event.Write{Shown: []event.ID{entries[dice.IntN(i+1)].ID}}.Fields().With(99, "of a later release")
	}
	for range 2 {
		from := dice.IntN(len(entries))
		late := entries[from]
		entries = slices.Delete(entries, from, from+1)
		entries = slices.Insert(entries, from+dice.IntN(len(entries)-from+1), late)
	}
	for i := range entries {
		at := event.Position{Term: event.NewTerm(uint32(1+i/perTerm*9000), 0xc66939bd), Seq: uint32(1 + i%perTerm)}
		entries[i].Position, entries[i].Stamped = at, time.Now().Unix()-3600
	}
	return order.Arrange(entries)
}

func fileOf(history []event.Entry) string {
	var file []byte
	for i := range history {
		file = export.AppendLine(file, &history[i], export.Author{})
	}
	return string(file)
}

// expectHistory checks that the site's export has some events in order, with the bytes that their authors wrote.
func (s *site) expectHistory(want []event.Entry, when string) (file string) {
	s.t.Helper()
	s.await(v1+"status", fields{"events": fmt.Sprint(len(want)), "state": "whole", "unsafe": "0"})
	file = s.do(request{path: v1 + "export"}).Body.String()
	i := 0
	for line, err := range rescue.Lines(strings.NewReader(file)) {
		check(err)
		if !bytes.Equal(line.AsWritten().Append(nil), want[i].Event.Append(nil)) {
			s.t.Fatalf("%s, record %d is %s, and not %s:\n%s", when, i, line.Body, want[i].Body, file)
		}
		i++
	}
	if status := s.do(request{path: v1 + "status"}).Body.String(); i != len(want) || strings.Contains(status, "former site") {
		s.t.Fatalf("%s, %d records are exported, and the status is %s", when, i, status)
	}
	return file
}

func TestAFormerSitesHistoryIsInItsOwnOrderHoweverItIsBroughtIn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(seed, 1))
			history := drawFormerHistory(dice)
			var parts [3][]event.Entry
			for _, e := range history {
				for i := range map[int]bool{dice.IntN(3): true, dice.IntN(3): true} {
					parts[i] = append(parts[i], e)
				}
			}
			s := newSite(t, 3, server.Config{PageSize: 8})
			for _, part := range parts {
				survey := must(rescue.SurveyOf(strings.NewReader(fileOf(part))))
				survey.SamePatients = true
				must(rescue.Import(t.Context(), s.api.host, survey, strings.NewReader(fileOf(part)), time.Minute))
			}
			s.expectHistory(history, "after the imports")
			s.stop()
			s.serve()
			s.expectHistory(history, "after a restart")
			s.stop()
			s.replace()
			third := newSite(t, 3, server.Config{})
			third.importLines(s.expectHistory(history, "after a rebuild"))
			third.expectHistory(history, "in a third site")
		})
	}
}

// Nothing between a file's lines shows a gap at the end of a term.
func TestGapsAtTheEndOfAnExportAreKnownTwoSitesLater(t *testing.T) {
	t.Parallel()
	const lacks = "3 entries of a former site"
	s := newSite(t, 3, server.Config{})
	s.importLines(formerLine(7, 1, 1, "register", `{"ward":"A"}`, `,"missing_through":["1.c66939bd:3","2.c66939bd:1"]`))
	s.write(0, line("P-2", "register", `{"ward":"A"}`))
	s.expect(request{path: v1 + "status"}, 200, fields{"except": lacks})
	s.expect(request{path: v1 + "charts/patient/P-2"}, 200, fields{"": "Nothing is missing"})
	third := newSite(t, 3, server.Config{})
	third.importLines(s.do(request{path: v1 + "export"}).Body.String())
	third.stop()
	third.replace()
	third.await(v1+"status", fields{"events": "2", "except": lacks})
}

func TestAnExportWithGapsSaysSoToTheSiteThatImportsIt(t *testing.T) {
	t.Parallel()
	s, _ := withAnAbsentPage(t)
	file := s.expect(request{path: v1 + "export?partial"}, 200, nil).Body.String()
	missing := 0
	for _, end := range gjson.Get(file, "missing_through").Array() { // one for each term that the lost page's writes fell in
		var last event.Position
		check(last.UnmarshalText([]byte(end.Str)))
		missing += int(last.Seq)
	}
	if missing != 4 {
		t.Errorf("the export says that it lacks %d entries: %.300s", missing, file)
	}
	moved := newSite(t, 3, server.Config{})
	moved.importLines(file)
	moved.expect(request{path: v1 + "status"}, 200, fields{"except": "4 entries of a former site"})
}

func seeing(line, first, last string) string {
	return strings.Replace(line, `"seen":{}`, fmt.Sprintf(`"seen":{"all":[[%q,%q]]}`, first, last), 1)
}

func TestWhatWasSeenUnderASecondStampIsSeenAfterAnImport(t *testing.T) {
	t.Parallel()
	for seen, want := range map[string]int{"2.c66939bd:1": 0, "2.c66939bd:2": 1} {
		s := newSite(t, 3, server.Config{})
		s.importLines(
			formerLine(7, 1, 1, "triage", `{"category":"red"}`, `,"stamped_again_at":["2.c66939bd:1"]`),
			seeing(formerLine(8, 2, 3, "triage", `{"category":"green"}`, ""), seen, seen),
		)
		s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"patient.alerts.#": fmt.Sprint(want)})
	}
}

// The first rescue finds the red in an outbox, with no stamp. A phone that turns up later has its stamp, and a green that names it.
func TestARecordThatWasRescuedWithNoStampIsStillReplacedAndClosesItsGap(t *testing.T) {
	t.Parallel()
	first := formerLine(7, 1, 1, "register", `{"ward":"A"}`, "")
	red := formerLine(7, 1, 2, "triage", `{"category":"red"}`, "")
	unsent := event.Position{Term: event.NewTerm(2, 0).WithPageSize(event.MaxPageSize), Seq: 1}
	inOutbox := strings.NewReplacer("1.c66939bd:2", unsent.String(), `"stamped"`, `"unused"`).Replace(red)
	s := newSite(t, 3, server.Config{})
	s.importLines(first, inOutbox)
	s.importLines(first, red, seeing(formerLine(8, 1, 3, "triage", `{"category":"green"}`, ""), "1.c66939bd:1", "1.c66939bd:2"))
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, settledGreen)
	s.expect(request{path: v1 + "status"}, 200, fields{"except": "[]"})
	s.expect(request{path: v1 + "export"}, 200, fields{"": `"position":"1.c66939bd:2"`})
}

func TestAFormerSitesLatePhoneNeedsNoFlagOnceALossIsRepaired(t *testing.T) {
	t.Parallel()
	s, file, ownExport := movedWithAnAbsentPage(t)
	check(s.importOwn(ownExport, true))
	var late event.Entry
	for line, err := range rescue.Lines(strings.NewReader(file)) {
		check(err)
		late = event.Entry{Event: line.Event, Position: line.Position, Stamped: line.Stamped}
	}
	late.ID.Counter++
	late.Position.Seq++
	if err := s.importOwn(file+fileOf([]event.Entry{late}), false); err != nil {
		t.Fatal(err)
	}
	s.expect(request{path: v1 + "status"}, 200, fields{"events": "9"})
}

// A phone wrote yellow, restarted with its clock set back, and wrote red. The yellow was stamped last, and the red's page is lost.
func TestALateRecordKeepsItsPlaceWhenItsSuccessorIsImportedAgain(t *testing.T) {
	t.Parallel()
	const page = 4
	s := newSite(t, 4, server.Config{PageSize: page})
	stamp := func(category string, id, after event.ID, age time.Duration) {
		w := must(event.ParseWrite([]byte(line("P-2", "triage", `{"category":"`+category+`"}`))))
		e := event.Event{ID: id, After: after, Time: time.Now().Add(-age).UnixMilli(), Kind: w.Kind, Entities: w.Entities, Body: w.Body}
		check(s.api.do(t.Context(), func(srv *server.Server) { must(srv.Import(e, 0)) }))
	}
	yellow := event.ID{Phone: 7, Boot: 1, Counter: 1}
	stamp("red", event.ID{Phone: 7, Boot: 2, Counter: 1}, yellow, time.Minute)
	greens := slices.Repeat([]string{line("P-1", "triage", `{"category":"green"}`)}, page-1)
	s.write(0, greens...)
	first := s.endPage()
	s.write(0, greens...)
	stamp("yellow", yellow, event.ID{}, 0)
	check(s.importOwn(s.loseFirstPage(first), true))
	s.expect(request{path: v1 + "charts/patient/P-2?partial"}, 200, fields{"patient.triage.category": "red", "patient.alerts": "[]"})
}

// Release 0.6.0 listed a record that it had imported over a lost page at the end, or before its phone's next.
func TestAnExportOfTheLastReleaseIsImportedInItsSitesOrder(t *testing.T) {
	t.Parallel()
	// Each line's kind is its place in the old history.
	line := func(kind string, phone, boot, time, seq, former int, more string) string {
		at := fmt.Sprintf(`"position":"1.c66939bd:%d"`, seq)
		if former != 0 {
			at = fmt.Sprintf(`"position":"2.c66939bd:%d","formerly_at":"1.c66939bd:%d"`, seq, former)
		}
		return fmt.Sprintf(`{"type":"patient","key":"P-1","kind":%q,"body":{},"id":"%08d-%012d-1","time":%d,%s,"seen":{%s}}`+"\n", kind, phone, boot, time, at, more)
	}
	const heard = `"all":[["1.c66939bd:1","1.c66939bd:1"]]`
	for name, c := range map[string]struct{ export, want string }{
		"both were lost":           {line("c", 2, 1, 3, 3, 0, "") + line("a", 1, 1, 1, 1, 4, "") + line("b", 1, 2, 2, 2, 2, ""), "abc"},
		"the late one was lost":    {line("a", 1, 1, 1, 1, 4, "") + line("b", 1, 2, 2, 2, 0, "") + line("c", 2, 1, 3, 3, 0, ""), "abc"},
		"one between them was":     {line("a", 1, 1, 1, 4, 0, "") + line("b", 1, 2, 2, 2, 0, "") + line("c", 2, 1, 3, 1, 3, ""), "abc"},
		"two files, the new first": {line("b", 1, 2, 2, 1, 2, "") + line("a", 1, 1, 1, 2, 1, ""), "ab"},
		"and a clock set back":     {line("b", 1, 2, 1, 1, 2, heard) + line("a", 1, 1, 2, 2, 1, ""), "ab"},
	} {
		s := newSite(t, 3, server.Config{})
		s.importLines(c.export)
		got := ""
		for exported := range strings.Lines(s.do(request{path: v1 + "export"}).Body.String()) {
			got += gjson.Get(exported, "kind").Str
		}
		if got != c.want {
			t.Errorf("%s: the order is %s", name, got)
		}
	}
}
