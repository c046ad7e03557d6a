package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A sight says what stood on a chart when each record was written. An author who held a record was not warned of it
// if it was struck or stopped at the time, and has been restored since.
type sight struct {
	knowledge
	revivals []revival
}

// A revival is a correction, a stop or a discharge, and the correction that undid it.
type revival struct{ ending, undoing *Record }

func (p person) sight() sight {
	s := sight{knowledge: p.passage().knowledge}
	undoing := map[event.ID]*Record{}
	for _, r := range p.of(KindCorrection) {
		undoing[r.Ref("target")] = r
	}
	for _, r := range p.history {
		if r.Struck && undoing[r.ID] != nil && (r.Kind == KindDischarge || r.subject() != event.ID{}) {
			s.revivals = append(s.revivals, revival{r, undoing[r.ID]})
		}
	}
	s.revivals = tail(s.revivals, leastReach)
	return s
}

// unwarned reports whether neither record's author had the other before them as one that stood.
func (s sight) unwarned(a, b *Record) bool {
	return s.unaware(a, b) || s.hiddenFrom(a, b) || s.hiddenFrom(b, a)
}

func (s sight) hiddenFrom(r, earlier *Record) bool {
	return slices.ContainsFunc(s.revivals, func(v revival) bool {
		ended := v.ending.subject() == earlier.ID ||
			v.ending.Kind == KindDischarge && earlier.Kind == KindOrder && r.Kind == KindOrder && s.wroteAfter(v.ending, earlier)
		return ended && s.wroteAfter(r, v.ending) && !s.wroteAfter(r, v.undoing)
	})
}
