package rescue

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/core/server/stamping/arrival"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A History is what a pool adds up to, by the rules that a server would apply.
type History struct {
	Report
	view     *ledger.View
	forked   []event.PhoneID // whose events show two devices, whether or not a server has seen that
	roster   *roster.Roster
	noteKeys []roster.NoteKey // set only if the kit or several phones consent to opening restricted notes
	review   []event.Entry
	omitted  history.Omitted
	intruded []event.ID // in order: they are in the history, and await review there
	unsent   event.Term // of the writes that no server stamped
}

// showsBeginnings reports whether a boot's first event in a term is the first of its disk, if it has no link.
func (h *History) showsBeginnings(term event.Term) bool {
	return term == h.unsent || h.roster.MarksUnlinked(term)
}

// Merge ends a pool, to which at least one phone must have been added. Each event counts once. Writes that
// no server stamped come last, in a term of their own.
func (p *Pool) Merge() (*History, error) {
	coded, codedVoid := p.decodeShares()
	p.noteAbsent()
	offers, locked := p.offers()
	site, doubtful, named, err := p.openWithoutForgeries()
	if err != nil {
		return nil, err
	}
	l := site.Ledger
	queue := review.OpenQueue(site, memstore.New())
	queue.Unbounded = true
	if err := p.fillHoles(l, queue, offers); err != nil {
		return nil, err
	}
	unread := coded.Union(p.unopened)
	p.extend(site, unread)
	unproved, err := p.glean(site)
	if err != nil {
		return nil, err
	}
	stamped := site.Stamped().Union(site.Unaccounted(unread.Union(codedVoid)))
	intruded := queue.Intruded()
	unsent := unsentTerm(p.roster.Highest().Number() + 1)
	l.OpenTerm(unsent)
	forReview, err := holdAll(queue, slices.Concat(doubtful, unproved))
	if err == nil {
		err = p.stampOffers(l, queue, offers)
	}
	if err == nil {
		err = p.admit(site, queue.BorneOut())
	}
	if err != nil {
		return nil, err
	}
	p.report.Missing = stamped.Minus(l.Held(stamped))
	if len(p.report.Missing) == 0 {
		p.report.MorePhones = 0
	}
	forReview = p.withoutRejected(notIn(l, withUnstamped(forReview, queue.Events(), l.Next())))
	slices.SortFunc(p.report.Aside, event.ID.Compare)
	p.report.Aside = slices.Compact(p.report.Aside)
	h := &History{Report: p.report, view: l.View(), roster: p.roster, unsent: unsent, intruded: intruded}
	if len(p.HolderKeys) > 0 || p.roster.Phones() == 1 {
		h.noteKeys = p.roster.NoteKeys()
	}
	h.forked = l.Order().Forked(h.showsBeginnings)
	h.Events = h.view.Events()
	h.Locked = notHeld(l, locked)
	h.review = forReview
	h.ForReview = len(h.review)
	h.noteOmitted(site, queue, named, notHeld(l, p.unread))
	return h, nil
}

// openWithoutForgeries makes a history of the runs, and gives what sortOutExcluded leaves out of it. If any page differs from
// what a server has vouched for, it begins again without that page's other seals, as a server would.
func (p *Pool) openWithoutForgeries() (site *history.History, doubtful []event.Entry, named []event.ID, _ error) {
	damage := slices.Clip(p.report.Damage)
	for forged := true; forged; {
		p.report.Damage, forged = damage, false
		p.sortRuns()
		site = history.Open(p.roster, p.runStore, memstore.NewFileCache(), ledger.Options{})
		p.absorb(site.Ledger)
		var valid []event.Entry
		valid, doubtful, named = p.sortOutExcluded()
		valid = slices.DeleteFunc(valid, func(e event.Entry) bool { return site.Ledger.Holds(e.Position) })
		if err := p.takeIn(site.Ledger, valid); err != nil {
			return nil, nil, nil, err
		}
		voucher := review.NewVoucher(site)
		for at, found := voucher.Forgery(); found; at, found = voucher.Forgery() {
			p.roster.SupposeForged(at)
			damage, forged = append(damage, fmt.Sprintf("a phone has a revoked server's forgery of the page of %s", at)), true
		}
	}
	clear(p.runs)
	return site, doubtful, named, nil
}

// stampOffers stamps or holds each write that is not in the history yet.
func (p *Pool) stampOffers(l *ledger.Ledger, queue *review.Queue, offers []offer) error {
	for _, o := range offers {
		switch admitted, err := queue.Admit(&o.Event, o.source()); {
		case err != nil:
			return err
		case admitted.Verdict != arrival.Stamp || len(l.Stamps(o.ID)) > 0: // no roster has the term that they are stamped in
			continue
		default:
			l.Stamp(o.Event, 0, false)
		}
		p.report.Unstamped++
	}
	queue.Rejudge(math.MaxInt)
	return nil
}

