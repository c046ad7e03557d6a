package lists

import (
	"errors"
	"slices"

	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// A borrowed list already says which charts were in use, and what each had. So while a rebuild lacks the old pages, lists
// are made from that and the entries since, which are the first to come. They wait for no snapshot, and fold nothing.

// A sequelTaker makes those lists. All but its base is for one job at a time.
type sequelTaker struct {
	*census.Sequel
	base *census.List
	key  string      // as in Basis.sequelKey
	held event.Spans // the positions that it has been given with their bodies
}

// A server dies with a few writes named and not yet copied. With more holes than this, the last pages are still coming.
const mostHoles = 256

// Continues reports whether the next list can follow from a borrowed one. It is told whether a rebuild has yet to bring
// some records. The caller must have heard the phones that are awake.
func (l *Lister) Continues(lacking bool) bool { return l.sequelBase(lacking) != nil }

// BorrowsForFirst reports whether the term has no list yet, and one has been borrowed or asked for.
func (l *Lister) BorrowsForFirst() bool { return len(l.loans) > 0 && !l.hasList() }

// sequelBase is the list to go on from, or nil. Once the snapshot has served in place of one, it goes on doing so.
func (l *Lister) sequelBase(lacking bool) (base *census.List) {
	if l.early != nil || !lacking && (l.sequel == nil || l.warm) {
		return nil
	}
	if l.sequel != nil && l.canFollow(l.sequel.base) {
		return l.sequel.base
	}
	for _, lent := range l.loans {
		if lent.list != nil && l.canFollow(lent.list) && (base == nil || lent.list.Header.Held.Len() > base.Header.Held.Len()) {
			base = lent.list
		}
	}
	return base
}

// canFollow reports whether a list can be believed, and all but a few of the records that it does not account for are here.
func (l *Lister) canFollow(list *census.List) bool {
	h := l.history
	signer, _ := h.Roster.ServerOf(list.Header.Edition.Term)
	if list.Early() || h.Roster.ServerRevoked(signer) || len(list.Header.Held.Intersect(h.Void)) > 0 {
		return false
	}
	since := h.Extent.Minus(list.Header.Held).Minus(h.Roster.WrittenOff())
	records := since.Minus(h.MissingPictures()).Minus(h.NamedApart())
	return len(since.Minus(h.Ledger.Known())) == 0 && records.Len()-h.Ledger.CountHeld(records) <= mostHoles
}

// heldSince is the positions that a sequel to a list offers news of. Most phones' lists are a little older than that one,
// so they include its last few stretches. The scraps that phones hold of earlier ones would lengthen every list by thousands of bytes.
func (l *Lister) heldSince(base *census.List, known event.Spans) event.Spans {
	const lastPages, mostStretches = 2, 4
	pages := base.Header.Held.Pages()
	recent := event.SpansOf(pages[max(0, len(pages)-lastPages):]...).Intersect(base.Header.Held)
	overlap := l.history.Ledger.Held(known.Intersect(recent))
	return l.history.Ledger.Held(known.Minus(base.Header.Held)).Union(overlap[max(0, len(overlap)-mostStretches):])
}

func (l *Lister) takeSequel(b Basis, round census.Round, source charts.Source) func() Taken {
	if l.sequel == nil || l.sequel.base != b.base || l.sequel.key != b.sequelKey {
		l.sequel = &sequelTaker{Sequel: census.NewSequel(l.care, b.base), base: b.base, key: b.sequelKey}
	}
	taker, secret := l.sequel, l.secret
	since := b.known.Minus(b.base.Header.Held)
	held := since.Intersect(b.held)
	readNews, readHoles := l.readerOf(held.Minus(taker.held)), l.readerOf(l.holesAmong(since.Minus(held)))
	taker.held = held
	recall := recallFrom(source)
	return func() Taken {
		var holes []event.Entry
		taker.Staffed = round.Wards
		add := func(e *event.Entry) { taker.Add(e, round.Ward(e.ID)) }
		err := errors.Join(readNews(add), readHoles(func(e *event.Entry) {
			add(e)
			holes = append(holes, *e)
		}))
		if err != nil {
			return Taken{basis: b, err: err}
		}
		list, err := taker.Take(round.Edition, round.Held, holes, recall, secret)
		if err != nil {
			return Taken{basis: b, err: err}
		}
		return Taken{list: list, shortlist: everyLine(list), basis: b}
	}
}

// holesAmong leaves out of some positions the pictures, and the events that are held under another stamp.
func (l *Lister) holesAmong(unheld event.Spans) event.Spans {
	ledger := l.history.Ledger
	var twins []event.Span
	for _, id := range ledger.StampedTwice() {
		if stamps := ledger.Stamps(id); slices.ContainsFunc(stamps, ledger.Holds) {
			for _, at := range stamps {
				twins = append(twins, at.Span())
			}
		}
	}
	return unheld.Minus(l.history.MissingPictures()).Minus(event.SpansOf(twins...))
}

// readerOf returns a function, safe on any goroutine, that visits the entries at some known positions.
func (l *Lister) readerOf(set event.Spans) func(visit func(*event.Entry)) error {
	var readers []func() ([]event.Entry, error)
	for _, page := range set.Pages() {
		read, _ := l.history.Ledger.Reader(set.Within(page).Hull())
		readers = append(readers, read)
	}
	return func(visit func(*event.Entry)) error {
		for _, read := range readers {
			entries, err := read()
			if err != nil {
				return err
			}
			for i := range entries {
				if set.Has(entries[i].Position) {
					visit(&entries[i])
				}
			}
		}
		return nil
	}
}

// recallFrom is nil until each page has come, or is covered by a volume or the snapshot. No chart could be ready sooner.
func recallFrom(source charts.Source) census.Recall {
	view := source.ForCare()
	if !view.Accounted() {
		return nil
	}
	return func(entity event.Entity) (census.Tally, bool, error) {
		stamps, err := view.Stamps(entity, nil)
		return census.TallyOf(entity, stamps), view.Depth(entity) == census.ForCare, err
	}
}

// everyLine is the shortlist of a list whose charts have not been judged.
func everyLine(list *census.List) (short census.Shortlist) {
	for _, line := range list.Lines {
		short.InUse = append(short.InUse, census.Line{Entity: line.Entity, Wards: line.Wards})
	}
	return short
}
