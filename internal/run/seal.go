package run

import (
	"slices"

	"lifeboat/internal/codec"
	"lifeboat/internal/event"
	"lifeboat/internal/trust"
)

// MaxBodies bounds the bytes that the bodies of one run may expand to.
const MaxBodies = 16 << 20

// looseBodies is where a run with bodies ends, unless it is a page. A phone keeps all of a run or none of it, and
// most of its room is taken by pages.
const looseBodies = 1 << 20

// A Signer seals runs for one term of one server.
type Signer struct {
	Term   event.Term
	Secret trust.Secret
}

// Seal makes a run of consecutive entries of one page, with the given parts sealed.
// Entries must have their bodies, except under an Index alone.
func (s Signer) Seal(entries []event.Entry, parts Parts, effort codec.Effort) Run {
	first, last := &entries[0], &entries[len(entries)-1]
	r := Run{Seal: Seal{Term: first.Position.Term, From: first.Position.Seq, To: last.Position.Seq, Time: last.Stamped}}
	if s.Term != first.Position.Term {
		r.Seal.By = s.Term
	}
	r.Data[indexPart] = codec.EncodeIndex(entries, effort)
	for _, place := range []int{essentialPart, restPart} {
		if !parts.Has(1 << place) {
			continue
		}
		if group := ofPart(nil, entries, place); len(group) > 0 {
			r.Data[place] = codec.EncodeBodies(group, effort)
		} else {
			r.Seal.Empty |= 1 << place
		}
	}
	if parts&(Heads|Authors) != 0 {
		r.Data[headsPart], r.Data[authorsPart] = chainsFor(entries, parts).heads(parts)
	}
	for i, data := range r.Data {
		if len(data) > 0 {
			r.Seal.Hashes[i] = hashPart(i, data)
		}
	}
	r.Seal.Signature = s.Secret.Sign(trust.ForSeal, r.Seal.message())
	return r
}

// SealAll seals consecutive entries of one page as few runs as their size allows.
func (s Signer) SealAll(entries []event.Entry, parts Parts, effort codec.Effort) []Run {
	most := MaxBodies / 2
	if parts == Whole {
		most = looseBodies
	}
	var runs []Run
	for len(entries) > 0 {
		n := 0
		for size := 0; n < len(entries) && size < most; n++ {
			size += len(entries[n].Body)
		}
		runs, entries = append(runs, s.Seal(entries[:n], parts, effort)), entries[n:]
	}
	return runs
}

// ofPart picks the entries whose bodies go in a part. It overwrites group, if that has room.
func ofPart(group []*event.Entry, entries []event.Entry, place int) []*event.Entry {
	group = slices.Grow(group[:0], len(entries))
	for i := range entries {
		if entries[i].Essential == (place == essentialPart) {
			group = append(group, &entries[i])
		}
	}
	return group
}