// admit puts back at their own positions the excluded entries that need no review, as a server would.
func (p *Pool) admit(site *history.History, entries []event.Entry) error {
	var positions event.Spans
	for i := range entries {
		positions = positions.Extend(entries[i].Position.Span())
		if slices.ContainsFunc(site.Ledger.Stamps(entries[i].ID), func(at event.Position) bool { return at.Term == site.Term() }) {
			p.report.Unstamped--
		}
	}
	p.roster.SupposeAdmitted(positions.Intersect(site.Void))
	site.ApplyRevocations()
	site.Extend(positions)
	return p.takeIn(site.Ledger, entries)
}

// extend tells a history all that these phones would tell a server of what has been stamped.
func (p *Pool) extend(site *history.History, unread event.Spans) {
	site.Extend(site.Ledger.Known().Union(unread))
	for _, r := range p.excluded {
		site.ExtendOnClaim(event.Spans{r.Seal.Span()})
		site.NoteInHand(r.Seal.Span()) // any of its void entries that lacks a body is listed by its id
	}
	for _, issue := range p.checkpoints {
		if issue.Genuine(p.site, p.roster) {
			site.ExtendOnWordOf(issue.Checkpoint.Name.Term, issue.Checkpoint.Covers)
		}
	}
}

// unsentTerm is made up, for the writes that no server stamped. A real term has a random part.
func unsentTerm(number uint32) event.Term {
	return event.NewTerm(number, 0).WithPageSize(event.MaxPageSize)
}

// absorb runs the ledger's jobs until it has none.
func (p *Pool) absorb(l *ledger.Ledger) {
	workers := runtime.GOMAXPROCS(0)
	for jobs := l.Jobs(workers); len(jobs) > 0; jobs = l.Jobs(workers) {
		finishes := make([]func(), len(jobs))
		var running sync.WaitGroup
		for i, job := range jobs {
			running.Go(func() { finishes[i] = job() })
		}
		running.Wait()
		for _, finish := range finishes {
			finish()
		}
	}
	for _, fault := range l.Faults() {
		p.report.Damage = append(p.report.Damage, fault.Item.Fault(fault.Err))
	}
}

// fillHoles gives each entry that is only named the body from its author's outbox, or from its second stamp.
func (p *Pool) fillHoles(l *ledger.Ledger, queue *review.Queue, offers []offer) error {
	bodies, errSeconds := secondBodies(l)
	for _, o := range offers {
		if verdict, err := queue.Judge(&o.Event, o.source()); err != nil {
			return err
		} else if verdict == arrival.Fill && bodies[o.ID] == nil {
			bodies[o.ID] = o.Body
		}
	}
	var filled []event.Entry
	errHoles := l.View().Holes(func(e *event.Entry) {
		if body := bodies[e.ID]; body != nil {
			filled = append(filled, *e)
			filled[len(filled)-1].Body = body
		}
	})
	return errors.Join(errSeconds, errHoles, p.takeIn(l, filled))
}

// takeIn adds entries to the ledger. It takes only runs, so each is sealed with a key that nobody else sees.
func (p *Pool) takeIn(l *ledger.Ledger, entries []event.Entry) error {
	secret, err := trust.NewSecret(rand.Reader)
	if err != nil {
		return err
	}
	for i, e := range entries {
		it, _, err := p.runStore.Add(run.Signer{Term: e.Position.Term, Secret: secret}.Seal(entries[i:i+1], run.Whole, codec.Quick))
		if err != nil {
			return err
		}
		l.Absorb(it)
	}
	p.absorb(l)
	return nil
}

// secondBodies returns the bodies of the events that were stamped twice, where either stamp has one.
func secondBodies(l *ledger.Ledger) (map[event.ID][]byte, error) {
	bodies := map[event.ID][]byte{}
	twice := []event.Span{}
	for _, id := range l.StampedTwice() {
		for _, at := range l.Stamps(id) {
			twice = append(twice, at.Span())
		}
	}
	wanted := event.SpansOf(twice...)
	for _, page := range wanted.Pages() {
		read, _ := l.Reader(page)
		entries, err := read()
		if err != nil {
			return bodies, err
		}
		for _, e := range entries {
			if e.Body != nil && wanted.Has(e.Position) {
				bodies[e.ID] = e.Body
			}
		}
	}
	return bodies, nil
}

// byTime interleaves outboxes by their phones' clocks, and keeps each in order even where its clock went back.
func byTime(outboxes [][]offer) []offer {
	type timed struct {
		offer
		latest int64
	}
	var all []timed
	for _, outbox := range outboxes {
		var latest int64
		for _, e := range outbox {
			latest = max(latest, e.Time)
			all = append(all, timed{e, latest})
		}
	}
	slices.SortStableFunc(all, func(a, b timed) int {
		return cmp.Or(cmp.Compare(a.latest, b.latest), cmp.Compare(a.ID.Phone, b.ID.Phone))
	})
	events := make([]offer, len(all))
	for i, t := range all {
		events[i] = t.offer
	}
	return events
}
