package phone

import (
	"testing"
	"time"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

func TestASavedWriteIsNewsFromWhenItsUserIsTold(t *testing.T) {
	const heard, told = time.Second, 5 * time.Second
	p, id := phoneOnDuty(t, 0), event.ID{Phone: 1, Boot: 1, Counter: 1}
	saved := &p.outbox.saved
	saved.writes = []savedWrite{{event: event.Event{ID: id}}}
	saved.expire(heard, heard)
	p.Told(clock.Now{Mono: told}, []Notice{{ID: id, State: event.Safe}})
	if saved.expire(told+savedNewsFor, told+savedNewsFor); len(saved.writes) == 0 {
		t.Fatal("the time that the disk took was counted")
	}
	if saved.expire(told+savedNewsFor+time.Second, told+savedNewsFor+time.Second); len(saved.writes) > 0 {
		t.Fatal("it is kept for longer")
	}
}

func TestASavedWriteIsNewsUntilItsServerIsKnownToHaveLivedLongEnough(t *testing.T) {
	const heard, woke = time.Second, time.Minute
	saved := &lastSaved{writes: []savedWrite{{}}}
	saved.expire(heard, heard)
	if saved.expire(woke, heard); len(saved.writes) == 0 {
		t.Fatal("it is dropped over a link that has been silent since")
	}
	if saved.expire(woke, woke); len(saved.writes) > 0 {
		t.Fatal("it is kept though the server has spoken")
	}
}
