package app

import (
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// Most of colleagues' posts give way to their stamped copies. But a server sends no copy of a record that care no longer
// needs, and the post would then stay for ever as the newest thing on its chart. So the app asks which of the rest have stamps.

const (
	askStampedEvery = 10 * time.Second
	// chartsAtOnce is how many charts are read for one question.
	chartsAtOnce = 64
)

// stampedQuery is one round of that.
type stampedQuery struct {
	charts   []event.Entity
	asked    time.Time
	answered time.Time // zero until the answer has come
	stamped  stretch.Ranges
	// unstamped is the posts that were seen at the last round. On an ordinary day there are always some, and never the same.
	unstamped stretch.Ranges
}

// settlePosts drops a post once its chart is complete by a list that was made after the post was stamped. It also drops
// those of a revoked phone, which count only if the server has them.
func (a *App) settlePosts(engine phone.Status) {
	q := &a.stampedQuery
	if !serving(engine) || a.rebuilding(engine) || !a.listed.fresh() {
		*q = stampedQuery{}
		return
	}
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		if answer := p.TakeStamped(); answer != nil {
			q.stamped, q.answered = answer.IDs, time.Now()
		}
	})
	switch {
	case !q.answered.IsZero() && a.listed.adopted.After(q.answered):
		a.dropSettled(engine.Self.Phone)
		*q = stampedQuery{asked: q.asked}
	case q.answered.IsZero() && since(q.asked) >= askStampedEvery:
		a.askStamped(engine.Self.Phone)
	}
}

func (a *App) askStamped(self event.PhoneID) {
	// They are in no fixed order, so that each gets its turn. A chart that is behind may yet be sent its posts' stamps.
	charts := slices.DeleteFunc(a.files().Posted(), a.files().Behind)
	earlier, ask := a.stampedQuery.unstamped, len(charts) > chartsAtOnce
	a.stampedQuery = stampedQuery{charts: charts[:min(len(charts), chartsAtOnce)], asked: time.Now()}
	var ids []stretch.Range
	for _, chart := range a.stampedQuery.charts {
		for _, id := range a.files().Unstamped(chart, self) {
			ids = append(ids, stretch.Only(id))
			ask = ask || earlier.Has(id) || a.shutOut(id)
		}
	}
	a.stampedQuery.unstamped = stretch.RangesOf(ids[:min(len(ids), wire.MaxAskedStamped)]...)
	if ask && len(ids) > 0 {
		question := &wire.AskStamped{IDs: a.stampedQuery.unstamped}
		a.host.Do(func(p *phone.Phone, _ clock.Now) { p.Ask(question) })
	}
}

// shutOut reports whether a post counts only if a server has it, since its author has been revoked or it was rejected.
func (a *App) shutOut(id event.ID) (out bool) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		author, _ := p.Roster().Member(id.Phone)
		out = author.Revoked && !author.Retired && !author.Written.Has(id) || p.Roster().Rejected(id)
	})
	return out
}

func (a *App) dropSettled(self event.PhoneID) {
	settled := func(id event.ID) bool {
		return a.files().IsPost(id, self) && (a.shutOut(id) || a.stampedQuery.stamped.Has(id))
	}
	for _, chart := range a.stampedQuery.charts {
		if !a.files().Behind(chart) {
			a.files().DropUnstamped(chart, settled)
			a.saving.unsaved = true
		}
	}
}

// untoldPositions gives those of the open chart's news that staff have not been shown, with any that came as posts and
// have been stamped since.
func (a *App) untoldPositions() event.Spans {
	untold := slices.Clone(a.open.untold)
	if len(a.open.untoldPosts) == 0 {
		return event.SpansOf(untold...)
	}
	for _, chart := range a.open.entities {
		for _, label := range append([]event.Entity{chart}, a.files().Kin(chart)...) {
			for _, e := range a.files().History(label) {
				if e.Position.Seq != 0 && slices.Contains(a.open.untoldPosts, e.ID) {
					untold = append(untold, e.Position.Span())
				}
			}
		}
	}
	return event.SpansOf(untold...)
}
