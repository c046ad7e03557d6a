package guidance

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// After the history could not be read for the shortfalls, it is left alone for this long.
const countRest = 5 * time.Second

// A Counter works out whose entries are at the positions that no index names.
type Counter struct {
	history *history.History
	offers  *Offers
	relics  Relics
	keys    directory.Keys
	tagOf   func(event.Entity) directory.Tag

	counted   []*counted // they do not overlap
	counting  bool
	restUntil time.Duration // zero unless the last job failed
}

// counted is one part of the counts, and what it showed when it was last held against the history.
type counted struct {
	part      directory.Part
	span      event.Span
	digest    event.Hash
	shortfall *directory.Shortfall
}

// NewCounter starts with the counts that were taken before a restart.
func NewCounter(h *history.History, offers *Offers, relics Relics, keys directory.Keys, tagOf func(event.Entity) directory.Tag) *Counter {
	k := &Counter{history: h, offers: offers, relics: relics, keys: keys, tagOf: tagOf}
	for _, p := range relics.read(func(kind directory.Kind) bool { return kind == directory.OfCounts }) {
		if k.add(p) {
			h.ExtendOnWordOf(p.Name.Signer, p.Name.Span)
		}
	}
	return k
}

func (k *Counter) unnamed() event.Spans { return k.history.Extent.Minus(k.history.Ledger.Known()) }

// prune drops the parts that are no longer of use, and returns the unnamed positions.
func (k *Counter) prune() event.Spans {
	unnamed := k.unnamed()
	k.drop(func(c *counted) bool { return !k.ofUse(c, unnamed) })
	return unnamed
}

func (k *Counter) drop(test func(*counted) bool) {
	k.counted = slices.DeleteFunc(k.counted, func(c *counted) bool {
		if !test(c) {
			return false
		}
		k.relics.drop(c.part)
		return true
	})
}

func (k *Counter) proved(c *counted) bool { return !c.part.Revoked(k.history.Roster) }

func (k *Counter) isRelic(c *counted) bool {
	return slices.Contains(k.history.Roster.RelicSections(c.part.Name.Signer, c.part.Name.Span), c.digest)
}

// Unlisted is the parts that the roster should list as relics, of those whose signers pass a test.
func (k *Counter) Unlisted(signers func(event.Term) bool) (relics []roster.Relic) {
	for _, c := range k.counted {
		if name := c.part.Name; signers(name.Signer) && !k.isRelic(c) {
			relics = append(relics, roster.Relic{Signer: name.Signer, Span: name.Span, Sections: []event.Hash{c.digest}})
		}
	}
	return relics
}

// ofUse is false of a part that reaches outside the extent, as into void positions: nobody should look for those entries.
func (k *Counter) ofUse(c *counted, unnamed event.Spans) bool {
	return unnamed.Overlaps(c.span) && k.history.Extent.Covers(c.span)
}

// Seek is the client that has the counts of most unnamed positions, and those positions. It is nil if none has any.
func (k *Counter) Seek(among []*clients.Client) (best *clients.Client, wanted event.Spans) {
	uncounted := k.prune()
	for _, c := range k.counted {
		if k.proved(c) || k.isRelic(c) {
			uncounted = uncounted.Minus(event.Spans{c.span})
		}
	}
	if len(uncounted) == 0 {
		return nil, nil
	}
	for _, c := range among {
		held := k.offers.notes.Of(c)
		if !c.Ready || c.Member.Revoked || held.gaveCounts {
			continue
		}
		offer := held.Counts.Intersect(uncounted)
		if more := offer.Len() - wanted.Len(); more > 0 || more == 0 && best != nil && best.Slow() {
			best = c
			wanted = offer
		}
	}
	return best, wanted
}

// Take keeps the counts of an answer that are genuine, or relics. They prove that their positions exist.
func (k *Counter) Take(from *clients.Client, parts []directory.Part) {
	k.offers.notes.Of(from).gaveCounts = true
	for _, p := range parts {
		if p.Name.Kind != directory.OfCounts || !p.WorthKeeping(k.history.Roster) || !k.add(p) {
			continue
		}
		k.relics.keep(p)
		if k.history.Extent.Overlaps(p.Name.Span[0]) {
			k.history.ExtendOnWordOf(p.Name.Signer, p.Name.Span)
		}
	}
}

// add reports whether it has taken a part. Of two that overlap it keeps the longer, unless that is a revoked server's.
func (k *Counter) add(p directory.Part) bool {
	span := p.Name.Span[0]
	overlaps := func(c *counted) bool { return event.Spans{c.span}.Overlaps(span) }
	better := func(c *counted) bool { return overlaps(c) && c.span.Len() >= span.Len() && k.proved(c) }
	if !directory.Bounds(span.First()).Covers(span) || slices.ContainsFunc(k.counted, better) {
		return false
	}
	k.drop(overlaps)
	k.counted = append(k.counted, &counted{part: p, span: span, digest: p.Digest()})
	return true
}

func (c *counted) isCurrent(unnamed event.Spans) bool {
	return c.shortfall != nil && slices.Equal(c.shortfall.Unnamed, unnamed.Within(c.span))
}

// Shortfalls is those that are true of the history as it is now.
func (k *Counter) Shortfalls() (current []*directory.Shortfall) {
	if len(k.counted) == 0 {
		return nil
	}
	unnamed := k.prune()
	for _, c := range k.counted {
		if c.isCurrent(unnamed) {
			shortfall := *c.shortfall
			shortfall.Unproved = !k.proved(c)
			current = append(current, &shortfall)
		}
	}
	return current
}

// Busy reports whether the list of what is missing is about to gain anything. A rebuild is not over until then.
func (k *Counter) Busy(among []*clients.Client) bool {
	from, _ := k.Seek(among)
	return from != nil || k.restUntil == 0 && len(k.Shortfalls()) < len(k.counted)
}

// Counted is the result of Count's job.
type Counted struct {
	of         []*counted
	shortfalls []*directory.Shortfall // nil where a part could not be decoded
	failed     bool                   // the history could not be read
}

// Count is a job that brings the shortfalls up to date, or nil if they are.
func (k *Counter) Count(now time.Duration) func() Counted {
	if len(k.counted) == 0 || k.counting || now < k.restUntil {
		return nil
	}
	unnamed := k.prune()
	stale := slices.DeleteFunc(slices.Clone(k.counted), func(c *counted) bool { return c.isCurrent(unnamed) })
	if len(stale) == 0 {
		return nil
	}
	k.counting = true
	view := k.history.Ledger.View()
	tagOf, keys := k.tagOf, k.keys
	return func() Counted {
		result := Counted{of: stale, shortfalls: make([]*directory.Shortfall, len(stale))}
		for i, c := range stale {
			known, err := view.CountsIn(c.span)
			if err != nil {
				return Counted{failed: true}
			}
			if signed, err := directory.OpenCounts(keys.Unlock(c.part)[0]); err == nil {
				result.shortfalls[i] = directory.NewShortfall(c.span, unnamed.Within(c.span), signed, known, tagOf)
			}
		}
		return result
	}
}

// Finish takes that result.
func (k *Counter) Finish(result Counted, now time.Duration) {
	k.counting = false
	k.restUntil = 0
	if result.failed {
		k.restUntil = now + countRest
	}
	for i, c := range result.of {
		c.shortfall = result.shortfalls[i]
		if c.shortfall == nil { // it stays in the store, since a server of a later kit may open it
			k.counted = slices.DeleteFunc(k.counted, func(other *counted) bool { return other == c })
		}
	}
}
