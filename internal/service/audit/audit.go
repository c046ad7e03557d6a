// Package audit answers questions from the access log, such as who has seen a chart.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/cases"
)

// How many entries an answer has, unless the question says otherwise, and at most.
const (
	DefaultLimit = 1000
	MaxLimit     = 100_000
)

// A Question picks entries of the log. The zero value asks for the newest of them all.
type Question struct {
	// Chart keeps the entries of one chart, under any spelling or merged wristband, and the exports that could have had it.
	Chart        event.Entity
	Who          string // the name of a person, a token or a phone
	Since, Until time.Time
	Limit        int
}

// An Access is one entry, as a reader sees it.
type Access struct {
	Time        time.Time     `json:"time"`
	ToTheMinute bool          `json:"to_the_minute,omitempty"` // it was at some time in that minute
	Who         string        `json:"who"`
	Verified    bool          `json:"verified"` // by a PIN or a token
	Phone       string        `json:"phone,omitempty"`
	Action      access.Action `json:"action"`
	Chart       event.Entity  `json:"chart,omitzero"`
	Detail      string        `json:"detail,omitempty"`
}

// An Answer is some entries, and what the log may lack.
type Answer struct {
	Entries []Access `json:"entries"` // the newest first
	More    bool     `json:"more"`    // older ones match too
	Missing int      `json:"missing"` // entries of the whole log that are known to exist, and that the server lacks
	Unsafe  int      `json:"unsafe"`  // those that fewer than three phones hold
	// Away names the phones that may have entries which they have not handed over: they are not in touch, or have said so.
	Away []string `json:"away"`
	// Cuts are the times, within those asked about, in which a lost server may have run, with whatever it had not yet copied.
	Cuts []Cut `json:"cuts"`
	// Earlier counts the matching readings in the twelve hours before Since. Any may have been made again with no new entry.
	Earlier int `json:"earlier"`
}

// A Cut is an auditing.Cut, as a reader sees it.
type Cut struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// hearMirrors gives the mirrors a little time to say whether they have entries. Those that do not are named as away.
func hearMirrors(ctx context.Context, backend cases.Backend) error {
	const tries, pause = 100, 50 * time.Millisecond
	for try := range tries {
		var answered bool
		err := backend.Do(ctx, func(s *server.Server) {
			if try == 0 {
				s.PollMirrors()
			}
			answered = s.MirrorsAnswered()
		})
		if err != nil || answered {
			return err
		}
		time.Sleep(pause)
	}
	return nil
}

// Ask reads the whole log, off the server's thread.
func Ask(ctx context.Context, backend cases.Backend, q Question) (answer Answer, err error) {
	if q.Limit = cmp.Or(q.Limit, DefaultLimit); q.Limit < 0 || q.Limit > MaxLimit {
		return answer, fmt.Errorf("the limit must be from 1 to %d", MaxLimit)
	}
	if err = hearMirrors(ctx, backend); err != nil {
		return answer, err
	}
	var view cases.View
	var log *auditing.Reading
	var unmet []trust.Key
	err = backend.Do(ctx, func(s *server.Server) {
		view, log, answer.Away, unmet = cases.ViewOf(s), s.AccessLog(), s.PhonesAway(), s.UnmetServers()
	})
	if err != nil {
		return answer, err
	}
	matches, err := q.test(view)
	if err != nil {
		return answer, err
	}
	found := newest{limit: q.Limit, entries: map[access.Entry]int{}}
	damaged := map[access.Entry]bool{}
	unreadable, cuts := log.Each(func(entries []access.Entry) {
		for _, e := range entries {
			switch {
			case e.Action == access.Damaged:
				damaged[e] = true
			case q.overlaps(e.Time, latest(e)):
				if matches(e) {
					found.add(e)
				}
			case standsForMore(e) && q.overlaps(e.Time, latest(e)+int64(access.RepeatWindow.Seconds())) && matches(e):
				answer.Earlier++
			}
		}
	})
	for _, key := range unmet {
		if log.Follows(key) { // a lost leader has a cut instead
			answer.Away = append(answer.Away, server.MirrorName(key))
		}
	}
	answer.Cuts = []Cut{}
	for _, cut := range cuts {
		if q.overlaps(cut.From, cut.Until) {
			answer.Cuts = append(answer.Cuts, Cut{From: timeOf(cut.From, view), Until: timeOf(max(cut.From, min(cut.Until, view.Now.Unix())), view)})
		}
	}
	answer.Entries = []Access{}
	for _, e := range found.trim() {
		answer.Entries = append(answer.Entries, shown(e, view))
	}
	answer.More, answer.Missing, answer.Unsafe = found.more, log.Missing+unreadable.Len()+len(damaged), log.Unsafe
	if len(unreadable) > 0 {
		err = backend.Do(ctx, func(s *server.Server) { s.RecheckAccessLog(unreadable) })
	}
	return answer, err
}

