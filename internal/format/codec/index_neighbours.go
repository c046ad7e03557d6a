package codec

import "lifeboat/internal/model/event"

// maxNeighbourAge is how many of a chart's latest entries are searched for the one that was written just before another.
const maxNeighbourAge = 128

// neighbours knows when each chart's entries were written. With no server, most writes name the one before them on their chart.
type neighbours struct {
	charts  table[int32] // each one's latest entry, from 1
	written []written
}

type written struct {
	id     event.ID
	time   int64
	before int32
}

func chartOf(e *event.Entry) context {
	chart := context(0).with(0)
	if len(e.Entities) > 0 {
		chart = chart.withText(e.Entities[0].Key)
	}
	return chart
}

func (n *neighbours) noteWritten(e *event.Entry) {
	n.charts.reserve()
	latest := n.charts.at(chartOf(e))
	n.written = append(n.written, written{id: e.ID, time: e.Time, before: *latest})
	*latest = int32(len(n.written))
}

// writtenBefore gives the id with the latest time that is not after an entry's, among those of its chart so far. It may be zero.
func (n *neighbours) writtenBefore(e *event.Entry) event.ID {
	var best *written
	at := n.charts.get(chartOf(e))
	for age := 0; at != 0 && age < maxNeighbourAge; age++ {
		w := &n.written[at-1]
		if w.time <= e.Time && (best == nil || w.time > best.time) {
			best = w
		}
		at = w.before
	}
	if best == nil {
		return event.ID{}
	}
	return best.id
}
