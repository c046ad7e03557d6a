package api

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// withAPhoneGone gives the id that the gone phone's next write would have.
func withAPhoneGone(t *testing.T) (*site, event.ID) {
	s := newSite(t, 4, server.Config{PageSize: 4})
	next := must(s.phones[3].Write(must(event.ParseWrite([]byte(line("P-1", "register", `{"ward":"1"}`))))))
	s.await(v1+"status", fields{"events": "1", "unsafe": "0"})
	s.phones[3].Leave()
	s.phones[3].Close()
	s.phones = s.phones[:3]
	next.Counter++
	return s, next
}

func TestAHoleInAPhonesCountersIsListedAndMarksCharts(t *testing.T) {
	t.Parallel()
	s, skipped := withAPhoneGone(t)
	s.write(0, line("P-1", "drug_order", `{"drug":"cefazolin","dose":"1 g","every_h":8}`))
	s.await(v1+"charts/patient/P-1", fields{"patient.orders.0.due_state": "yes"})
	later := event.Event{ID: skipped, Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-2"}}, Body: []byte(`{}`)}
	later.ID.Counter++
	check(s.api.do(t.Context(), func(srv *server.Server) { must(srv.Import(later, 0)) }))
	stamped := time.Now()
	s.await(v1+"status", fields{"unsafe": "0", "except": "1 records that others name"})
	s.expect(request{path: v1 + "missing"}, 200, fields{"named.0.id": skipped.String(), "named.0.author": "phone-3", "named.#": "1"})
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"": "may belong to this chart"})

	s.act("write-offs", `{"phone":"phone-3"}`)
	s.stop()
	s.replace()
	s.awaitHeard(fields{"state": "gaps", "missing": "1"})
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, fields{"patient.orders.0.due_state": "unknown"})

	s.act("write-offs", `{"gaps":true}`)
	time.Sleep(time.Until(stamped.Truncate(time.Second).Add(2 * time.Second))) // a stamp has only seconds
	// An app's first write on a chart has seen nothing.
	newcomer := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: 1}, Time: time.Now().UnixMilli(), Kind: "register", Body: []byte(`{}`)}
	newcomer.Entities = []event.Entity{{Type: "patient", Key: "P-3"}}
	check(s.api.do(t.Context(), func(srv *server.Server) { must(srv.Import(newcomer, 0)) }))
	s.await(v1+"status", fields{"state": "whole", "events": "4", "except": "1 missing entries, written off"})
	s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"": "may belong to this chart"})
	s.expect(request{path: v1 + "charts/patient/P-3"}, 200, fields{"": "Nothing is missing"})
}

func TestAnOrderThatOnlyADosesBodyNamesIsListed(t *testing.T) {
	t.Parallel()
	s, order := withAPhoneGone(t)
	dose := func(key string, order event.ID) string {
		return line(key, "drug_dose", `{"drug":"morphine","order":"`+order.String()+`"}`)
	}
	anotherSystems := event.ID{Phone: order.Phone + 1, Boot: 1, Counter: 1}
	s.write(0, dose("P-1", order), line("P-2", "register", `{}`), dose("P-2", anotherSystems), line("P-2", "note", `{}`))
	s.await(v1+"status", fields{"events": "5", "unsafe": "0"})
	s.expect(request{path: v1 + "charts/patient/P-2"}, 200, fields{"": "Nothing is missing"})
	for _, start := range []func(){s.serve, s.replace, s.serve, s.serve} {
		s.await(v1+"status", fields{"events": "5", "unsafe": "0", "except": "1 records that others name"})
		s.expect(request{path: v1 + "missing"}, 200, fields{"named.0.id": order.String(), "named.0.key": "P-1", "named.#": "1"})
		s.expect(request{path: v1 + "charts/patient/P-1"}, 200, fields{"": "may belong to this chart"})
		s.stop()
		start()
	}
}
