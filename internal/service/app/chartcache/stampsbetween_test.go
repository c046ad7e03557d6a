package chartcache

import (
	"reflect"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// postThatSaw files a colleague's post, whose author had seen so many positions.
func postThatSaw(c *Cache, phone event.PhoneID, through uint32, while event.Circumstances) event.ID {
	e := event.Event{ID: event.ID{Phone: phone, Boot: 1, Counter: 1}, Time: 1000, Kind: "note", Entities: []event.Entity{ours}, Body: []byte(`{}`)}
	e.Seen.All, e.Fields = event.Spans{{Term: term, From: 1, To: through}}, e.Fields.WithCircumstances(while)
	c.FilePost(e, 0, func(*event.Entry, int) bool { return true })
	return e.ID
}

func TestNoStampIsSoughtForPostsOfAnOutage(t *testing.T) {
	c := open(memstore.New())
	postThatSaw(c, 2, 3, 0) // no alert names it
	named := []event.ID{postThatSaw(c, 3, 4, event.NoServer), postThatSaw(c, 4, 30, event.NoServer|event.InTouch)}
	if sought := c.StampsBetween([]event.Entity{ours}, named, 100); len(sought) > 0 {
		t.Errorf("it seeks %v, though no server had either record", sought)
	}
}

func TestTheSearchForAStampEndsAtItsLimit(t *testing.T) {
	c := open(memstore.New())
	named := []event.ID{postThatSaw(c, 3, 4, 0), postThatSaw(c, 4, 4*pageSize, event.NoServer)}
	last := pages()[3]
	if sought := c.StampsBetween([]event.Entity{ours}, named, pageSize); !reflect.DeepEqual(sought, event.Spans{last.Span}) {
		t.Fatalf("it seeks %v, and not the last page", sought)
	}
	read(c, last)
	if sought := c.StampsBetween([]event.Entity{ours}, named, pageSize); len(sought) > 0 {
		t.Errorf("it goes on to %v", sought)
	}
}
