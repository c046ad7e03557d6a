package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
	"lifeboat/internal/service/rescue"
)

// outsideTriage is a line of another site's export, whose server knew of its own term alone. Its id sorts by its position.
func outsideTriage(term, seq int, category, more string) string {
	line := formerLine(0, term, seq, "triage", fmt.Sprintf(`{"category":%q}`, category), more)
	line = strings.Replace(line, "-000000000001-", fmt.Sprintf("-%06d%06d-", term, seq), 1)
	return strings.Replace(line, `"seen":{}`, fmt.Sprintf(`"seen":{"essential":[["%d.c66939bd:1","%[1]d.c66939bd:%d"]]}`, term, seq), 1)
}

func (s *site) triageFromOutside(category string) {
	w := event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "triage", Body: fmt.Appendf(nil, `{"category":%q}`, category)}
	check(s.api.do(s.t.Context(), func(srv *server.Server) { must(srv.Submit(category, w)) }))
}

var redInDispute = fields{"patient.triage.category": "red", "patient.alerts.#": "1"}

func TestAnImportedOutsideWriteThatIsAcceptedReplacesNoLaterOne(t *testing.T) {
	const held = `,"for_review":true`
	undated := func(line string) string { return strings.Replace(line, `"essential"`, `"other"`, 1) }
	for name, lines := range map[string][]string{
		"alone":                 {outsideTriage(1, 1, "green", held)},
		"after another":         {outsideTriage(1, 1, "yellow", held), outsideTriage(1, 2, "green", held)},
		"of an earlier release": {undated(outsideTriage(1, 1, "yellow", held)), undated(outsideTriage(1, 2, "green", held))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3, server.Config{})
			s.importLines(lines...)
			s.triageFromOutside("red")
			for seq := 1; seq <= len(lines); seq++ {
				s.act("acceptances", fmt.Sprintf(`{"ids":["00000000-000001%06d-%[1]d"]}`, seq))
			}
			s.await(v1+"status", fields{"events": fmt.Sprint(len(lines) + 1)})
			s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, redInDispute)
			s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, fields{"patient.alerts.0.events.#": "2"}) // and not the yellow
		})
	}
}

func TestImportedOutsideWritesReplaceOnlyThoseThatTheyFollowed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(outsideTriage(1, 1, "red", ""), outsideTriage(1, 2, "green", ""))
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, settledGreen)

	s = newSite(t, 3, server.Config{})
	s.importLines(outsideTriage(1, 1, "red", ""), outsideTriage(2, 1, "green", "")) // of two leaders
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, redInDispute)

	s = newSite(t, 3, server.Config{})
	s.triageFromOutside("red")
	file := outsideTriage(1, 1, "yellow", "") + outsideTriage(1, 2, "green", "")
	survey := must(rescue.SurveyOf(strings.NewReader(file)))
	survey.SamePatients = true
	must(rescue.Import(t.Context(), s.api.host, survey, strings.NewReader(file), time.Minute))
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, redInDispute)
}

// stampedTwice is an export of two outside writes. The second has another stamp, and so may the first.
func stampedTwice(kind string, bodies [2]string, secondServerKnewFirst bool) (file string) {
	for i, body := range bodies {
		seq := uint32(i + 1)
		upTo := func(term event.Term) event.Seen {
			return event.Seen{Essential: event.Spans{{Term: term, From: 1, To: seq}}}
		}
		now := time.Now().Unix()
		first, second := event.NewTerm(1, 0), event.NewTerm(2, 0)
		e := event.Entry{Position: event.Position{Term: first, Seq: seq}, Stamped: now}
		e.Event = event.Event{
			ID: event.ID{Boot: uint64(seq), Counter: 1}, Time: now * 1000, Kind: kind, Body: []byte(body), Seen: upTo(first),
			Entities: []event.Entity{{Type: "patient", Key: "P-1"}},
		}
		if i == 1 || secondServerKnewFirst {
			e.Again, e.SeenAgain = []event.Position{{Term: second, Seq: seq}}, []event.Seen{upTo(second)}
		}
		file += string(export.AppendLine(nil, &e, export.Author{}))
	}
	return file
}

func TestTheDisputeOfAWriteThatWasSentAgainOutlastsMovesToOtherSites(t *testing.T) {
	for kind, bodies := range map[string][2]string{
		"triage": {`{"category":"red"}`, `{"category":"green"}`},
		"vitals": {`{"systolic":70}`, `{"systolic":125}`},
	} {
		for knew, alerts := range map[bool]string{false: "1", true: "0"} {
			t.Run(fmt.Sprint(kind, " ", knew), func(t *testing.T) {
				t.Parallel()
				file := stampedTwice(kind, bodies, knew)
				for range 2 {
					s := newSite(t, 3, server.Config{})
					s.importLines(file)
					s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, fields{"patient.alerts.#": alerts})
					file = ""
					check(s.api.do(t.Context(), func(srv *server.Server) {
						check(srv.Snapshot().History(func(e *event.Entry) error {
							file += string(export.AppendLine(nil, e, export.Author{}))
							return nil
						}))
					}))
				}
			})
		}
	}
}
