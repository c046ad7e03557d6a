package server_test

import (
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestTooManyHolesAreAllCountedAndListedInParts(t *testing.T) {
	keeps := phone.Config{Scope: func(e *event.Entry, i int, _, _ roster.Member) bool { return e.Entities[i].Key == "P-0" }}
	s := newSite(t, server.Config{PageSize: 64, NoCustody: true}, keeps, keeps, phone.Config{})
	s.write(64 * 30)
	s.syncAll()
	s.replace()
	s.connect(s.phones[:2]...)
	s.run(5 * time.Second)
	snapshot := s.server.Snapshot()
	all := must(snapshot.Missing())
	holes := all.Missing
	if holes < 500 || len(all.Entities) != 9 || len(all.Unnamed) > 0 {
		t.Fatalf("%d holes in %d charts", holes, len(all.Entities))
	}
	if just := must(snapshot.ListGaps(server.Listing{PerChart: math.MaxInt, Most: holes})).Missing(); !reflect.DeepEqual(just, all) {
		t.Error("holes that just fit are not all listed")
	}

	listing := server.Listing{PerChart: math.MaxInt, Most: 200}
	part := must(snapshot.ListGaps(listing)).Missing()
	for i, chart := range all.Entities {
		got := part.Entities[i]
		if got.Missing != len(chart.Entries) || !slices.Equal(got.Entries, chart.Entries[len(chart.Entries)-10:]) {
			t.Errorf("%v lacks %d, but is said to lack %d, ending %v", chart.Entity, len(chart.Entries), got.Missing, got.Entries)
		}
	}

	gathered := make([][]server.Hole, len(all.Entities))
	for part.Next != (event.Position{}) {
		if err := json.Unmarshal(must(json.Marshal(part.Next)), &listing.From); err != nil {
			t.Fatal(err)
		}
		part = must(snapshot.ListGaps(listing)).Missing()
		listed := 0
		for i, chart := range part.Entities {
			gathered[i] = append(gathered[i], chart.Entries...)
			listed += len(chart.Entries)
		}
		if listed == 0 || listed > listing.Most || !slices.Equal(part.Find, all.Find) {
			t.Fatalf("a part has %d holes, and leads %v", listed, part.Find)
		}
	}
	for i, chart := range all.Entities {
		if !slices.Equal(gathered[i], chart.Entries) {
			t.Errorf("the parts give %d of the %d holes of %v", len(gathered[i]), len(chart.Entries), chart.Entity)
		}
	}
}
