//go:build unix

package story

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAChartThatLacksAnAttachmentMustSayJustThat(t *testing.T) {
	const (
		hole     = `{"id":"a-1","position":"1.ecce309e:7","kind":"note","author":"a","missing":true}`
		note     = `{"id":"b-1","position":"1.ecce309e:8","kind":"note","author":"b","body":{}}`
		timeline = `[` + hole + `,` + note + `]`
		sound    = `{"standing":{"state":"gaps","missing":1},"partial":true,"lacks":"One note is missing.",` +
			`"early":{"large_missing":1,"may_lack_written_off":false},"timeline":` + timeline + `}`
	)
	var lines []chartLine
	if err := json.Unmarshal([]byte(timeline), &lines); err != nil || !saysItLacksOneAttachment([]byte(sound), lines) {
		t.Fatalf("a sound chart is refused: %v", err)
	}
	for _, fault := range [][2]string{
		{`"gaps"`, `"whole"`},
		{`"missing":1`, `"missing":0`},
		{`"partial":true`, `"partial":false`},
		{`One note is missing.`, ``},
		{`"early"`, `"late"`},
		{`"large_missing":1`, `"large_missing":2`},
		{`_off":false`, `_off":true`},
		{hole + `,`, ``},
		{`,` + note, ``},
		{hole + `,` + note, note + `,` + hole},
		{`"missing":true`, `"missing":false`},
		{`"author":"a"`, `"author":"b"`},
		{`:7"`, `:6"`},
		{`"body":{}`, `"body":{"x":1}`},
	} {
		if saysItLacksOneAttachment([]byte(strings.Replace(sound, fault[0], fault[1], 1)), lines) {
			t.Errorf("a chart passes with %q for %q", fault[1], fault[0])
		}
	}
}
