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

func TestWhatIsImportedForReviewOutlivesTheServer(t *testing.T) {
	t.Parallel()
	site, first, _ := team(t, "amal", "bea", "chen")
	const line = `{"type":"patient","key":"Q-1","kind":"note","body":{},"id":"00000007-000000000001-1","position":"1.c66939bd:1","for_review":true}`
	run(t, "import", "--data", first.dir, site.save("held.jsonl", line+"\n"))
	first.destroy()
	second := site.blank("second", first.address())
	second.await("whole", 3)
	knownbug.Expect(t, "N790", second.statusField("for_review").Int() == 1, "the replacement holds nothing for review")
}
