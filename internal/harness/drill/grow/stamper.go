package grow

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// Times are in milliseconds.
const (
	day       = int64(24 * time.Hour / time.Millisecond)
	syncEvery = int64(5 * time.Minute / time.Millisecond)
	// tour is how long a member of staff stays. At 180 posts, 67 million writes then take about a thousand enrolments.
	tour = 36 * day
	// termTick is how often the clock moves a new term's number on, as in package terms.
	termTick = 250
)

// A stamper plays the server and the phones of a mission.
type stamper struct {
	Mission
	roster *roster.Roster
	server trust.Server
	random *rand.ChaCha8
	err    error // the first failure to write the roster

	staff    []*author // by post; nil until the post's first write
	enrolled int

	extent   event.Spans // every position so far
	last     event.Position
	termEnds int64
	counts   map[event.Entity]uint32 // in the open term
}

// An author is the phone of one member of staff.
type author struct {
	number                   int
	last                     event.ID
	seen                     event.Seen
	synced, bootEnds, leaves int64
}

func newStamper(m Mission, r *roster.Roster, server trust.Server) *stamper {
	return &stamper{Mission: m, roster: r, server: server, random: rand.NewChaCha8([32]byte{}), staff: make([]*author, m.Posts)}
}

// stampAll hands over each page as it is finished.
func (s *stamper) stampAll(ctx context.Context, finished func(page []event.Entry)) error {
	var page []event.Entry
	for w, err := range s.Source {
		if err != nil {
			return err
		}
		e := s.stamp(w)
		if len(page) > 0 && page[0].Position.Page() != e.Position.Page() {
			if err := errors.Join(s.err, ctx.Err()); err != nil {
				return err
			}
			finished(page)
			page = make([]event.Entry, 0, s.PageSize)
		}
		page = append(page, e)
		if s.Stamped != nil {
			w.Phone = s.staff[w.Phone].number
			s.Stamped(w, &page[len(page)-1])
		}
	}
	if len(page) > 0 {
		finished(page)
	}
	for post := range s.staff {
		s.retire(post)
	}
	return s.err
}

func (s *stamper) stamp(w workload.Event) event.Entry {
	now := s.Epoch.Wall(w.T)
	if now >= s.termEnds {
		s.openTerm(now)
	}
	a := s.authorAt(w.Phone, now)
	e := event.Entry{Stamped: now / 1000, Essential: slices.Contains(record.EssentialKinds, w.Write.Kind)}
	if now >= a.bootEnds {
		e.After = a.last
		a.last = event.ID{Phone: a.last.Phone, Boot: s.newBoot()}
		a.bootEnds = now + day
	}
	a.last.Counter++
	// The author of an essential record has the chart open, and so is up to date.
	if now >= a.synced+syncEvery || e.Essential {
		a.synced = now
		a.seen.All = slices.Clone(s.extent[max(0, len(s.extent)-event.SeenTerms):])
	}
	s.last.Seq++
	s.extent = s.extent.Extend(s.last.Span())
	e.ID, e.Position, e.Time, e.Seen = a.last, s.last, now, a.seen
	e.Kind, e.Entities, e.Body = w.Write.Kind, w.Write.Entities, w.Write.Body
	for _, entity := range e.Entities {
		s.counts[entity]++
		e.Counts = append(e.Counts, s.counts[entity])
	}
	return e
}

func (s *stamper) newBoot() uint64 { return s.random.Uint64() >> 16 }

func (s *stamper) openTerm(now int64) {
	number := max(s.roster.Highest().Number()+1, uint32((now-s.server.Founded*1000)/termTick))
	s.last = event.Position{Term: event.NewTerm(number, uint32(s.random.Uint64())).WithPageSize(s.PageSize)}
	s.termEnds = now + day
	s.counts = map[event.Entity]uint32{}
	s.record(roster.Change{Open: &roster.Opening{Cert: s.server.Cert, Time: now / 1000}, MarksUnlinked: true})
}

// authorAt returns who holds a post, and enrols a successor if the last holder's tour has ended.
func (s *stamper) authorAt(post int, now int64) *author {
	before := s.staff[post]
	if before != nil && now < before.leaves {
		return before
	}
	s.retire(post)
	secret, _ := trust.NewSecret(s.random) // this reader never fails
	a := &author{last: event.ID{Phone: roster.IDOf(secret.Key()), Boot: s.newBoot()}, bootEnds: now + s.upTo(day), leaves: now + tour}
	if before == nil {
		a.leaves = now + s.upTo(tour) // so that the first staff do not all leave on one day
	}
	s.staff[post] = a
	a.number = s.Posts + s.enrolled
	s.enrolled++
	enrolment := &roster.Enrolment{Key: secret.Key(), Name: scenario.PhoneName(a.number), Ward: workload.WardName(post % s.Wards)}
	s.record(roster.Change{Enrol: enrolment, Joined: now})
	return a
}

func (s *stamper) upTo(limit int64) int64 { return 1 + int64(s.random.Uint64()%uint64(limit)) }

func (s *stamper) retire(post int) {
	if a := s.staff[post]; a != nil {
		s.record(roster.Change{Retire: a.last.Phone})
		s.record(roster.Change{Revoke: a.last.Phone, Erased: true, Stamped: s.extent, Bounded: true})
	}
}

func (s *stamper) record(change roster.Change) {
	if s.err == nil {
		s.err = s.roster.Append(s.last.Term, s.server.Secret, change)
	}
}
