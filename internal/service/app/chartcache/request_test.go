package chartcache

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestAfterStampsThatFitNoPostsAChartIsAskedForWholeOnce(t *testing.T) {
	c, entries := open(memstore.New()), chartOf(ours)
	for _, e := range entries {
		c.FilePost(e.Event, 0, func(*event.Entry, int) bool { return true })
	}
	answerTo := func() (answer phone.Chart) {
		answer.Entity = ours
		answer.Entries, answer.Stamps = c.Request(ours, mostRecent).Unstamped.Strip(entries)
		return answer
	}
	spoilt := answerTo()
	spoilt.Stamps.Sum++
	if c.JoinStamps(&spoilt) {
		t.Fatal("the stamps are taken")
	}
	for _, wantStamps := range []bool{false, true} {
		answer := answerTo()
		if got := answer.Stamps != nil; got != wantStamps || !c.JoinStamps(&answer) || len(answer.Entries) != len(entries) {
			t.Fatalf("it has stamps alone: %v, and gives %d entries of %d", got, len(answer.Entries), len(entries))
		}
	}
}
