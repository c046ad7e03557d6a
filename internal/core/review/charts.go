package review

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// mostCharts bounds the list of charts, which every open app is sent every few seconds.
const mostCharts = 64

// A sighting is what is remembered of a held event, so that it is read only once.
type sighting struct {
	charts []event.Entity
	first  int64 // the site's time
}

// Silences names the charts that lack an event because it awaits review. It is given the site's time.
func (q *Queue) Silences(now int64) (all []silence.Silence) {
	latest := map[event.Entity]int64{}
	for _, id := range slices.DeleteFunc(q.IDs(), q.history.Roster.Rejected) {
		seen, known := q.sightings[id]
		if !known {
			e, err := held.Read(q.store, held.Key(id))
			if seen = (sighting{e.Entities, now}); err != nil {
				seen.charts = []event.Entity{silence.AnyChart}
			}
			q.sightings[id] = seen
		}
		for _, chart := range seen.charts {
			latest[chart] = max(latest[chart], seen.first)
		}
	}
	if len(latest) > mostCharts {
		latest = map[event.Entity]int64{silence.AnyChart: slices.Max(slices.Collect(maps.Values(latest)))}
	}
	for chart, at := range latest {
		all = append(all, silence.Silence{Held: chart, Knew: at, Until: at})
	}
	slices.SortFunc(all, func(a, b silence.Silence) int {
		return cmp.Or(cmp.Compare(a.Held.Type, b.Held.Type), cmp.Compare(a.Held.Key, b.Held.Key))
	})
	return all
}
