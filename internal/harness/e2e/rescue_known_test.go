package e2e

import (
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
)

func TestThreePhonesOpenAHoldersCopiesThoughOneMissedAChangeOfKit(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	carers := site.enrol(server, "nurse", "absent")
	holders := site.enrolAs(server, "holder", "driver", "cook")
	write("safe", 1, carers...)
	carers[1].stop()
	site.changeKit(server, carers[0], holders[0], holders[1])
	server.awaitLagging("absent")
	carers[0].writeSecret()
	awaitAll("safe", carers[0])
	stopAll(holders)
	records, said, err := try("phone", "export", "--partial", site.path("driver"), site.path("cook"), site.path("absent"))
	check(t, err)
	opened := strings.Contains(records, secretNote)
	if !opened && !strings.Contains(said, "do not count among the three: absent") {
		t.Error(said)
	}
	knownbug.Expect(t, "N840", opened, "the holders' copies stay encrypted")
}
