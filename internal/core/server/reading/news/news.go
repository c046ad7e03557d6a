// Package news gives an app the entries of its ward's charts at some positions. That is how it keeps up while its sync is
// held back, as in a rebuild, and how it catches up without waiting for the whole site's pages.
//
// A ward's phones all lack about the same. So the unit of work is a part: what one ward has in one stretch of a page.
// It is read and coded once, for all who ask at about the same time, and no chart is read.
//
// Its invariants:
//  1. An answer may leave out any entry: one with no body or a long one, or one on a chart that has only just come to
//     the ward. The list of charts in use then shows that chart to be behind, and the app asks for it by name.
//  2. An outline counts no entry of care that it has not marked, and that an answer of care would not bring.
//  3. The parts that are kept are bounded in number and in bytes, and go when nobody has asked for them lately.
package news

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// An answer speaks of so many parts at most. With every entry, it stops at the first that takes it past entriesAtOnce positions.
	partsAtOnce   = 8
	entriesAtOnce = 8192
	partsKept     = 256
	keepFor       = 15 * time.Second
)

// A Source is the server's history, as it is now.
type Source struct {
	Term event.Term
	List *census.List // the newest
	// Theirs is the list that the phone will read the answer by.
	Theirs *census.List
	Care   census.Care
	// Reader returns a function, safe on any goroutine, that gives the known entries of a span within one page.
	Reader func(event.Span) (read func() ([]event.Entry, error), quick bool)
}

// A Desk is the parts that have lately been asked for. The zero value is ready to use.
type Desk struct{ parts map[key]*kept }

type key struct {
	term       event.Term
	ward       string
	span       event.Span
	everything bool
}

type kept struct {
	read  func() (*part, error)
	asked time.Duration
}

// Answer returns a function, safe on any goroutine, that answers a phone of some ward.
func (d *Desk) Answer(now time.Duration, from Source, ward string, ask *wire.AskNews) func() *wire.News {
	out := wire.News{Term: from.Term, Detail: ask.Detail, Urgent: ask.Urgent}
	everything := ask.Detail == wire.Everything
	var reads []func() (*part, error)
	// The list has all that any phone's has, unless the server has since lost some. Such positions are passed over.
	for span := range ask.Of.Intersect(from.List.Header.Held).ByPage() {
		if len(reads) == partsAtOnce || everything && out.Of.Len() >= entriesAtOnce {
			break
		}
		out.Of = out.Of.Extend(span)
		reads = append(reads, d.part(now, from, key{from.Term, ward, span, everything}))
	}
	out.Of = out.Of.Union(ask.Of.Minus(from.List.Header.Held))
	return func() *wire.News {
		parts := make([]*part, len(reads))
		for i, read := range reads {
			var err error
			if parts[i], err = read(); err != nil {
				return &out // by the first invariant; the damage is dealt with when a chart is read
			}
		}
		fill(&out, parts, ask.Charts, from)
		return &out
	}
}

func (d *Desk) part(now time.Duration, from Source, k key) func() (*part, error) {
	if d.parts == nil {
		d.parts = map[key]*kept{}
	}
	if d.parts[k] == nil {
		if len(d.parts) >= partsKept {
			delete(d.parts, slices.MinFunc(slices.Collect(maps.Keys(d.parts)), d.compareAge))
		}
		read, _ := from.Reader(k.span)
		d.parts[k] = &kept{read: sync.OnceValues(func() (*part, error) {
			entries, err := read()
			return newPart(entries, from, k), err
		})}
	}
	d.parts[k].asked = now
	return d.parts[k].read
}

func (d *Desk) compareAge(a, b key) int {
	return cmp.Or(cmp.Compare(d.parts[a].asked, d.parts[b].asked), a.span.First().Compare(b.span.First()), cmp.Compare(a.ward, b.ward))
}

// Follow is Answer for a phone that is about to be sent the newest list, and had some others. It is nil if there is no
// news, or the list would have to wait behind it.
func (d *Desk) Follow(now time.Duration, from Source, ward string, had event.Spans, wish wire.Following) func() *wire.News {
	gained, early := from.List.Header.Held.Minus(had.Minus(wish.Also)), from.List.Early()
	detail := wire.DetailFor(gained.Len(), wish.Posted, wish.CareFirst || early)
	if len(had) == 0 || len(gained) == 0 || gained.Len() > wire.FewPositions && (detail != wire.OutlineOnly || !early) {
		return nil
	}
	return d.Answer(now, from, ward, &wire.AskNews{Of: gained, Detail: detail})
}

// Tidy drops the parts that nobody has asked for lately.
func (d *Desk) Tidy(now time.Duration) {
	maps.DeleteFunc(d.parts, func(_ key, k *kept) bool { return now-k.asked > keepFor })
}

// fill gives an answer what it wants of some parts, and of only some charts if any are named.
func fill(out *wire.News, parts []*part, charts []event.Entity, from Source) {
	for _, p := range parts {
		switch {
		case out.Detail == wire.OutlineOnly && (from.List.Early() || out.Of.Len() <= wire.FewPositions):
			out.Batches = append(out.Batches, p.unposted()...)
		case out.Detail == wire.OutlineOnly: // the phone has been away, and will need the ward's care too
		case out.Detail == wire.CareOnly && len(charts) > 0:
			out.Batches = append(out.Batches, p.careOf(charts)...)
		default:
			out.Batches = append(out.Batches, p.coded()...)
		}
	}
	if out.Detail != wire.Everything {
		out.PackOutline(outlineOf(parts, out.Detail, charts, from.Theirs), from.Theirs)
	}
}
