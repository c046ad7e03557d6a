package cases

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// InReview is the charts that lack a record because it awaits review. No fold has such a record, so every list and report
// must ask here, or it would vouch for a row that its chart does not.
type InReview struct {
	named map[event.Entity]string // the key as it was written, by the chart's plain spelling
	held  clinic.HeldCharts
	// Unnamed is set if there may be others, so that any chart may be one.
	Unnamed bool
}

// InReviewAt is for a caller who has the server to itself.
func InReviewAt(s *server.Server) InReview {
	r := InReview{named: map[event.Entity]string{}}
	for _, chart := range s.ChartsInReview() {
		if plain := plainly(chart); chart == silence.AnyChart {
			r.Unnamed = true
		} else {
			r.named[plain] = max(r.named[plain], chart.Key)
			r.held.Add(chart)
		}
	}
	return r
}

func plainly(chart event.Entity) event.Entity {
	return event.Entity{Type: record.TypeOf(chart), Key: record.KeyOf(chart.Key)}
}

// Names reports whether a record that bears on one of some chains is known to await review.
func (r InReview) Names(chains ...event.Entity) bool { return r.held.BearOn(chains...) }

// MayHave reports whether one may.
func (r InReview) MayHave(chains ...event.Entity) bool { return r.Unnamed || r.Names(chains...) }

// Keys is those of the named charts of a type, in order. It leaves out some chains.
func (r InReview) Keys(entityType string, but []event.Entity) (keys []string) {
	left := maps.Clone(r.named)
	for _, chain := range but {
		delete(left, plainly(chain))
	}
	for chart, key := range left {
		if chart.Type == entityType {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
