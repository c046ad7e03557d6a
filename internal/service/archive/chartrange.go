package archive

import (
	"encoding/json"

	"lifeboat/internal/model/event"
)

// mostSummed is how many charts are summed up in one reading of the history, in about 100 MB. A long mission has fewer.
const mostSummed = 400_000

// A chartRange sums up the charts from one name on, as many of them as there is room for.
type chartRange struct {
	sums   charts
	most   int
	from   event.Entity
	before *event.Entity // the first that there was no room for, or nil
}

func newChartRange(from event.Entity, most int) *chartRange {
	return &chartRange{sums: charts{}, most: most, from: from}
}

func (r *chartRange) add(e *event.Entry) {
	for _, entity := range e.Entities {
		if compareEntities(entity, r.from) < 0 || r.before != nil && compareEntities(entity, *r.before) >= 0 {
			continue
		}
		if r.sums.addTo(entity, e); len(r.sums) > r.most {
			r.narrow()
		}
	}
}

// narrow leaves the last quarter of the charts to a later reading.
func (r *chartRange) narrow() {
	left := r.sums.entities()[r.most*3/4:]
	for _, entity := range left {
		delete(r.sums, entity)
	}
	r.before = new(left[0])
}

func (r *chartRange) list(lines *json.Encoder) error {
	for _, entity := range r.sums.entities() {
		sum := r.sums[entity]
		if err := lines.Encode(chartLine{Chart: entity, Count: sum.count, Fingerprint: sum.Sum(), Bare: sum.bare}); err != nil {
			return err
		}
	}
	return nil
}
