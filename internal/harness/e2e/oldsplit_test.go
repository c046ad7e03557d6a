package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

func TestPhoneRunSaysThatItHasSeenASplitOfManyTermsAgo(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen") // so each holds whatever is safe
	amal, bea := phones[0], phones[1]
	record := func(line string) notice {
		amal.input(line)
		awaitAll("safe", amal)
		return amal.told("safe")[amal.lines]
	}
	const splitOf = `{"type":"patient","key":"P-1","also":[{"type":"patient","key":"P-2"}],"kind":"split","body":{"into":"P-2","records":[%q]}}`
	split := record(fmt.Sprintf(splitOf, record(noteOn("P-1")).ID))
	for range event.SeenTerms + 2 {
		server.stop()
		server = site.serve("first", server.address())
		record(noteOn("P-3"))
	}
	bea.input(`{"type":"patient","key":"P-1","kind":"vitals","body":{"pulse":80}}`)
	awaitAll("safe", bea)

	server.await("whole", amal.lines+bea.lines)
	history := decodeLines[struct{ Seen json.RawMessage }](t, server.export())
	term, _, _ := strings.Cut(split.Position, ":")
	if seen := string(history[len(history)-1].Seen); !strings.Contains(seen, `"`+term+":") {
		t.Errorf("the split is at %s, and the reading has seen %s", split.Position, seen)
	}
}
