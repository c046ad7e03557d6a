package live

import (
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A twoWrites phone has written a note and then a dose.
type twoWrites struct{ *bench }

func (twoWrites) OwnWrite(id event.ID) (event.Event, bool) {
	return event.Event{ID: id, Kind: []string{"note", "dose"}[id.Counter-1]}, true
}

func TestOnlyAJamMakesAPostOfCareWaitForAnOffer(t *testing.T) {
	b := newBench(t)
	b.cfg.Phone, b.hub, b.uplink, b.author.ready = twoWrites{b}, false, b.peer(reader), true
	b.Topics = func(e *event.Event) []post.Topic {
		return []post.Topic{post.NewTopic(map[string]post.Class{"note": post.Routine, "dose": post.Chart}[e.Kind], "0")}
	}
	both := stretch.Range{Phone: 9, Boot: 1, From: 1, To: 2}
	for _, b.congested = range []bool{false, true} {
		left := b.leftTo(Offering{At: reader.Link, IDs: stretch.Ranges{both}})
		if note, dose := left.Has(both.At(1)), left.Has(both.At(2)); !note || dose != b.congested {
			t.Errorf("jammed: %v; the note waits: %v; the dose waits: %v", b.congested, note, dose)
		}
	}
}
