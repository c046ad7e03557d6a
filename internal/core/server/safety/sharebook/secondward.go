package sharebook

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A large body does not wait for a second ward that is out of reach. It gets a fourth keeper there later, and one of the first
// three is then released. Both are worked out from what the phones keep, so a new server goes on where the last one stopped.

// A wardCount says where some large bodies are. A phone with no ward may be in any tent, so it is in none of the wards.
type wardCount struct {
	byWard map[string]event.Spans
	alone  event.Spans // on three phones or more, and in exactly one ward
}

// countWards takes what each phone that is relied on has of them.
func (l *Large) countWards(has func(*clients.Client) event.Spans) wardCount {
	byWard := map[string]event.Spans{}
	var copies []event.Spans
	for _, h := range l.accounts.clients.All {
		if !l.accounts.ReliedOn(h) {
			continue
		}
		if set := has(h); len(set) > 0 {
			copies = append(copies, set)
			if ward := words.WardKey(h.Member.Ward); ward != "" {
				byWard[ward] = byWard[ward].Union(set)
			}
		}
	}
	wards := shareplan.LayersOf(slices.Collect(maps.Values(byWard)), 2)
	return wardCount{byWard: byWard, alone: shareplan.LayersOf(copies, event.SafeCopies).Top().Intersect(wards[0]).Minus(wards[1])}
}

// placeInSecondWard adds to what some takers are to be sent the saved bodies that rest on one other ward.
func (l *Large) placeInSecondWard(chosen [][]runstore.Item, takers []shareplan.Taker, album *shareplan.Album) {
	a := l.accounts
	saved := l.positions.Minus(l.replicator.Unsafe()).Minus(album.Sound())
	for _, items := range chosen {
		for _, it := range items {
			saved = saved.Minus(event.Spans{it.Span})
		}
	}
	if len(saved) == 0 {
		return
	}
	count := l.countWards(func(h *clients.Client) event.Spans {
		return a.clients.Kept(h, saved).Union(a.phones.Of(h).large.coming.Intersect(saved))
	})
	for i := range takers {
		t := &takers[i]
		if t.Ward == "" || t.Slow || t.Left <= 0 {
			continue
		}
		for n := range album.Within(count.alone.Minus(count.byWard[t.Ward])) {
			it := l.items[n]
			if size := int64(it.Size); t.Takes(shareplan.Large{Span: it.Span, Size: size}) && a.history.Opened(it.Span.Term) {
				t.Left, t.Free = t.Left-size, t.Free-size
				count.alone = count.alone.Minus(event.Spans{it.Span})
				choose(chosen, takers, it, []int{i})
			}
		}
	}
}

// onlyInSecondWard is those of a phone's large bodies that would rest on one other ward without it.
func (l *Large) onlyInSecondWard(h *clients.Client, its event.Spans) event.Spans {
	if len(its) == 0 || h.Member.Ward == "" {
		return nil
	}
	count := l.countWards(func(other *clients.Client) event.Spans {
		if other == h {
			return nil
		}
		return l.accounts.clients.Kept(other, its)
	})
	return count.alone.Minus(count.byWard[words.WardKey(h.Member.Ward)])
}
