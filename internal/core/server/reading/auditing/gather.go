package auditing

import (
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Gathered is the result of reading some segments. That is a job, since a disk can hang.
type Gathered struct {
	to       *clients.Session // nil if they were only being checked
	segments []access.Segment
	damaged  []access.Item
}

func (l *Log) gather(to *clients.Session, wanted event.Spans, bytes int) func() Gathered {
	read := l.shelf().Gatherer(wanted, bytes)
	return func() Gathered {
		segments, damaged := read()
		return Gathered{to: to, segments: segments, damaged: damaged}
	}
}

// Finish sends the segments, and drops the damaged ones so that they are fetched again.
func (l *Log) Finish(g Gathered, send Sender) {
	l.shelf().Drop(g.damaged)
	if g.to == nil {
		return
	}
	k := l.links.Of(g.to)
	if k.sending = len(g.segments) > 0; k.sending { // there are none while the disk's reads fail
		send(g.to, &wire.LogSegments{Segments: g.segments})
	}
}
