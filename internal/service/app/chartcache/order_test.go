package chartcache

import (
	"strings"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestASummarysOrderKeepsEachPhonesOwn(t *testing.T) {
	// Each entry is named by its phone and its counter. A summary's order leaves some out.
	for _, c := range []struct{ stamped, served, want string }{
		{"y1 x1 x2 z1 z2", "z1 z2 x1 y1", "z1 z2 x1 y1 x2"},
		{"y1 y2 x1", "x1 y1", "x1 y1 y2"},
		{"y1 x1 x2 y2", "x2 y1", "x1 x2 y1 y2"},
		{"z1 y1 x1 z2", "x1 y1", "z1 x1 y1 z2"},
	} {
		var history []event.Entry
		positions := map[string]event.Position{}
		for i, name := range strings.Fields(c.stamped) {
			positions[name] = event.Position{Term: 1, Seq: uint32(i + 1)}
			id := event.ID{Phone: event.PhoneID(name[0]), Boot: 1, Counter: uint32(name[1])}
			history = append(history, event.Entry{Event: event.Event{ID: id, Kind: name}, Position: positions[name]})
		}
		cache, patient := open(memstore.New()), event.Entity{Type: "patient", Key: "P"}
		card := cache.card(patient, 0)
		for name := range strings.FieldsSeq(c.served) {
			card.Order = append(card.Order, positions[name])
		}
		var got []string
		for _, e := range cache.asServed(patient, history) {
			got = append(got, e.Kind)
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s, served as %s, is listed as %v", c.stamped, c.served, got)
		}
	}
}