func shown(e access.Entry, view cases.View) Access {
	return Access{
		Time: timeOf(e.Time, view), ToTheMinute: e.MayBeRounded(), Who: e.Actor.Name, Verified: e.Actor.Verified, Phone: phoneOf(e, view),
		Action: e.Action, Chart: e.Chart, Detail: e.Detail,
	}
}

func timeOf(seconds int64, view cases.View) time.Time {
	return time.Unix(min(max(seconds, 0), lastSecond), 0).In(view.Now.Location())
}

// latest is the last second in which an entry's access can have been made.
func latest(e access.Entry) int64 {
	if e.MayBeRounded() {
		return e.Time + 59
	}
	return e.Time
}

// standsForMore reports whether the same access, made again soon, gets no entry of its own. That goes for the API's routes too.
func standsForMore(e access.Entry) bool {
	return e.Action.Routine() || strings.HasPrefix(e.Detail, "/api/")
}

// overlaps reports whether any of the time between two seconds is asked about.
func (q Question) overlaps(from, until int64) bool {
	return (q.Since.IsZero() || until >= q.Since.Unix()) && (q.Until.IsZero() || from <= q.Until.Unix())
}

// lastSecond is in the year 9999. JSON can show no later time, however wrong a phone's clock is.
const lastSecond = 253_400_000_000

func phoneOf(e access.Entry, view cases.View) string {
	if e.Actor.Phone == 0 {
		return ""
	}
	return view.Author(event.ID{Phone: e.Actor.Phone})
}

func (q Question) test(view cases.View) (func(access.Entry) bool, error) {
	charts, err := chartsOf(q.Chart, view)
	who := roster.CarerKey(q.Who)
	isAsked := map[event.Entity]bool{} // saves working out each spelling again
	return func(e access.Entry) bool {
		if who != "" && roster.CarerKey(e.Actor.Name) != who && roster.CarerKey(phoneOf(e, view)) != who {
			return false
		}
		if charts == nil || e.Action == access.Exported && e.Chart == (event.Entity{}) {
			return true
		}
		asked, known := isAsked[e.Chart]
		if !known {
			asked = slices.ContainsFunc(charts, func(chart event.Entity) bool { return chart == e.Chart || clinic.AreKin(chart, e.Chart) })
			isAsked[e.Chart] = asked
		}
		return asked
	}, err
}

// chartsOf is an entity, with the wristbands whose charts show its records.
func chartsOf(entity event.Entity, view cases.View) ([]event.Entity, error) {
	switch {
	case entity.Key == "":
		return nil, nil
	case record.TypeOf(entity) != record.PatientType:
		return []event.Entity{entity}, nil
	}
	site, read := cases.WithKin(view.Site(nil), view.Charts, view.Kin)
	site, _ = site.Within(read, clinic.Need{})
	_, chains, err := site.Cases(entity.Key)
	return append(chains, entity), err
}

// newest keeps the latest of the entries that it is given, each once, in bounded memory.
type newest struct {
	limit   int
	entries map[access.Entry]int // how many accesses each stands for
	more    bool
}

func (n *newest) add(e access.Entry) {
	// A server of 0.7.0 gave no serials, and never logged an entry of its own twice.
	if n.entries[e] == 0 || e.Actor.Phone == 0 && e.Serial == 0 {
		n.entries[e]++
	}
	if len(n.entries) > 2*n.limit {
		n.trim()
	}
}

// trim drops all that is over the limit, and returns the rest in order.
func (n *newest) trim() (kept []access.Entry) {
	for e := range n.entries {
		if e.Serial != 0 && e.Actor.Phone != 0 { // it may also have been handed to a server of 0.7.0
			e.Serial = 0
			delete(n.entries, e)
		}
	}
	sorted := slices.SortedFunc(maps.Keys(n.entries), func(a, b access.Entry) int {
		// Entries are dropped by the time that is shown, so the oldest that is left says where the next part must end.
		return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Serial, a.Serial), cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)))
	})
	for _, e := range sorted {
		room := n.limit - len(kept)
		n.more = n.more || n.entries[e] > room
		kept = append(kept, slices.Repeat([]access.Entry{e}, min(n.entries[e], room))...)
		if room == 0 {
			delete(n.entries, e)
		}
	}
	slices.SortStableFunc(kept, func(a, b access.Entry) int { return cmp.Compare(latest(b), latest(a)) })
	return kept
}
