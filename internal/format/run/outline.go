package run

import (
	"errors"
	"fmt"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// An Outline is a run of one phone's writes, less all that the phone knows already. The phone makes the run again from
// its outbox, which gives it both a receipt and a copy to keep, for about a byte and a half a write.
// The sealed parts are not compressed, so that every release makes the same bytes of them.
type Outline struct {
	_      struct{} `cbor:",toarray"`
	Seal   Seal
	Stamps []byte // deflated stamps
}

// stamps is what the server added to some writes. Each list has the differences from the entry before, which are
// nearly all the same.
type stamps struct {
	_         struct{} `cbor:",toarray"`
	Boots     []int64
	Counters  []int64
	Times     []int64
	Essential []bool
	Counts    []int64 // for each entity of each entry, from that entity's last in the run
}

// mostStampBytes bounds what one entry's stamps expand to.
const mostStampBytes = 28 + 9*event.MaxEntities

var errOutline = errors.New("an outline that is not of this phone's writes")

// Outline seals consecutive entries of one phone, within one page.
func (s Signer) Outline(entries []event.Entry) Outline {
	var added stamps
	var last event.Entry
	counts := map[event.Entity]int64{}
	for _, e := range entries {
		added.Boots = append(added.Boots, int64(e.ID.Boot-last.ID.Boot))
		added.Counters = append(added.Counters, int64(e.ID.Counter)-int64(last.ID.Counter))
		added.Times = append(added.Times, e.Stamped-last.Stamped)
		added.Essential = append(added.Essential, e.Essential)
		for i, entity := range e.Entities {
			added.Counts = append(added.Counts, int64(e.Counts[i])-counts[entity])
			counts[entity] = int64(e.Counts[i])
		}
		last = e
	}
	return Outline{Seal: s.Seal(entries, Whole|Authors, codec.Quick).Seal, Stamps: pack.Deflate(pack.Encode(added))}
}

// Fill makes the run from the writes of its author. The run has yet to be verified.
func (o Outline) Fill(author event.PhoneID, find func(event.ID) (event.Event, bool)) (Run, error) {
	entries, err := o.entries(author, find)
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
	_, r.Data[authorsPart] = chainsFor(entries, Authors).heads(Authors)
	return r, nil
}

func (o Outline) entries(author event.PhoneID, find func(event.ID) (event.Event, bool)) ([]event.Entry, error) {
	span := o.Seal.Span()
	added, err := o.stamps()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errOutline, err)
	}
	entries := make([]event.Entry, span.Len())
	id := event.ID{Phone: author}
	var stamped int64
	counts := map[event.Entity]int64{}
	for i := range entries {
		id.Boot += uint64(added.Boots[i])
		id.Counter += uint32(added.Counters[i])
		stamped += added.Times[i]
		write, found := find(id)
		if !found || len(added.Counts) < len(write.Entities) {
			return nil, errOutline
		}
		at := event.Position{Term: span.Term, Seq: span.From + uint32(i)}
		e := event.Entry{Event: write, Position: at, Stamped: stamped, Essential: added.Essential[i]}
		for j, entity := range write.Entities {
			counts[entity] += added.Counts[j]
			e.Counts = append(e.Counts, uint32(counts[entity]))
		}
		added.Counts = added.Counts[len(write.Entities):]
		entries[i] = e
	}
	return entries, nil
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
	if len(added.Boots) != n || len(added.Counters) != n || len(added.Times) != n || len(added.Essential) != n {
		return added, errors.New("the wrong number of stamps")
	}
	return added, nil
}
