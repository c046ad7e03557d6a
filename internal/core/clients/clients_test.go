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

func TestAClosedSessionLeavesNoNotes(t *testing.T) {
	var notes Notes[*Session, int]
	c := &Session{}
	held := notes.Of(c)
	*held = 1
	c.Closed = true
	notes.Reset(c)
	*notes.Of(c) = 2
	if *held != 0 || len(notes.records) != 0 {
		t.Errorf("the record is %d, and %d are kept", *held, len(notes.records))
	}
}
