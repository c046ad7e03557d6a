// Package audit answers questions from the access log, such as who has seen a chart.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/auditing"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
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
	Time     time.Time     `json:"time"`
	Who      string        `json:"who"`
	Verified bool          `json:"verified"` // by a PIN or a token
	Phone    string        `json:"phone,omitempty"`
	Action   access.Action `json:"action"`
	Chart    event.Entity  `json:"chart,omitzero"`
	Detail   string        `json:"detail,omitempty"`
}

// An Answer is some entries, and what the log may lack.
type Answer struct {
	Entries []Access `json:"entries"` // the newest first
	More    bool     `json:"more"`    // older ones match too
	Missing int      `json:"missing"` // entries of the whole log that are known to exist, and that the server lacks
	Unsafe  int      `json:"unsafe"`  // those that fewer than three phones hold
	// Away names the phones that are not connected, and so may have entries that they have not handed over.
	Away []string `json:"away"`
}

// Ask reads the whole log, off the server's thread.
func Ask(ctx context.Context, backend cases.Backend, q Question) (answer Answer, err error) {
	if q.Limit = cmp.Or(q.Limit, DefaultLimit); q.Limit < 0 || q.Limit > MaxLimit {
		return answer, fmt.Errorf("the limit must be from 1 to %d", MaxLimit)
	}
	var view cases.View
	var log *auditing.Reading
	err = backend.Do(ctx, func(s *server.Server) { view, log, answer.Away = cases.ViewOf(s), s.AccessLog(), s.PhonesAway() })
	if err != nil {
		return answer, err
	}
	matches, err := q.test(view)
	if err != nil {
		return answer, err
	}
	found := newest{limit: q.Limit, entries: map[access.Entry]bool{}}
	unreadable := log.Each(func(entries []access.Entry) {
		for _, e := range entries {
			if matches(e) {
				found.add(e)
			}
		}
	})
	answer.Entries = []Access{}
	for _, e := range found.trim() {
		answer.Entries = append(answer.Entries, shown(e, view))
	}
	answer.More, answer.Missing, answer.Unsafe = found.more, log.Missing+unreadable.Len(), log.Unsafe
	if len(unreadable) > 0 {
		err = backend.Do(ctx, func(s *server.Server) { s.RecheckAccessLog(unreadable) })
	}
	return answer, err
}

func shown(e access.Entry, view cases.View) Access {
	return Access{
		Time: time.Unix(min(max(e.Time, 0), lastSecond), 0).In(view.Now.Location()), Who: e.Actor.Name, Verified: e.Actor.Verified, Phone: phoneOf(e, view),
		Action: e.Action, Chart: e.Chart, Detail: e.Detail,
	}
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
		if !q.Since.IsZero() && e.Time < q.Since.Unix() || !q.Until.IsZero() && e.Time > q.Until.Unix() {
			return false
		}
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
	entries map[access.Entry]bool
	more    bool
}

func (n *newest) add(e access.Entry) {
	if n.entries[e] = true; len(n.entries) > 2*n.limit {
		n.trim()
	}
}

// trim drops all that is over the limit, and returns the rest in order.
func (n *newest) trim() []access.Entry {
	sorted := slices.SortedFunc(maps.Keys(n.entries), func(a, b access.Entry) int {
		if a.Time != b.Time {
			return cmp.Compare(b.Time, a.Time)
		}
		return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b))
	})
	kept := min(len(sorted), n.limit)
	for _, e := range sorted[kept:] {
		delete(n.entries, e)
		n.more = true
	}
	return sorted[:kept]
}
