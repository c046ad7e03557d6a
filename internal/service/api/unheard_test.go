package api

import (
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestNoReadCallsADoseDueWhileAPhoneThatMayHaveGivenItIsUnheard(t *testing.T) {
	t.Parallel()
	const (
		chart, board, fhir = v1 + "charts/patient/P-1", v1 + "board", v1 + "export?format=fhir"
		requests           = `..#(resourceType=="MedicationRequest")#.status`
	)
	s := newSite(t, 4, server.Config{})
	s.write(0,
		line("P-1", "register", `{"name":"Amal Said","ward":"1"}`),
		line("P-1", "drug_order", `{"drug":"morphine","dose":"5 mg","route":"IV","shape":"once"}`),
		line("P-1", "drug_order", `{"drug":"ceftriaxone","dose":"1 g","route":"IV","shape":"once"}`))
	s.await(board, fields{"patients.0.due.#": "2"})

	s.stop()
	must(s.phones[3].Write(must(event.ParseWrite([]byte(line("P-1", "drug_dose", `{"drug":"morphine","dose":"5 mg","route":"IV"}`))))))
	s.phones[3].Close()
	s.serve()
	s.awaitHeard(fields{"state": "caught-up"}, "phone-3")
	s.expect(request{path: chart}, 200, fields{
		"patient.orders.#.due_state": `["unknown","unknown"]`, "patient.due_unknown.#.why": `["unheard","unheard"]`,
	})
	s.expect(request{path: board}, 200, fields{"patients.0.due_unknown.#.why": `["unheard","unheard"]`})
	s.expect(request{path: fhir}, 200, fields{requests: `["unknown","unknown"]`})

	s.startPhone(s.disks[3])
	s.await(v1+"status", fields{"state": "whole"})
	s.expect(request{path: chart}, 200, fields{"patient.due.#.drug": `["ceftriaxone"]`})
	s.expect(request{path: board}, 200, fields{"patients.0.due.#.drug": `["ceftriaxone"]`})
	s.expect(request{path: fhir}, 200, fields{requests: `["completed","active"]`})
}

// The chart does not change when the phone comes, so only the roll call can renew its stored row.
func TestTheBoardsDoubtEndsWhenThePhoneComesWithNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4, server.Config{})
	s.write(0,
		line("P-1", "register", `{"name":"Amal Said","ward":"1"}`),
		line("P-1", "drug_order", `{"drug":"morphine","dose":"5 mg","route":"IV","every_h":4}`))
	s.stop()
	s.phones[3].Close()
	s.serve()
	s.await(v1+"board", fields{"standing.state": "caught-up", "patients.0.due_unknown.#.why": `["unheard"]`})
	s.startPhone(s.disks[3])
	s.await(v1+"status", fields{"state": "whole"})
	s.expect(request{path: v1 + "board"}, 200, fields{"patients.0.due.#.drug": `["morphine"]`})
}
