package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/cases"
)

func heldLine(n int, entityType, key, kind string) string {
	const line = `{"type":%q,"key":%q,"kind":%q,"body":{},"id":"00000007-000000000001-%d","position":"1.c66939bd:%[4]d","seen":{},"for_review":true}` + "\n"
	return fmt.Sprintf(line, entityType, key, kind, n)
}

func TestEveryListKnowsOfWhatAwaitsReview(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(heldLine(1, "patient", "P-1", "allergy"), heldLine(2, "patient", "P-3", "register"), heldLine(3, "blood_unit", "WBB-1-RC", "blood_discard"))
	const bag = `{"type":"blood_unit","key":"WBB-%d-RC","kind":"blood_receive","body":{"group":"O-","product":"red_cells"}}`
	s.write(0, line("P-1", "register", `{"admit":true}`), line("P-2", "register", `{"admit":true}`), fmt.Sprintf(bag, 1), fmt.Sprintf(bag, 2))
	s.await(v1+"board", fields{"patients.#.key": `["P-1","P-2"]`, "patients.#.standing.may_lack": "[true,false]"})
	s.await(v1+"blood", fields{"units.#.standing.may_lack": "[true,false]"})
	s.await(v1+"blood?in_stock", fields{"units.#.key": `["WBB-2-RC"]`})
	s.expect(request{path: v1 + "evacuations", body: `{}`}, http.StatusOK, fields{
		"warning": "Count them", "patients.0.complete": "false", "left_out.#.key": `["P-3"]`, "left_out.0.problem": "await review",
	})
	s.act("rejections", `{"ids":["00000007-000000000001-1","00000007-000000000001-3"]}`)
	s.await(v1+"board", fields{"patients.#.standing.may_lack": "[false,false]"})
	s.await(v1+"blood?in_stock", fields{"units.#": "2"})
}

func TestAnEvacuationPacksOrNamesEverybodyOnTheBoard(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{"admit":true,"ward":"A"}`), line("P-2", "register", `{"admit":true,"ward":"B"}`),
		line("P-4", "register", `{"admit":true,"ward":"A"}`), line("P-4", "discharge", `{"outcome":"home"}`), line("P-4", "triage", `{"category":"red"}`))
	s.do(request{path: v1 + "writes", body: line("P-3", "register", `{"admit":true}`), key: "no phone gives it a ward"})
	s.await(v1+"board", fields{"patients.#": "4", `patients.#(key=="P-4").discharged`: "home"})
	s.expect(request{path: v1 + "evacuations", body: `{}`}, http.StatusOK, fields{
		"patients.#.file|#": "4", `patients.#(may_have_left==true)#.key`: `["P-4"]`,
	})
	s.expect(request{path: v1 + "evacuations", body: `{"ward":"A"}`}, http.StatusOK, fields{
		"patients.#.key": `["P-1","P-4"]`, "left_out.#.key": `["P-3"]`,
	})
}

func TestABagIsInDoubtWhileARecordAwaitsReviewUnderAnotherLabelForIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	bags := []struct{ label, heldAs string }{
		{"W123425123456-E0336V00", "W123425123456"}, {"W123425123457-E0336V00", "W123425123457-E0363V00"},
		{"WBB-014-RC", "wbb 014"}, {"WBB-015", "WBB015RC"}, {"WBB-016", "WBB-016-B2"},
	}
	const receipt = `{"type":"blood_unit","key":%q,"kind":"blood_receive","body":{"group":"O-","product":"red_cells"}}`
	held, receipts := []string{heldLine(9, "blood_unit", "WBB-017-PL", "blood_discard")}, []string{fmt.Sprintf(receipt, "WBB-017-RC")}
	for i, bag := range bags {
		held, receipts = append(held, heldLine(i+1, "blood_unit", bag.heldAs, "blood_discard")), append(receipts, fmt.Sprintf(receipt, bag.label))
	}
	s.importLines(held...)
	s.write(0, receipts...)
	s.await(v1+"blood", fields{"units.#.standing.may_lack": "[true,true,true,true,true,false]"})
	s.await(v1+"blood?in_stock", fields{"units.#.key": `["WBB-017-RC"]`})
	for _, bag := range bags {
		s.await(v1+"charts/blood_unit/"+bag.label, fields{"lacks": "await review"})
	}
	var leftOut int // which the loss report names
	check(s.api.cases.BloodInReview(t.Context(), time.Time{}, func(list cases.List) error {
		leftOut = 0
		return list.Each(func(*cases.Row) error { leftOut++; return nil })
	}))
	if leftOut != len(bags) {
		t.Errorf("%d bags are listed as left out of the stock, want %d", leftOut, len(bags))
	}
}
