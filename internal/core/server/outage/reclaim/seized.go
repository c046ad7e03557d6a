package reclaim

import (
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A seized phone's write is believed only from a witness: a holder that is not revoked, and had it before the phone was
// seized. Its id would not be enough, since a thief can sign something else under that and hand it to another holder.

func (b *Books) seizedAt(author event.PhoneID) int64 {
	member, _ := b.history.Roster.Member(author)
	return member.Seized
}

// WitnessAsks is what to ask a holder that has just listed its writes. The time is the site's, in Unix milliseconds.
func (b *Books) WitnessAsks(c *clients.Session, now int64) (asks []*wire.AskWitness) {
	h := b.find(c.Client)
	if h == nil || c.Client.Member.Revoked {
		return nil
	}
	byTime := map[int64]stretch.Ranges{}
	for _, r := range h.list.IDs {
		if at := b.seizedAt(r.Phone); at != 0 {
			byTime[at] = append(byTime[at], r)
		}
	}
	for _, at := range slices.Sorted(maps.Keys(byTime)) {
		asks = append(asks, &wire.AskWitness{Seized: at, AgoMS: now - at, IDs: byTime[at]})
	}
	return asks
}

// TakeWitness takes a holder's answer, and gives those of its writes that the roster does not yet have as witnessed.
func (b *Books) TakeWitness(c *clients.Session, m *wire.Witness) (news stretch.Ranges, _ error) {
	if !m.IDs.Valid() || len(m.IDs) > wire.MaxCarriedRanges || m.Seized == 0 {
		return nil, errors.New("an impossible list of witnessed writes")
	}
	h := b.find(c.Client)
	if h == nil || c.Client.Member.Revoked {
		return nil, nil
	}
	asked := func(r stretch.Range) bool { return b.seizedAt(r.Phone) == m.Seized }
	ids := slices.DeleteFunc(slices.Clone(m.IDs.Intersect(h.list.IDs)), func(r stretch.Range) bool { return !asked(r) })
	gained := ids.Minus(h.witnessed)
	h.witnessed = slices.DeleteFunc(h.witnessed, asked).Union(ids)
	b.forReview, b.ofRevoked = b.forReview.Minus(gained), b.ofRevoked.Minus(gained) // another holder may have brought them first
	h.client.Owes = h.owes(b.lacked(h.list.IDs))
	b.stale, b.indexed = true, false
	for _, r := range ids {
		author, _ := b.history.Roster.Member(r.Phone)
		news = append(news, stretch.Ranges{r}.Minus(author.Written)...)
	}
	return news, nil
}

// Unwitnessed reports whether a write is a seized phone's, and the holder on a line is no witness of it.
func (b *Books) Unwitnessed(line event.PhoneID, id event.ID) bool {
	return b.seizedAt(id.Phone) != 0 && !slices.ContainsFunc(b.holders, func(h *holder) bool {
		return h.client.Member.Line == line && h.witnessed.Has(id)
	})
}

// allWitnessed is the writes that some holder is a witness of.
func (b *Books) allWitnessed() (ids stretch.Ranges) {
	for _, h := range b.holders {
		if len(h.witnessed) > 0 {
			ids = ids.Union(h.witnessed.Intersect(h.list.IDs))
		}
	}
	return ids
}

// toAsk is some of a holder's writes, less those that only other holders are witnesses of.
func (h *holder) toAsk(ids, witnessed stretch.Ranges) stretch.Ranges {
	if len(witnessed) == 0 {
		return ids
	}
	return ids.Minus(witnessed.Minus(h.witnessed))
}
