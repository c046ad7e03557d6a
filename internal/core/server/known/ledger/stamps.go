package ledger

import (
	"encoding/binary"
	"iter"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// mostAuthors is how many bytes of pages' stamps stay in memory. After a restart every phone asks about the same few pages.
const mostAuthors = 4 << 20

// An author is one boot's stamps in a page.
type author struct {
	_      struct{} `cbor:",toarray"`
	First  event.ID
	After  event.ID    // its link or, for an outside write, its packed event.Caller
	Stamps []byte      // for each, how far the counter and the sequence number are from the last, as varints
	Ends   *order.Ends // nil for an outside write

	counter, seq uint32
}

func (a *author) add(e *event.Entry) {
	if caller := e.Caller(); caller != (event.Caller{}) {
		a.After = caller.Pack()
	} else if e.After.Counter != 0 && (!event.LostLink(e.ID, e.After) || a.After.Counter == 0) {
		a.After = e.After
	}
	a.Stamps = binary.AppendVarint(a.Stamps, int64(e.ID.Counter)-int64(a.counter))
	a.Stamps = binary.AppendUvarint(a.Stamps, uint64(e.Position.Seq-a.seq))
	if e.ID.Phone != 0 {
		if a.Ends == nil {
			a.Ends = new(order.Ends)
		}
		*a.Ends = a.Ends.Join(order.EndsOf(e))
	}
	a.counter = e.ID.Counter
	a.seq = e.Position.Seq
}

// stamps yields the boot's events with their positions, given the page's term.
func (a *author) stamps(term event.Term) iter.Seq2[event.ID, event.Position] {
	return func(yield func(event.ID, event.Position) bool) {
		id := a.First
		at := event.Position{Term: term}
		for rest := a.Stamps; len(rest) > 0; {
			counter, n := binary.Varint(rest)
			seq, m := binary.Uvarint(rest[n:])
			rest = rest[n+m:]
			id.Counter += uint32(counter)
			at.Seq += uint32(seq)
			if !yield(id, at) {
				return
			}
		}
	}
}

// A stampList is the stamps of a page or a volume, in the form in which the order takes them quickest.
type stampList struct {
	_         struct{} `cbor:",toarray"`
	Stretches packed[bootStretch]
	Links     packed[link]
	Ends      packed[bootEnd]
	Outside   []author // the writes that no phone made, each of which is a boot of its own

	seqs [][]uint32 // of each stretch; nil for a volume, whose pages are in the ledger before its stamps are entered
}

type bootStretch struct {
	Boot event.ID
	order.Stretch
}

type link struct{ Boot, After event.ID }

type bootEnd struct {
	Boot event.ID
	order.Ends
}

// joinEnds keeps one for each boot.
func joinEnds(all, more []bootEnd) []bootEnd {
	place := map[event.ID]int{}
	for i, one := range all {
		place[one.Boot] = i
	}
	for _, one := range more {
		if i, met := place[one.Boot]; met {
			all[i].Ends = all[i].Join(one.Ends)
		} else {
			all = append(all, one)
		}
	}
	return all
}

// listStamps takes time for each stamp, and so belongs in a job.
func listStamps(authors []author, term event.Term) (list stampList) {
	for i := range authors {
		a := &authors[i]
		boot := a.First.OfBoot()
		if boot.Phone == 0 {
			list.Outside = append(list.Outside, *a)
			continue
		}
		list.Ends = append(list.Ends, bootEnd{boot, *a.Ends})
		if a.After != (event.ID{}) {
			list.Links = append(list.Links, link{boot, a.After})
		}
		for id, at := range a.stamps(term) {
			one := order.Stretch{From: id.Counter, To: id.Counter, Span: at.Span()}
			last := len(list.Stretches) - 1
			if last >= 0 && list.Stretches[last].Boot == boot && list.Stretches[last].Precedes(one) {
				list.Stretches[last].Join(one)
				list.seqs[last] = append(list.seqs[last], at.Seq)
			} else {
				list.Stretches, list.seqs = append(list.Stretches, bootStretch{boot, one}), append(list.seqs, []uint32{at.Seq})
			}
		}
	}
	return list
}

// enterStamps tells the order, and the books of who wrote what, of some stamps in a term.
func (l *Ledger) enterStamps(list *stampList, term event.Term) {
	for i, s := range list.Stretches {
		var seqs []uint32
		if list.seqs != nil {
			seqs = list.seqs[i]
		}
		l.stamps.AddStretch(s.Boot, s.Stretch, seqs)
	}
	for _, one := range list.Links {
		l.stamps.Link(one.Boot, one.After)
	}
	for _, one := range list.Ends {
		l.stamps.AddEnds(one.Boot, one.Ends)
	}
	for i := range list.Outside {
		a := &list.Outside[i]
		for id, at := range a.stamps(term) {
			l.stamps.Add(id, at)
		}
		l.stamps.NoteKeyCheck(a.First, event.UnpackCaller(a.After).KeyCheck)
	}
	l.writers.addAuthors(list.Outside, term)
}

// fileStamps lets the order forget what readStretch can now find.
func (l *Ledger) fileStamps(list *stampList) {
	for _, s := range list.Stretches {
		l.stamps.File(s.Boot, s.Stretch)
	}
}

// readStretch is the order's source.
func (l *Ledger) readStretch(boot event.ID, wanted order.Stretch) []uint32 {
	seqs := make([]uint32, 0, wanted.To-wanted.From+1)
	pages := event.Spans{wanted.Span}.Pages()
	for _, page := range pages {
		s := l.decodedPages[page]
		if s == nil {
			continue
		}
		authors, err := l.files.authorsOf(s)
		if err != nil {
			l.lose(page)
			return nil
		}
		a := authors[boot]
		for id, at := range a.stamps(page.Term) {
			if id.Counter == wanted.From+uint32(len(seqs)) && wanted.Span.Covers(at.Span()) {
				seqs = append(seqs, at.Seq)
			}
		}
	}
	if len(seqs) != int(wanted.To-wanted.From)+1 { // a page has been replaced by one with other events at its positions
		l.faults = append(l.faults, Fault{Shrank: true, Err: ErrStale})
		return nil
	}
	return seqs
}

// lose has the ledger opened again without a page that can be read neither from its files nor from its runs.
func (l *Ledger) lose(page event.Span) {
	for _, f := range l.decodedPages[page].files() {
		l.files.fileCache.Delete(f.name)
	}
	l.faults = append(l.faults, Fault{Shrank: true, Err: ErrStale})
}

// authorsOf gives a decoded page's stamps by boot.
func (f *files) authorsOf(s *decodedPage) (map[event.ID]author, error) {
	if s.base == nil {
		return authorsAmong(s.entries), nil
	}
	byBoot, ok := f.authors.get(s.base.file)
	if ok {
		return byBoot, nil
	}
	if summary, err := f.summaryOf(s.base); err == nil {
		byBoot = make(map[event.ID]author, len(summary.Authors))
		for _, a := range summary.Authors {
			byBoot[a.First.OfBoot()] = a
		}
	} else {
		entries, err := f.recompute(s)
		if err != nil {
			return nil, err
		}
		byBoot = authorsAmong(entries)
	}
	const bytesPerAuthor, bytesPerStamp = 128, 3
	f.authors.add(s.base.file, byBoot, bytesPerAuthor*len(byBoot)+bytesPerStamp*s.known.Len())
	return byBoot, nil
}

func authorsAmong(entries []event.Entry) map[event.ID]author {
	byBoot := map[event.ID]author{}
	for _, e := range event.Pointers(entries) {
		a, met := byBoot[e.ID.OfBoot()]
		if !met {
			a = author{First: e.ID, counter: e.ID.Counter}
		}
		a.add(e)
		byBoot[e.ID.OfBoot()] = a
	}
	return byBoot
}
