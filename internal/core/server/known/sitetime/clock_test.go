package sitetime_test

import (
	"testing"

	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

func TestStampsThatRanAheadAreSetBackOnlyOnAnAuthorsWord(t *testing.T) {
	const now, hour = 1_800_000_000, 3600
	page := event.Span{Term: 1, From: 1, To: 8}
	c := sitetime.NewClock(clock.Now{Wall: now * 1000}, 0)
	c.Reached(now + hour)
	if got := c.StampSeconds(0, page); got != now+hour {
		t.Errorf("an author with a wrong clock moved the stamps by %d s", got-now-hour)
	}
	if got := c.StampSeconds(now*1000, page); got != now || c.Retimed != page {
		t.Errorf("with an author that agrees, the stamp is %d s ahead, and the retimed page is %v", got-now, c.Retimed)
	}
}
