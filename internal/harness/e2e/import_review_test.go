package e2e

import "testing"

func TestWhatIsImportedForReviewOutlivesTheServer(t *testing.T) {
	t.Parallel()
	site, first, _ := team(t, "amal", "bea", "chen")
	const line = `{"type":"patient","key":"Q-1","kind":"note","body":{},"id":"00000007-000000000001-1","position":"1.c66939bd:1","for_review":true}`
	run(t, "import", "--data", first.dir, site.save("held.jsonl", line+"\n"))
	first.destroy()
	second := site.blank("second", first.address())
	second.await("whole", 3)
	if n := second.statusField("for_review").Int(); n != 1 {
		t.Errorf("the replacement holds %d events for review", n)
	}
}
