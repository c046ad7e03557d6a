package api

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/cases"
)

func TestTheListOfWhatIsMissingHasEachPatientOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	s.write(0, line("P-1", "note", `{}`), line("p1", "drug_dose", `{}`), line("P-2", "note", `{}`), line("T-9", "note", `{}`))
	s.write(1, line("P-1", "register", `{"name":"Amina","bed":"1"}`), line("P-2", "register", `{"name":"Omar","bed":"2"}`),
		`{"type":"patient","key":"T-9","also":[{"type":"patient","key":"P-2"}],"kind":"merge","body":{"into":"P-2"}}`)
	s.stopWithIndexOnSecondPhone()
	s.phones[0].Close()
	s.replace()
	s.awaitHeard(fields{"state": "gaps"}, "phone-0")
	s.expect(request{path: v1 + "missing"}, 200, fields{
		"charts.#.key": `["P-1","P-2"]`, "charts.#.missing": "[2,2]", "charts.0.latest.kind": "drug_dose",
		"charts.#.in_care": "[true,true]",
	})
}

func TestAPatientWhoseReturnIsMissingIsNotSaidToHaveLeft(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{Care: cases.Care(), NoCustody: true, SyncPeriod: time.Hour})
	for _, key := range []string{"P-1", "P-2", "P-3", "P-7"} {
		s.write(1, line(key, "register", `{"ward":"A"}`), line(key, "discharge", `{"outcome":"home"}`))
	}
	s.write(1, line("P-4", "register", `{"ward":"A"}`), line("P-5", "register", `{"ward":"B"}`))
	s.write(0, line("P-1", "register", `{"admit":true}`), line("P-2", "note", `{}`), line("p2", "move", `{"ward":"B"}`),
		line("P-3", "note", `{}`), line("P-4", "move", `{"ward":"B"}`), line("P-5", "note", `{}`),
		line("P-7", "note", `{}`), line("p7", "correction", `{}`))
	s.write(1, line("P-6", "note", `{}`)) // whose receipt brings the index of all that
	s.stopWithIndexOnSecondPhone()
	s.phones[0].Close()
	s.replace()
	s.awaitHeard(fields{"state": "gaps"}, "phone-0")
	s.expect(request{path: v1 + "missing"}, 200, fields{
		// A missing registration or move may be a return. A missing correction may have struck the discharge.
		"charts.#.key":          `["P-4","P-5","P-1","P-2","P-7","P-3"]`,
		"charts.#.in_care":      "[true,true,false,false,false,false]",
		"charts.#.place_unsure": "[true,false,false,false,false,false]",
		"charts.#.care_unknown": "[false,false,true,true,true,false]",
	})
	s.expect(request{path: v1 + "gaps"}, 200, fields{"entities.#(care_unknown==true)#.key": `["P-1","p2","p7"]`})
}
