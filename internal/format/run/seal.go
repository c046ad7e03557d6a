package run

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// MaxBodies bounds the bytes that the bodies of one run may expand to.
const MaxBodies = 16 << 20

// looseBodies is where a run with bodies ends, unless it is a page. A phone keeps all of a run or none of it, and
// most of its room is taken by pages.
const looseBodies = 1 << 20

// mostNames is where the names in a run end it. No page has so many but one that an earlier release filled.
const mostNames = 24 << 20

// A Signer seals runs for one term of one server.
type Signer struct {
	Term   event.Term
	Secret trust.Secret
	// HoldsApart has SealAll make a run of each large body, and leave those out of pages.
	HoldsApart bool
	// PartBytes is how many bytes of bodies end a part of a page. Zero is half of MaxBodies.
	PartBytes int
}

// Seal makes a run of consecutive entries of one page, with the given parts sealed.
// Entries must have their bodies, except under an Index alone, and for the blobs that a page leaves out.
func (s Signer) Seal(entries []event.Entry, parts Parts, effort codec.Effort) Run {
	first := &entries[0]
	last := &entries[len(entries)-1]
	r := Run{Seal: Seal{Term: first.Position.Term, From: first.Position.Seq, To: last.Position.Seq, Time: last.Stamped}}
	if s.Term != first.Position.Term {
		r.Seal.By = s.Term
	}
	var omitted omissions
	if parts == Page {
		omitted = s.omissionsOf(entries)
	}
	if len(omitted) > 0 || len(entries) == 1 && (parts == Whole && s.apart(first) || parts == Index && first.Bare()) {
		r.Seal.Empty |= Apart
	}
	r.Data[indexPart] = codec.EncodeIndex(entries, effort)
	for _, place := range []int{essentialPart, restPart} {
		if !parts.Has(1 << place) {
			continue
		}
		switch group := ofPart(nil, entries, place); {
		case len(group) == 0:
			r.Seal.Empty |= 1 << place
		case place == restPart:
			r.Data[place] = omitted.encode(group, &r.Seal, effort)
		default:
			r.Data[place] = codec.EncodeBodies(group, effort)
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

// SealAll seals consecutive entries of one page as few runs as their size allows. A picture that lacks its blob
// gets only its index, unless a page names it.
func (s Signer) SealAll(entries []event.Entry, parts Parts, effort codec.Effort) []Run {
	var runs []Run
	for len(entries) > 0 {
		n, large := s.nextRun(entries, parts)
		if large < n {
			runs = append(runs, s.Seal(entries[:n], parts, effort))
		}
		for i := 0; i < n && large > 0; i++ {
			switch {
			case entries[i].Bare() && (parts != Page || large == n):
				runs = append(runs, s.Seal(entries[i:i+1], Index, codec.Best))
			case entries[i].Body != nil && s.apart(&entries[i]):
				// Always with the same effort, so that every copy of it has the same seal, and so the same shares.
				runs = append(runs, s.Seal(entries[i:i+1], Whole, codec.Best))
			}
		}
		entries = entries[n:]
	}
	return runs
}

// nextRun is how many of some entries the next run is of, and how many of their bodies are held apart.
func (s Signer) nextRun(entries []event.Entry, parts Parts) (n, large int) {
	most := cmp.Or(s.PartBytes, MaxBodies/2)
	if parts == Whole {
		most = looseBodies
	}
	for size, names := 0, 0; n < len(entries) && size < most && names <= mostNames; n++ {
		names += entries[n].NameBytes()
		switch {
		case !s.apart(&entries[n]) || !parts.Has(Whole):
			size += len(entries[n].Body)
		case parts == Page && large < MaxApart:
			large++
		case n == 0:
			return 1, 1
		default:
			return n, large
		}
	}
	return n, large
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
