package lists

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// Up to this many new entries, two pages of the usual size, are added to the last list. After more, the charts that
// changed are read again.
const maxAppended = 1 << 15

// A Basis is the history as a list finds it.
type Basis struct {
	// Silences and Unsent are set by the caller, and sent with the list as wire.List describes.
	Silences []silence.Silence
	Unsent   uint64

	asOf        int64  // Unix milliseconds
	standing    string // the site's, at that time
	known, held event.Spans
	version     uint64
	shared      charts.SharedVersion
	authors     int // how much is known of them, since a patient whose records name no ward is in their author's
	// facts is all else that any chart's use can depend on: the release, the wards that have phones, the copied phones,
	// the terms that only clocks put in order, and the time zone.
	facts string

	suggestions uint64
	lacking     bool // a rebuild has yet to bring some records
	// early is set if the list is to be made without the old pages. It changes if all the charts must be judged again.
	early string
	base  *census.List // the borrowed list that it is to follow from, if any
	// sequelKey changes if all the entries since that must be read again.
	sequelKey string
}

// Guide takes the directory that a rebuild has brought. Its snapshot is kept until an ordinary list has been made.
func (l *Lister) Guide(guide directory.Guide) {
	if len(guide.Snapshot().Covers) > 0 || len(l.guide.Snapshot().Covers) == 0 || l.warm || l.guide.Revoked(l.history.Roster) {
		l.guide = guide
	}
}

// Distrust drops the snapshot, and all that was begun from it, since it has proved to differ from the history.
func (l *Lister) Distrust() {
	l.guide, l.early, l.sequel, l.distrusted = directory.Guide{}, nil, nil, true
	l.suggestions++
}

// Basis is the history as it is now. The caller passes it to Confirm and, if that fails, to Renew. It is told whether a
// rebuild has yet to bring some records.
func (l *Lister) Basis(asOf int64, standing string, shared charts.SharedVersion, lacking bool) Basis {
	l.warm = l.warm && !lacking
	b := l.sharedBasis(asOf, standing, shared, lacking)
	source := l.source(charts.Source{History: l.history, Care: l.care})
	if b.base = l.sequelBase(lacking); b.base != nil {
		b.sequelKey = fmt.Sprint(b.base.Header.Edition, b.authors, l.history.Void)
		b.held, b.early = l.heldSince(b.base, b.known), fmt.Sprint(b.sequelKey, source.Shortlist() != nil, l.guide.Covered())
		return b
	}
	if !source.Lends() || !lacking && (l.early == nil || l.warm) {
		b.held = l.history.Ledger.Held(b.known)
		return b
	}
	snapshot := source.Guide.Snapshot()
	after := l.history.Stamped().Minus(snapshot.Covers)
	b.held = l.history.Ledger.Held(after.Union(b.known.OfTerm(l.history.Term())))
	b.early = fmt.Sprint(b.facts, b.authors, snapshot.Covers, len(snapshot.Charts), source.Shortlist() != nil, after.Minus(b.known), l.history.WrittenOffSum(), l.history.Void)
	return b
}

func (l *Lister) source(from charts.Source) charts.Source {
	from.Guide = l.guide
	return from
}

func (l *Lister) sharedBasis(asOf int64, standing string, shared charts.SharedVersion, lacking bool) Basis {
	b := Basis{
		asOf: asOf, standing: standing, known: l.history.Ledger.Known(), version: l.version(), shared: shared,
		suggestions: l.suggestions, lacking: lacking,
	}
	r := l.history.Roster
	members := r.Members()
	copied := slices.Clone(r.FormerCopied())
	for _, m := range members {
		if m.Copied {
			copied = append(copied, m.Line)
		}
	}
	b.authors = r.AuthorFacts()
	b.facts = fmt.Sprintf("%q %q %v %v %q", l.release, roster.Wards(slices.Values(members)), copied, r.Unheard(), r.Setting(roster.SettingZone))
	return b
}

// Confirm reports whether the newest list is still right. If it is, it counts as recent again.
func (l *Lister) Confirm(now time.Duration, b Basis) bool {
	if !l.hasList() || !b.same(l.basis) {
		return false
	}
	l.wanted = false
	l.basis = b
	l.checkedAt = now
	return true
}

// Taken is a new list, or why there is none.
type Taken struct {
	list      *census.List
	shortlist census.Shortlist
	basis     Basis
	err       error
	warmUp    bool // the list is not to be given out
}

func takenBy(taker *census.Taker, list *census.List, b Basis, err error) Taken {
	if err != nil {
		return Taken{basis: b, err: err}
	}
	return Taken{list: list, shortlist: taker.Shortlist(list), basis: b}
}

