package recovery

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/safety/repair"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A Filler puts bodies back where an index names them. A body comes from its author, who sends a write again until it is
// safe, or from a second stamp of the same event.
type Filler struct {
	history *history.History

	offers     map[event.Span]offers // by page; none is empty
	refuted    map[event.Position]bool
	unchecked  event.Spans   // filled on their senders' word, and not yet in the roster
	recordAt   time.Duration // those wait until then
	secondsDue bool          // second stamps must be looked over
	busy       bool
	retryAt    time.Duration // a read has failed, and nothing is filled before then
}

// offers is the copies that could fill the holes of one page.
type offers map[event.Position]offer

type offer struct {
	from    *clients.Session            // nil unless a phone sent it again
	copy    func() (event.Event, error) // safe on any goroutine
	sealed  bool                        // it is a second stamp, and so came under a seal of its own
	picture bool
}

// NewFiller returns a Filler that will first look over the second stamps that are stored.
func NewFiller(h *history.History) *Filler {
	return &Filler{history: h, offers: map[event.Span]offers{}, refuted: map[event.Position]bool{}, secondsDue: true}
}

// Offer takes a copy of an event whose body is missing at a position. The session is that of its sender, or nil.
// A bare picture fills nothing.
func (f *Filler) Offer(at event.Position, from *clients.Session, e event.Event) {
	if !e.Bare() {
		f.add(at, offer{from: from, copy: func() (event.Event, error) { return e, nil }})
	}
}

func (f *Filler) add(at event.Position, o offer) {
	if f.offers[at.Page()] == nil {
		f.offers[at.Page()] = offers{}
	}
	o.picture = f.history.Ledger.LacksPicture(at)
	f.offers[at.Page()][at] = o
}

// Refuted reports whether a copy that was offered for a hole has proved to differ from what was stamped there.
func (f *Filler) Refuted(at event.Position) bool { return f.refuted[at] }

// Busy reports whether any hole may yet be filled, other than a picture's.
func (f *Filler) Busy() bool { return f.secondsDue || f.waiting(false) > 0 }

// Pictures is how many pictures are on their way into their holes.
func (f *Filler) Pictures() int { return f.waiting(true) }

// waiting counts the offers for pictures, or the others. An offer stays until its job has ended.
func (f *Filler) waiting(pictures bool) (n int) {
	for _, offered := range f.offers {
		for _, o := range offered {
			if o.picture == pictures {
				n++
			}
			if n > 0 && !pictures {
				return n // there may be thousands, and any is enough
			}
		}
	}
	return n
}

// Offered reports whether a copy is on its way into a hole.
func (f *Filler) Offered(at event.Position) bool {
	_, offered := f.offers[at.Page()][at]
	return offered
}

// Unchecked counts the bodies that any server has put back on their senders' word, because no sealed hash was left to check them by.
func (f *Filler) Unchecked() int { return f.history.Roster.Unchecked().Len() + f.unchecked.Len() }

// RecordUnchecked puts those in the roster, so that later servers know of them. A storm of fills makes a record every few seconds.
func (f *Filler) RecordUnchecked(now time.Duration, record func(roster.Change) error) {
	const every = 5 * time.Second
	if len(f.unchecked) > 0 && now >= f.recordAt && record(roster.Change{Unchecked: roster.UncheckedAt(f.unchecked)}) == nil {
		f.unchecked, f.recordAt = nil, now+every
	}
}

// Absorbed notes that the ledger has decoded more, and so may know of more second stamps.
func (f *Filler) Absorbed(fetching bool) {
	f.secondsDue = true
	f.offerSecondStamps(fetching) // or, until the next call of Fill, a reader would be told that the site is rebuilding
}

// Fill returns a job for the newest page that has offers, or nil. Only one runs at a time. The caller passes its result
// to Finish.
func (f *Filler) Fill(now time.Duration, fetching bool, signer run.Signer) func() Filled {
	if f.busy || now < f.retryAt {
		return nil
	}
	f.offerSecondStamps(fetching)
	l := f.history.Ledger
	for _, page := range slices.Backward(slices.SortedFunc(maps.Keys(f.offers), event.CompareSpans)) {
		if l.Absorbing(page) {
			continue
		}
		f.dropOffers(page, l.Holds)
		if f.offers[page] != nil {
			f.busy = true
			return newFillJob(f.history, page, maps.Clone(f.offers[page]), signer)
		}
	}
	return nil
}

// offerSecondStamps looks for holes whose events are held at another position, once nothing else is coming.
func (f *Filler) offerSecondStamps(fetching bool) {
	l := f.history.Ledger
	if !f.secondsDue || f.waiting(false) > 0 || fetching || l.Behind() {
		return
	}
	f.secondsDue = false
	readers := map[event.Span]func() ([]event.Entry, error){}
	for _, id := range l.StampedTwice() {
		stamps := l.Stamps(id)
		i := slices.IndexFunc(stamps, l.Holds)
		if i < 0 {
			continue
		}
		held := stamps[i]
		for _, hole := range stamps {
			if l.Holds(hole) || f.refuted[hole] || f.Offered(hole) {
				continue
			}
			if readers[held.Page()] == nil {
				read, _ := l.Reader(held.Page())
				readers[held.Page()] = sync.OnceValues(read)
			}
			f.add(hole, offer{sealed: true, copy: eventAt(held, readers[held.Page()])})
		}
	}
}

func eventAt(at event.Position, readPage func() ([]event.Entry, error)) func() (event.Event, error) {
	return func() (event.Event, error) {
		entries, err := readPage()
		if err != nil {
			return event.Event{}, err
		}
		return ledger.Between(entries, at.Span())[0].Event, nil
	}
}

// A Refusal is a copy that differs from the event that was stamped under its id.
type Refusal struct {
	Entry event.Entry
	From  *clients.Session // nil unless a phone sent it
}

// Finish ends a job. The caller stores the result's runs, and tells the senders of the copies that were refused.
func (f *Filler) Finish(now time.Duration, result Filled) (refusals []Refusal) {
	f.busy = false
	if result.err != nil {
		f.history.Ledger.Tick(now) // starts the decoded page's repair, which the next try waits for
		f.retryAt = now + repair.RereadEvery
		return nil
	}
	f.unchecked = f.unchecked.Union(result.unchecked.Minus(f.history.Roster.Unchecked().At))
	for _, e := range result.wrong {
		f.refuted[e.Position] = true
		refusals = append(refusals, Refusal{Entry: e, From: result.tried[e.Position].from})
	}
	f.dropOffers(result.page, func(at event.Position) bool {
		_, tried := result.tried[at]
		return tried
	})
	return refusals
}

func (f *Filler) dropOffers(page event.Span, test func(event.Position) bool) {
	maps.DeleteFunc(f.offers[page], func(at event.Position, _ offer) bool { return test(at) })
	if len(f.offers[page]) == 0 {
		delete(f.offers, page)
	}
}
