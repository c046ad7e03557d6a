package clients

import (
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestOnlyAConfirmedCopyOnAFencedOriginalCounts(t *testing.T) {
	page := event.Spans{{Term: 1, From: 1, To: 8}}
	for name, c := range map[string]struct {
		change func(*Client)
		want   int
	}{
		"a keeper":    {func(*Client) {}, 8},
		"not fenced":  {func(h *Client) { h.Counted = false }, 0},
		"a clone":     {func(h *Client) { h.Member.Line = 2 }, 0},
		"retiring":    {func(h *Client) { h.Member.Retiring = true }, 0},
		"no duty":     {func(h *Client) { h.Duty = nil }, 0},
		"unconfirmed": {func(h *Client) { h.Unconfirmed = page }, 0},
	} {
		table := NewTable(nil, false)
		h := table.Phone(roster.Member{Line: 1, Phone: 1})
		h.Counted = true
		h.Duty = page
		h.Holdings.Whole = page
		c.change(h)
		if got := table.Kept(h, page).Len(); got != c.want {
			t.Errorf("%s: %d entries count, not %d", name, got, c.want)
		}
	}
}

func TestEachPartHasItsOwnNotesOfEachSession(t *testing.T) {
	var mine, theirs Notes[*Session, int]
	c, other := &Session{}, &Session{}
	held := mine.Of(c)
	*held = 1
	*theirs.Of(c) = 2
	*mine.Of(other) = 3
	mine.Reset(c)
	if *held != 0 || *theirs.Of(c) != 2 || *mine.Of(other) != 3 {
		t.Errorf("after a reset of the first, the records are %d, %d and %d", *held, *theirs.Of(c), *mine.Of(other))
	}
}
