package census

import "lifeboat/internal/model/event"

// A lastWord finds whether a chart's one discharge came after all its other entries: by every author's clock, and by what
// each had seen. It takes entries in any order, and any number of times.
type lastWord struct {
	end    *ending // nil until there is a discharge
	unsure bool    // there are several, or its time proves nothing

	// These are of the other entries.
	doubted []string // the wards of the authors whose times prove nothing
	latest  int64
	saw     event.Position      // the last that any author had seen
	named   map[event.ID]uint32 // by boot, the last counter that any has an edge to
}

type ending struct {
	id   event.ID
	at   event.Position
	time int64
}

func bootOf(id event.ID) event.ID { return event.ID{Phone: id.Phone, Boot: id.Boot} }

func (w *lastWord) add(e *event.Entry, bearing Bearing, authorsWard string) {
	if bearing.Ends {
		end := ending{id: e.ID, at: e.Position, time: e.Time}
		w.unsure = w.unsure || bearing.TimeInDoubt || w.end != nil && *w.end != end
		w.end = &end
		return
	}
	if bearing.TimeInDoubt {
		w.doubted = withWards(w.doubted, authorsWard)
	}
	w.latest = max(w.latest, e.Time)
	if saw := e.Seen.Last(); w.saw.Before(saw) {
		w.saw = saw
	}
	for id := range e.Fields.Edges() {
		if w.named == nil {
			w.named = map[event.ID]uint32{}
		}
		w.named[bootOf(id)] = max(w.named[bootOf(id)], id.Counter)
	}
}

// mayHaveBack gives those of the authors' wards whose care may have followed a discharge.
func (w *lastWord) mayHaveBack(carers []string) []string {
	switch end := w.end; {
	case end == nil:
		return nil
	case w.unsure, w.latest >= end.time, !w.saw.Before(end.at), w.named[bootOf(end.id)] >= end.id.Counter:
		return carers
	}
	return w.doubted
}
