package auditing

import (
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// This file says how far each term's log went. That goes on the roster, which every phone has, so a reader can be told
// of a part that none of its phones has brought back.

// endKey has how far the log came in the last term that was opened on this disk.
const endKey = "slast-logged"

// Begin notes that a term has been opened.
func (l *Log) Begin(term event.Term) { l.noteEnd(term, 0) }

func (l *Log) noteEnd(term event.Term, entries uint32) {
	if len(l.keys) > 0 {
		l.store.Put(endKey, pack.Record(roster.Logged{Term: term, Entries: entries}))
	}
}

// End is how far the log of the server's last term has come, or nil if its disk does not say.
func (l *Log) End() *roster.Logged { return endOn(l.store) }

func endOn(st store.Store) *roster.Logged {
	var end roster.Logged
	if pack.Load(st, endKey, &end) != nil {
		return nil
	}
	return &end
}

// BlockIsNews reports whether a block has been begun since the last Announce. Each goes to different phones.
func (l *Log) BlockIsNews() bool { return len(l.block.entries) > 0 && l.block.first != l.announced }

// Announce gives what the roster must be told of that block.
func (l *Log) Announce() *roster.Logged {
	l.announced = l.block.first
	return &roster.Logged{Term: l.block.first.Term, Entries: l.block.last()}
}

// extent adds what the roster says to the entries that are known of. It also gives the terms whose logs may have had more,
// with how far each is known to have come.
func (l *Log) extent(known event.Spans, r *roster.Roster) (all event.Spans, unended map[event.Term]uint32) {
	extents := r.LogExtents()
	if end := l.End(); end != nil {
		extents = append(extents, roster.LogExtent{Logged: *end, Ended: true})
	}
	reached := map[event.Term]uint32{}
	for _, span := range known {
		reached[span.Term] = span.To
	}
	for _, e := range extents {
		reached[e.Term] = max(reached[e.Term], e.Entries)
	}
	unended = map[event.Term]uint32{}
	for term, entries := range reached {
		if unended[term] = entries; entries > 0 {
			all = append(all, event.Span{Term: term, From: 1, To: entries})
		}
	}
	for _, e := range extents {
		if e.Ended && e.Entries == reached[e.Term] { // a disk that says less came from a backup
			delete(unended, e.Term)
		}
	}
	return event.SpansOf(all...), unended
}
