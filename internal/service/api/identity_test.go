package api

import (
	"fmt"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestAWriteThatNearlyNamesAChartReachesIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{})
	s.write(0, line("P-4", "register", `{"name":"Amina"}`))
	s.expect(request{path: v1 + "board"}, 200, fields{"patients.#.allergies.#": "[0]"}) // which the board now keeps folded
	s.write(0,
		line("p-4 ", "allergy", `{"substance":"morphine"}`), line("P-4", "Allergy", `{"substance":"latex"}`),
		`{"type":"Patient","key":"P-٤","kind":"allergy","body":{"Substance":"ketamine"}}`)
	const all = `["morphine","latex","ketamine"]`
	s.expect(request{path: v1 + "board"}, 200, fields{"patients.#.key": `["P-4"]`, "patients.0.allergies.#.substance": all})
	check(s.api.peek(t.Context(), func(srv *server.Server) {
		if entries := must(srv.Charts()(event.Entity{Type: "patient", Key: "P-4"}, nil)); !entries[1].Essential {
			t.Errorf("a rebuild would not fetch %q first", entries[1].Kind)
		}
	}))
	for _, path := range []string{"patient/P-4", "patient/P4", "Patient/p4"} {
		s.expect(request{path: v1 + "charts/" + path}, 200, fields{
			"patient.allergies.#.substance": all, "timeline.#.kind": `["register","allergy","Allergy","allergy"]`,
		})
	}
}

func TestTheBloodListHasEachBagOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{})
	unit := func(key, kind, rest string) string {
		return fmt.Sprintf(`{"type":"blood_unit","key":%q,"kind":%q,%s}`, key, kind, rest)
	}
	s.write(0, line("P", "register", `{"blood_group":"O+"}`), unit("G123498654321-E0336V00", "blood_receive", `"body":{"group":"A+"}`),
		unit("WBB-014", "blood_receive", `"body":{}`))
	s.expect(request{path: v1 + "blood"}, 200, fields{"units.#.fate": `["in_stock","in_stock"]`})
	s.write(0, unit("G123498654321-E03", "transfusion", `"also":[{"type":"patient","key":"P"}],"body":{}`))
	s.expect(request{path: v1 + "blood"}, 200, fields{"units.#.fate": `["transfused","in_stock"]`})
	s.expect(request{path: v1 + "blood?donation=G123498654321"}, 200, fields{"units.#.patients": `[["P"]]`})
	s.expect(request{path: v1 + "board"}, 200, fields{"patients.0.alerts.#.kind": `["mismatch"]`})
}
