package api

import (
	"net/http"
	"testing"
	"time"

	"lifeboat/internal/core/server"
)

func TestABagThatAnOutsideSystemUsesWithAnUnusualCodeLeavesTheStock(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	for _, number := range []string{"WBB-014", "WBB-015"} {
		s.write(0, `{"type":"blood_unit","key":"`+number+`","kind":"blood_receive","body":{"group":"O+","product":"red_cells"}}`)
	}
	s.await(v1+"blood?in_stock", fields{"units.#": "2"})
	for _, label := range []string{"wbb 014-E0336V00", "wbb 014-E0336V00", "WBB-016-E0336V00", "WBB-015-FFP"} { // a retry, and two other bags
		body := `{"type":"patient","key":"P-1","kind":"transfusion","also":[{"type":"blood_unit","key":"` + label + `"}],"body":{}}`
		s.expect(request{method: http.MethodPost, path: v1 + "writes", key: label, body: body}, http.StatusCreated, nil)
	}
	s.await(v1+"blood?in_stock", fields{"units.#": "1", "units.0.key": "WBB-015"})
	s.await(v1+"charts/blood_unit/WBB-014", fields{"unit.alerts.0.kind": "label"})
	s.await(v1+"status", fields{"events": "6"})
}

func TestABagLeavesTheStockWhicheverWayAndInWhicheverOrderItsUseCame(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	receipt := func(key string) string {
		return `{"type":"blood_unit","key":"` + key + `","kind":"blood_receive","body":{"group":"O+","product":"red_cells"}}`
	}
	use := func(key string) string {
		return `{"type":"blood_unit","key":"` + key + `-X7","kind":"blood_discard","body":{}}`
	}
	s.write(0, receipt("W-1"), use("w 1"), use("W-2"), receipt("W-3"), receipt("W-3-X7"), use("W-3"), receipt("W-11"))
	s.write(1, receipt("W-2"))
	s.await(v1+"blood?in_stock", fields{"units.#": "4"})
	go s.api.cases.KeepUp(t.Context(), time.Millisecond)
	s.await(v1+"blood?in_stock", fields{"units.#": "2", "units.0.key": "W-11", "units.1.key": "W-3"})
	check(s.api.cases.MatchLabels(t.Context())) // which adds nothing
	s.await(v1+"status", fields{"events": "10"})
}

func TestAWritesReceiptSaysHowItsFHIRWasRead(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	for text, want := range map[string]fields{"1 g IV q8h": {"read_as.every_h": "8"}, "1 g at bedtime": {"read_as.unread_timing": "at bedtime"}} {
		body := line("P-1", "drug_order", `{"resourceType":"MedicationRequest","dosageInstruction":[{"text":"`+text+`"}]}`)
		s.expect(request{method: http.MethodPost, path: v1 + "writes", key: text, body: body}, http.StatusCreated, want)
	}
}
