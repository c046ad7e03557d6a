package server_test

import (
	"fmt"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestATermEndsBeforeItNamesTooManyCharts(t *testing.T) {
	for name, c := range map[string]struct{ writes, charts, leastTerms, mostTerms int }{
		"each names 32 new charts":      {8000, 1 << 30, 3, 5},
		"each names 32 of a few charts": {8000, 3200, 2, 2},
		"a ward's worth":                {1000, 3200, 1, 1},
	} {
		s := newSite(t, server.Config{PageSize: server.DefaultPageSize})
		terms := map[event.Term]bool{}
		for n := range c.writes {
			e := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: uint32(n + 1)}, Kind: "moved", Body: []byte(`{}`)}
			for i := range event.MaxEntities {
				e.Entities = append(e.Entities, event.Entity{Type: "specimen", Key: fmt.Sprint((n*event.MaxEntities + i) % c.charts)})
			}
			must(s.server.Import(e, 0))
			terms[s.server.Term()] = true
		}
		if len(terms) < c.leastTerms || len(terms) > c.mostTerms {
			t.Errorf("%s: they took %d terms", name, len(terms))
		}
	}
}
