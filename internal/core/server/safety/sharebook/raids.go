package sharebook

import (
	"sort"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// ReadableFor is how long a phone keeps records readable, unless it has a rule of its own.
const ReadableFor = 24 * time.Hour

// exposed is the pages that a phone with a scope or an age of its own must keep whole for now.
//
// Other phones keep the last day's pages readable, and that is what outlives a raid until enough of them have shares. So this one
// keeps those that its own ward could not decode, or a third of the site. It is not sent again a page that it has cut already.
func (a *Accounts) exposed(h *clients.Client, appetite *wire.Appetite, all *shareplan.Tally) event.Spans {
	if appetite.Strict || !appetite.Scoped && appetite.MaxAge == 0 {
		return nil
	}
	pages := all.Pages()
	since := (a.clock.Wall() - ReadableFor.Milliseconds()) / 1000
	recent := pages[sort.Search(len(pages), func(i int) bool { return pages[i].Time >= since }):]
	if len(recent) == 0 {
		return nil
	}
	inWard := shareplan.NewTally(recent)
	ward := words.WardKey(h.Member.Ward)
	for _, other := range a.clients.All {
		if a.ReliedOn(other) && (other.Member.Ward == h.Member.Ward || words.WardKey(other.Member.Ward) == ward) {
			inWard.Add(a.Keeper(other, all))
		}
	}
	cut := h.Holdings.Paged.Minus(a.history.OverApart(h.Holdings.Whole))
	return recent.Spans().Minus(inWard.Outlives(0).Intersect(all.OutlivesMost())).Minus(cut)
}
