package record

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A Sight says what stood on a chart when each record was written. An author who held a record was not warned of it
// if it was struck or stopped at the time, and has been restored since.
type Sight struct {
	Knowledge
	revivals []revival
}

// A revival is a correction, a stop or a discharge, and the correction that undid it.
type revival struct{ ending, undoing *Record }

// Unwarned reports whether neither record's author had the other before them as one that stood.
func (s Sight) Unwarned(a, b *Record) bool {
	return s.Unaware(a, b) || s.hiddenFrom(a, b) || s.hiddenFrom(b, a)
}

func (s Sight) hiddenFrom(r, earlier *Record) bool {
	return slices.ContainsFunc(s.revivals, func(v revival) bool {
		ended := v.ending.Subject() == earlier.ID ||
			v.ending.Kind == KindDischarge && earlier.Kind == KindOrder && r.Kind == KindOrder && s.WroteAfter(v.ending, earlier)
		return ended && s.WroteAfter(r, v.ending) && !s.WroteAfter(r, v.undoing)
	})
}

// NewSight finds what was struck, stopped or discharged on a chart, and has been restored since.
func NewSight(k Knowledge, h History) Sight {
	s := Sight{Knowledge: k}
	undoing := map[event.ID]*Record{}
	for _, r := range h.Of(KindCorrection) {
		undoing[r.Ref("target")] = r
	}
	for _, r := range h {
		if r.Struck && undoing[r.ID] != nil && (r.Kind == KindDischarge || r.Subject() != event.ID{}) {
			s.revivals = append(s.revivals, revival{r, undoing[r.ID]})
		}
	}
	s.revivals = Tail(s.revivals, LeastReach)
	return s
}
