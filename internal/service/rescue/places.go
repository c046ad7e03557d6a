package rescue

import (
	"slices"

	"lifeboat/internal/model/event"
)

// places remembers where an import has put each event, so that what an author had seen can be restated in the new
// site's positions.
type places struct{ stretches []stretch }

// A stretch is ascending old positions that were given consecutive new ones.
type stretch struct {
	old   []event.Position
	first event.Position
}

// everything is what an author is taken to have seen if the export does not say: every line before its own.
var everything = [][2]event.Position{{{}, {Term: 1<<64 - 1, Seq: event.MaxSeq}}}

// note records that the event at an old position now has a new one.
func (p *places) note(old, now event.Position) {
	if n := len(p.stretches); n > 0 {
		s := &p.stretches[n-1]
		if s.old[len(s.old)-1].Before(old) && now == (event.Position{Term: s.first.Term, Seq: s.first.Seq + uint32(len(s.old))}) {
			s.old = append(s.old, old)
			return
		}
	}
	p.stretches = append(p.stretches, stretch{[]event.Position{old}, now})
}

// translate turns ranges of old positions into new spans. If there are more than an event may have it keeps
// the newest, since to claim too little can only raise a needless conflict.
func (p *places) translate(ranges [][2]event.Position) (now event.Spans) {
	for _, s := range slices.Backward(p.stretches) {
		if len(ranges) == 0 || len(now) > event.MaxSeenSpans {
			break
		}
		for _, r := range ranges {
			from, _ := slices.BinarySearchFunc(s.old, r[0], event.Position.Compare)
			to, found := slices.BinarySearchFunc(s.old, r[1], event.Position.Compare)
			if found {
				to++
			}
			if from < to {
				now = now.Union(event.Spans{{Term: s.first.Term, From: s.first.Seq + uint32(from), To: s.first.Seq + uint32(to-1)}})
			}
		}
	}
	return now[max(0, len(now)-event.MaxSeenSpans):]
}
