package wardscope

import (
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestWhatWardThreeKeeps(t *testing.T) {
	for _, c := range []struct {
		entityType, kind, body, authorWard string
		count                              uint32
		want                               bool
	}{
		{"patient", "register", `{"ward":3}`, "0", 1, true},
		{"patient", "register", `{"ward":"3"}`, "0", 2, true},
		{"patient", "register", `{"ward":"Ward-3"}`, "0", 1, true},
		{"patient", "register", `{"ward":"ward 13"}`, "0", 1, false},
		{"patient", "register", `{"ward":0}`, "3", 1, false},
		{"patient", "register", `{"resourceType":"Patient"}`, "3", 1, true},
		{"patient", "register", `{}`, "0", 1, false},
		{"patient", "vitals", `{"ward":0}`, "3", 1, true},
		{"patient", "vitals", `{"ward":3}`, "3", 2, false},
		{"patient", "move", `{"ward":"3"}`, "0", 9, true},
		{"patient", "merge", `{}`, "3", 9, true},
		{"blood_unit", "blood_receive", `{}`, "0", 1, true},
	} {
		e := event.Entry{Counts: []uint32{c.count}}
		e.Kind, e.Body, e.Entities = c.kind, []byte(c.body), []event.Entity{{Type: c.entityType, Key: "k"}}
		if got := Keep(&e, 0, roster.Member{Ward: c.authorWard}, roster.Member{Ward: "3"}); got != c.want {
			t.Errorf("%+v: kept is %v", c, got)
		}
	}
}