// Renew returns a job that makes a new list from some charts, which must be as the basis found them. The caller passes
// its result to Finish. It is nil if the list must wait for WarmUp's job.
func (l *Lister) Renew(b Basis, from census.History, source charts.Source) func() Taken {
	if b.early == "" && l.warming {
		return nil
	}
	l.number++
	l.taking = true
	round := census.Round{History: from, Edition: census.Edition{Term: l.history.Term(), Number: l.number}, Held: b.held}
	if b.early == "" {
		l.early, l.sequel = nil, nil
		return l.takeOrdinary(b, round)
	}
	if source = l.source(source); b.base != nil {
		return l.takeSequel(b, round, source)
	}
	l.sequel = nil
	view := source.ForCare()
	if l.early == nil || l.early.key != b.early {
		l.early = newEarlyTaker(l.care, source, view, b.early)
	}
	taker, secret := l.early, l.secret
	return func() Taken {
		list, err := taker.take(round, view, secret)
		taken := takenBy(taker.taker, list, b, err)
		if named := view.Shortlist(); named != nil { // the next snapshot must still name those that this list leaves out
			taken.shortlist.Dormant = slices.Concat(taken.shortlist.Dormant, named.Dormant)
		}
		return taken
	}
}

// Cold reports whether lists are early, and no ordinary one is being prepared.
func (l *Lister) Cold() bool {
	return (l.early != nil || l.sequel != nil) && !l.warming && !l.warm && !l.taking
}

// WarmUp returns a job that reads the charts in use whole, once a rebuild has brought them. That takes seconds, in which
// phones go on being sent early lists. The caller passes its result to Finish.
func (l *Lister) WarmUp(asOf int64, shared charts.SharedVersion, from census.History) func() Taken {
	b := l.sharedBasis(asOf, "", shared, false)
	b.held = l.history.Ledger.Held(b.known)
	l.warming = true
	take := l.takeOrdinary(b, census.Round{History: from, Held: b.held})
	return func() Taken {
		taken := take()
		taken.warmUp = true
		return taken
	}
}

func (l *Lister) takeOrdinary(b Basis, round census.Round) func() Taken {
	if l.taker == nil {
		l.taker = &storedTaker{care: l.care, files: l.files}
	}
	if b.lacking {
		round.Limits = &census.Limits{}
	}
	var readers []func() ([]event.Entry, error)
	for piece := range b.appendedTo(l.taken).ByPage() {
		read, _ := l.history.Ledger.Reader(piece)
		readers = append(readers, read)
	}
	hints := hints{suggested: l.suggested, afresh: l.distrusted}
	if source := l.source(charts.Source{History: l.history, Care: l.care}); source.Shortlist() != nil {
		hints.shortlist, hints.covers = source.Shortlist(), l.guide.Snapshot().Covers
	}
	l.suggested, l.distrusted = nil, false
	view, taker, secret := l.history.Ledger.View(), l.taker, l.secret
	return func() Taken {
		for _, read := range readers {
			entries, err := read()
			if err != nil {
				return Taken{basis: b, err: err}
			}
			round.Appended = append(round.Appended, entries...)
		}
		list, err := taker.take(round, view, b, hints, secret)
		return takenBy(taker.taker, list, b, err)
	}
}

// Finish makes a new list the newest. After a failure, the taker that met it starts again, once it has rested.
func (l *Lister) Finish(now time.Duration, t Taken) {
	if t.warmUp {
		l.warming = false
	} else {
		l.taking, l.wanted = false, false
	}
	early := t.basis.early != ""
	switch {
	case t.err != nil && early:
		l.early, l.sequel, l.restUntil = nil, nil, now+listLasts
	case t.err != nil:
		l.taker, l.taken, l.warm, l.restUntil = nil, Basis{}, false, now+listLasts
	case !early:
		l.taken, l.warm = t.basis, !t.basis.lacking
	}
	if t.err == nil && !t.warmUp {
		l.basis, l.shortlist, l.checkedAt = t.basis, t.shortlist, now
		l.keep(t.list)
	}
}

func (b Basis) same(other Basis) bool {
	return b.shared == other.shared && b.authors == other.authors && b.facts == other.facts &&
		b.suggestions == other.suggestions && b.lacking == other.lacking && b.early == other.early && (b.early == "" || b.version == other.version) &&
		slices.Equal(b.known, other.known) && slices.Equal(b.held, other.held)
}

// appendedTo gives the new positions, if all that has happened is that a few whole entries were added at the end.
func (b Basis) appendedTo(was Basis) event.Spans {
	appended := b.known.Minus(was.known)
	atEnd := len(appended) == 0 || len(was.known) == 0 || was.known[len(was.known)-1].Last().Before(appended[0].First())
	was.suggestions = b.suggestions
	was.known, was.held = was.known.Union(appended), was.held.Union(appended)
	if !atEnd || appended.Len() > maxAppended || !b.same(was) {
		return nil
	}
	return appended
}
