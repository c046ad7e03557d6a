package ledger

import (
	"crypto/sha256"
	"hash"
	"math"

	"lifeboat/internal/model/event"
)

// severalCharts stands for the charts of an entry that is on more than one.
const severalCharts uint32 = math.MaxUint32

// openTerm is the term that this server stamps in.
type openTerm struct {
	last    event.Position
	counts  map[event.Entity]*openChart
	charts  int       // the weight of those; see chartWeight
	bytes   int       // the weight of the page that is being filled; see loadOf
	hash    hash.Hash // of that page
	scratch []byte
}

// An openChart is one entity's entries in the open term.
type openChart struct {
	count    uint32
	tag      tag
	lastPage uint32 // the start of the page that has the last of them
}

// OpenTerm has Stamp start a term's positions and chains. Zero closes the last one and opens none.
func (l *Ledger) OpenTerm(term event.Term) {
	l.open = nil
	if term != 0 {
		l.open = &openTerm{last: event.Position{Term: term}, counts: map[event.Entity]*openChart{}}
	}
}

// Filling is the page that the next stamp goes in, and about how much memory its entries take so far.
func (l *Ledger) Filling() (page event.Span, bytes int) {
	if l.open == nil {
		return page, 0
	}
	return l.Next().Page(), l.open.bytes
}

// Next is the position that the next stamp gets. A term must be open.
func (l *Ledger) Next() event.Position {
	return event.Position{Term: l.open.last.Term, Seq: l.open.last.Seq + 1}
}

// Stamp gives an event the next position. Its decoded page stays in memory until a page that covers it is absorbed,
// or it is spilled.
func (l *Ledger) Stamp(e event.Event, seconds int64, essential bool) event.Position {
	return l.stamp(e, seconds, essential, 0)
}

// stamp is told since when the write was made, as StampNew is, or zero.
func (l *Ledger) stamp(e event.Event, seconds int64, essential bool, madeSince int64) event.Position {
	t := l.open
	t.last.Seq++
	page := t.last.Page()
	l.version++
	l.watch.note(e.ID)
	entry := event.Entry{Event: e, Position: t.last, Stamped: seconds, Essential: essential && !e.Detached(), Counts: make([]uint32, len(e.Entities))}
	for _, tag := range [...]event.Tag{event.TagOvertaken, event.TagWrittenAfter, event.TagLostAfter, event.TagLostThrough} {
		if entry.Fields.Get(tag) != "" { // a revoked server's
			entry.Fields = entry.Fields.With(tag, "")
		}
	}
	l.noteOvertaken(&entry)
	l.noteFence(&entry, madeSince)
	on, among := severalCharts, uint64(0)
	for i, entity := range e.Entities {
		chart := l.countOn(entity, page)
		entry.Counts[i] = chart.count
		if among |= chartBit(chart.tag.Name); len(e.Entities) == 1 {
			on = chart.tag.Name
		}
	}
	s := l.decodedPages[page]
	if s == nil {
		l.Spill(math.MaxInt)
		s = &decodedPage{page: page, entries: make([]event.Entry, 0, page.Len())}
		t.hash = sha256.New()
		t.hash.Write([]byte{event.PagePrefix})
		l.put(s)
	}
	t.scratch = entry.AppendHashed(t.scratch[:0])
	t.hash.Write(t.scratch)
	t.hash.Sum(s.fingerprint[:0])
	s.entries = append(s.entries, entry)
	s.stampedOn, s.stampedAmong = append(s.stampedOn, on), append(s.stampedAmong, among)
	s.known = event.Spans{{Term: page.Term, From: page.From, To: t.last.Seq}}
	s.essential = s.known
	l.noteBody(s, &entry)
	t.bytes += loadOf(&entry.Event)
	l.unfiled += loadOf(&entry.Event)
	s.stampedBytes = t.bytes
	if t.last.Seq == page.To {
		t.bytes = 0
	}
	l.known = l.known.Union(s.known)
	l.stamps.AddEntry(&entry)
	l.newlyReturned = appendFormer(l.newlyReturned, &entry)
	l.followEdges(&entry)
	if tag := e.Caller().Token; tag != 0 {
		l.writers.add(tag, event.Spans{t.last.Span()})
	}
	return t.last
}

// countOn notes one more entry of an entity, in the page that is being filled.
func (l *Ledger) countOn(entity event.Entity, page event.Span) *openChart {
	chart := l.open.counts[entity]
	if chart == nil {
		chart = &openChart{tag: l.files.tagOf(entity)}
		l.open.counts[entity] = chart
		l.open.charts += chartWeight + len(entity.Type) + len(entity.Key)
	}
	if chart.count++; chart.lastPage != page.From {
		chart.lastPage = page.From
		l.files.postings.addStamped(page, chart.tag)
	}
	return chart
}

// noteOvertaken tells apps where an entry goes, if a later event of its phone has been stamped already.
func (l *Ledger) noteOvertaken(e *event.Entry) {
	if by, overtaken := l.stamps.Overtaken(e); overtaken && by.Compare(e.Listed()) < 0 {
		e.NoteOvertaken(by)
	}
}

// Term is the term that Stamp gives positions in, or zero.
func (l *Ledger) Term() event.Term {
	if l.open == nil {
		return 0
	}
	return l.open.last.Term
}
