package api

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/core/server"
)

func TestADisputeThatWasSettledAfterItsRecordsWereImportedAsNewStaysSettledInAnotherSite(t *testing.T) {
	t.Parallel()
	var file string
	lines := 0
	returned := func(phone int, key, kind, body string) { // from term 1 to term 2
		lines++
		line := formerLine(phone, 2, lines, kind, body, fmt.Sprintf(`,"formerly_at":"1.c66939bd:%d"`, lines))
		file += strings.Replace(line, "P-1", key, 1)
	}
	for phone, category := range []string{"red", "yellow", "yellow", "yellow"} {
		returned(phone+1, "P-1", "triage", fmt.Sprintf(`{"category":%q}`, category))
		returned(phone+1, "P-2", "note", `{"text":"another patient"}`)
	}
	for i := range 8 {
		for kind, body := range map[string]string{"vitals": `{"pulse":9%d}`, "drug_dose": `{"drug":"drug%d"}`, "surgery": `{"procedure":"washout %d"}`, "allergy": `{"substance":"food%d"}`} {
			returned(5, "P-1", kind, fmt.Sprintf(body, i))
			returned(5, "P-2", "note", `{"text":"another patient"}`)
		}
		returned(5, "P-1", "move", fmt.Sprintf(`{"ward":"A","bed":"%d"}`, i))
		returned(5, "P-2", "note", `{"text":"another patient"}`)
	}
	green := formerLine(6, 2, lines+1, "triage", `{"category":"green"}`, "")
	file += strings.Replace(green, `"seen":{}`, fmt.Sprintf(`"seen":{"all":[["2.c66939bd:1","2.c66939bd:%d"]]}`, lines), 1)

	s := newSite(t, 3, server.Config{})
	s.importLines(file)
	s.expect(request{path: v1 + "charts/patient/P-1?partial"}, 200, settledGreen)
}
