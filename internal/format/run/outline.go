package run

import (
	"errors"
	"fmt"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// An Outline is a run less the writes in it. A phone that has those, as their author or their holder, makes the run
// again. That gives it a copy to keep, for under a byte a write on the air.
// The sealed parts are not compressed, so that every release makes the same bytes of them.
type Outline struct {
	_      struct{} `cbor:",toarray"`
	Seal   Seal
	Stamps []byte // deflated stamps
}

// stamps is what the server added to some writes. Each list has the differences from what came before, which are
// nearly all the same.
type stamps struct {
	_         struct{} `cbor:",toarray"`
	Phones    []int64
	Boots     []int64
	Counters  []int64
	Times     []int64
	Essential []bool   // whether the mark differs from that of the last entry of the same kind
	Overtaken [][]byte // the value of that field
	Firsts    []uint32 // the count of each entity where it first appears
	Steps     []uint32 // what each later appearance adds to its count
}

// mostStampBytes bounds what one entry's stamps expand to.
const mostStampBytes = 100 + 5*event.MaxEntities

var errOutline = errors.New("an outline that is not of writes which this phone has")

// Outline seals consecutive entries of one page, as they were stamped. The parts must include Whole.
func (s Signer) Outline(entries []event.Entry, parts Parts) Outline {
	var added stamps
	last := &event.Entry{}
	counts := map[event.Entity]uint32{}
	essential := map[string]bool{}
	for i := range entries {
		e := &entries[i]
		added.Phones = append(added.Phones, int64(e.ID.Phone)-int64(last.ID.Phone))
		added.Boots = append(added.Boots, int64(e.ID.Boot-last.ID.Boot))
		added.Counters = append(added.Counters, int64(e.ID.Counter)-int64(last.ID.Counter))
		added.Times = append(added.Times, e.Stamped-last.Stamped)
		added.Essential = append(added.Essential, e.Essential != essential[e.Kind])
		essential[e.Kind] = e.Essential
		added.Overtaken = append(added.Overtaken, []byte(e.Fields.Get(event.TagOvertaken)))
		for j, entity := range e.Entities {
			if before, met := counts[entity]; met {
				added.Steps = append(added.Steps, e.Counts[j]-before)
			} else {
				added.Firsts = append(added.Firsts, e.Counts[j])
			}
			counts[entity] = e.Counts[j]
		}
		last = e
	}
	return Outline{Seal: s.Seal(entries, parts, codec.Quick).Seal, Stamps: pack.Deflate(pack.Encode(added))}
}

// Fill makes the run from the writes that a phone has, and squeezes it. It fails if they are not those that were sealed.
// The seal's signature has yet to be verified.
func (o Outline) Fill(find func(event.ID) (event.Event, bool)) (Run, error) {
	entries, err := o.entries(find)
	if err != nil {
		return Run{}, err
	}
	r := Run{Seal: o.Seal}
	r.Data[indexPart] = codec.EncodeIndex(entries, codec.Quick)
	for _, place := range []int{essentialPart, restPart} {
		if group := ofPart(nil, entries, place); len(group) > 0 {
			r.Data[place] = codec.EncodeBodies(group, codec.Quick)
		}
	}
	if len(o.Seal.Hashes[authorsPart]) > 0 {
		_, r.Data[authorsPart] = chainsFor(entries, Authors).heads(Authors)
	}
	if err := r.CheckParts(); err != nil {
		return Run{}, err
	}
	for i := range r.Data[:restPart+1] {
		r.Data[i] = codec.Squeeze(r.Data[i])
	}
	return r, nil
}

func (o Outline) entries(find func(event.ID) (event.Event, bool)) ([]event.Entry, error) {
	span := o.Seal.Span()
	added, err := o.stamps()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errOutline, err)
	}
	entries := make([]event.Entry, span.Len())
	var id event.ID
	var stamped int64
	counts := map[event.Entity]uint32{}
	essential := map[string]bool{}
	for i := range entries {
		id.Phone += event.PhoneID(added.Phones[i])
		id.Boot += uint64(added.Boots[i])
		id.Counter += uint32(added.Counters[i])
		stamped += added.Times[i]
		write, found := find(id)
		if !found {
			return nil, errOutline
		}
		write.Fields = write.Fields.With(event.TagOvertaken, string(added.Overtaken[i]))
		if added.Essential[i] {
			essential[write.Kind] = !essential[write.Kind]
		}
		at := event.Position{Term: span.Term, Seq: span.From + uint32(i)}
		entries[i] = event.Entry{Event: write, Position: at, Stamped: stamped, Essential: essential[write.Kind]}
		if !added.takeCounts(&entries[i], counts) {
			return nil, errOutline
		}
	}
	return entries, nil
}

// takeCounts gives an entry the next counts, going on from each entity's last. It reports false if too few are left.
func (s *stamps) takeCounts(e *event.Entry, last map[event.Entity]uint32) bool {
	for _, entity := range e.Entities {
		count, met := last[entity]
		from := &s.Firsts
		if met {
			from = &s.Steps
		}
		if len(*from) == 0 {
			return false
		}
		count += (*from)[0]
		*from = (*from)[1:]
		last[entity] = count
		e.Counts = append(e.Counts, count)
	}
	return true
}

// stamps unpacks them, and checks that each entry has its own.
func (o Outline) stamps() (added stamps, err error) {
	span := o.Seal.Span()
	if !span.Valid() || !span.Page().Covers(span) {
		return added, errors.New("impossible bounds")
	}
	n := span.Len()
	data, err := pack.Inflate(o.Stamps, int64(n+1)*mostStampBytes)
	if err != nil {
		return added, err
	}
	if err := pack.Decode(data, &added); err != nil {
		return added, err
	}
	if len(added.Phones) != n || len(added.Overtaken) != n ||
		len(added.Boots) != n || len(added.Counters) != n || len(added.Times) != n || len(added.Essential) != n {
		return added, errors.New("the wrong number of stamps")
	}
	return added, nil
}
