package app

import (
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// A sync brings the whole site's entries. It is held back in a rebuild, and is long after one. So when a list of charts
// names positions that no sync has brought, the app asks for only its ward's entries at those: first the care, which ends
// the doubt of doses, and then the rest. While syncs are late, the first answer comes with the list itself.

// These count the whole site's positions. Beyond them it is cheaper to ask for each chart, which leaves out old notes and vital signs.
const (
	mostForCare = 2 << 20
	mostForRest = 256 << 10
)

// wardNews is the positions at which the ward's charts may lack entries. It only says what to ask for. What a chart does
// lack is known from the list.
type wardNews struct {
	listed event.Spans // by any list since this start, or by the stored one
	care   event.Spans
	rest   event.Spans // their care is here

	// An outline of these positions has shown that some charts lack care.
	outlined  event.Spans
	differing []event.Entity
	compared  int // how many charts it had

	askedBy *census.List // that the last urgent request named

	// aheadOfSyncs is the positions of news that no sync has brought yet. Other wards' charts are behind only for want of those.
	aheadOfSyncs event.Spans
}

// noteList takes each list that comes, before the chart cache goes by it. A phone's first names nothing that it has.
func (n *wardNews) noteList(list *census.List, stored event.Spans) {
	n.listed = n.listed.Union(stored)
	if len(n.listed) > 0 {
		n.care = n.care.Union(list.Header.Held.Minus(n.listed))
	}
	n.listed = n.listed.Union(list.Header.Held)
	if n.care.Len() > mostForCare {
		n.care = nil
	}
}

// lacksCare reports whether care has still to come at any of some positions.
func (n *wardNews) lacksCare(among event.Spans) bool {
	return len(n.care.Union(n.outlined).Intersect(among)) > 0
}

// noteDiffering adds the charts that an outline of some positions has shown to lack care.
func (n *wardNews) noteDiffering(charts []event.Entity, outline wire.Outline, at event.Spans) {
	if len(charts) == 0 {
		return
	}
	if len(n.outlined) == 0 {
		n.differing, n.compared = nil, 0
	}
	n.outlined = n.outlined.Union(at)
	n.differing = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(n.differing, charts)), census.CompareEntities))
	for _, group := range outline.Groups {
		n.compared += len(group.Charts)
	}
}

// chartsToName is those that differ, unless they are most of the ward's. Its whole care is coded once for all who ask.
func (n *wardNews) chartsToName() []event.Entity {
	if 2*len(n.differing) >= n.compared || len(n.differing) > wire.MaxChartsNamed {
		return nil
	}
	return n.differing
}

// unread takes out what syncs have brought, unless that is only scraps. The server codes one answer for all who ask alike.
func unread(wanted, read event.Spans) event.Spans {
	if left := wanted.Minus(read); len(left) <= len(wanted) {
		return left
	}
	return wanted
}

// followNews files the answers that have come, and asks for more.
func (a *App) followNews(engine phone.Status) {
	var answers []*wire.News
	a.host.Do(func(p *phone.Phone, _ clock.Now) { answers = p.TakeNews() })
	for _, answer := range answers {
		a.takeNews(answer, a.wardNews.askedBy)
	}
	n, read := &a.wardNews, a.files().Whole()
	n.care, n.outlined, n.rest = unread(n.care, read), unread(n.outlined, read), unread(n.rest, read)
	if n.rest.Len() > mostForRest {
		n.rest = nil
	}
	if n.aheadOfSyncs = n.aheadOfSyncs.Minus(read); a.pace.current() && a.pace.unread == 0 {
		n.aheadOfSyncs = nil
	}
	if !serving(engine) || a.listed.adopted.IsZero() {
		return
	}
	a.adoptIfCaughtUp()
	list, urgent, restIsDue := a.newestList(), a.askForCare(), len(n.outlined) == 0 && !a.rebuilding(engine)
	urgent.List = list.Header.Edition
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		if len(urgent.Of) > 0 && p.AskNews(urgent) {
			n.askedBy = list
		}
		if len(n.rest) > 0 && restIsDue {
			p.AskNews(&wire.AskNews{Of: n.rest, Detail: wire.Everything})
		}
	})
}

// following is the news that the next list is to bring. It is nil if the next sync will do.
func (a *App) following() *wire.Following {
	if a.pace.current() {
		return nil
	}
	wish := &wire.Following{Posted: a.hasPosts(), CareFirst: len(a.wardNews.rest) > 0}
	if a.listed.adopted.IsZero() { // until then, it asks for no news in any other way
		wish.Also = a.wardNews.care
	}
	return wish
}

func (a *App) hasPosts() bool { return len(a.files().Posted()) > 0 }

// askForCare makes the next urgent request, which may be of no positions.
func (a *App) askForCare() *wire.AskNews {
	n := &a.wardNews
	if len(n.outlined) > 0 {
		return &wire.AskNews{Of: n.outlined, Detail: wire.CareOnly, Charts: n.chartsToName(), Urgent: true}
	}
	ask := &wire.AskNews{Of: n.care, Urgent: true}
	if a.pace.current() { // the next sync brings what the newest list names
		list, _ := a.files().List()
		ask.Of = n.care.Intersect(list.Header.Held)
	}
	if len(ask.Of) > 0 {
		ask.Detail = wire.DetailFor(ask.Of.Len(), a.hasPosts(), len(n.rest) > 0 || a.newestList().Early())
	}
	return ask
}

// takeNews never asks again for what an answer spoke of. If that was malformed, its charts are found to be behind.
func (a *App) takeNews(answer *wire.News, list *census.List) {
	n, files := &a.wardNews, a.files()
	outline, err := answer.UnpackOutline(list)
	whole := a.fileBatches(answer.Batches) && err == nil
	wanted := n.care.Intersect(answer.Of) // news that comes with a list may speak of more
	n.care = n.care.Minus(wanted)
	switch answer.Detail {
	case wire.OutlineOnly:
		if n.rest = n.rest.Union(wanted); whole {
			n.noteDiffering(files.Compare(outline), outline, answer.Of)
		}
	case wire.CareOnly:
		if whole {
			files.NoteCareCame(outline)
		}
		n.outlined, n.rest = n.outlined.Minus(answer.Of), n.rest.Union(wanted)
	default:
		n.outlined, n.rest = n.outlined.Minus(answer.Of), n.rest.Minus(answer.Of)
	}
	n.aheadOfSyncs = n.aheadOfSyncs.Union(answer.Of)
	a.behind.counted, a.behind.settled = false, false
	a.version++
}

func (a *App) fileBatches(batches []wire.Batch) (whole bool) {
	list := a.newestList()
	ours := func(entity event.Entity) bool {
		line, listed := list.Find(entity)
		return listed && line.NeededBy(a.board.Ward)
	}
	for _, batch := range batches {
		entries, err := batch.Entries()
		if err != nil {
			return false
		}
		a.files().FileNews(entries, now(), ours)
		a.saving.fetched += len(entries)
		a.saving.unsaved = true
	}
	return true
}
