package access

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strconv"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// ErrUnreadable is returned for a segment that is damaged, or that no server of the site made.
var ErrUnreadable = errors.New("a part of the access log is damaged or forged")

const maxInflated = 8 << 20

// A Label says which entries a segment has.
type Label struct {
	_    struct{} `cbor:",toarray"`
	Span event.Span
	// Block is the number of the first entry of its block. The segments of one block go to the same phones, and in the
	// end one segment replaces them all.
	Block uint32
}

// A Segment is consecutive entries, compressed and encrypted.
type Segment struct {
	_     struct{} `cbor:",toarray"`
	Label Label
	Data  []byte
}

// A deed is what an entry says was done, apart from the chart.
type deed struct {
	_      struct{} `cbor:",toarray"`
	Action Action
	Detail string
}

// columns is a segment's entries, sorted by actor and time. Each actor, chart and deed is written once, and the entries
// refer to them by uvarints.
type columns struct {
	_      struct{} `cbor:",toarray"`
	Label  Label
	Actors []Actor
	Charts [][2]string
	Deeds  []deed
	Start  int64
	// Counts is how many entries each actor has. Times is each entry's distance from the actor's last, or from Start.
	Counts, Times, ChartOf, DeedOf []byte
}

func compareActors(a, b Actor) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Phone, b.Phone), cmp.Compare(strconv.FormatBool(a.Verified), strconv.FormatBool(b.Verified)))
}

// table lists the different values that some entries have, in order, and gives each entry's place in that list.
func table[T comparable](entries []Entry, of func(Entry) T, compare func(a, b T) int) (values []T, places []byte) {
	met := map[T]bool{}
	for _, e := range entries {
		met[of(e)] = true
	}
	values = slices.SortedFunc(maps.Keys(met), compare)
	for _, e := range entries {
		place, _ := slices.BinarySearchFunc(values, of(e), compare)
		places = binary.AppendUvarint(places, uint64(place))
	}
	return values, places
}

// Pack makes a segment of one or more entries.
func Pack(key trust.SharedKey, label Label, entries []Entry) Segment {
	byTime := func(a, b Entry) int { return cmp.Compare(a.Time, b.Time) }
	entries = slices.Clone(entries)
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Or(compareActors(a.Actor, b.Actor), byTime(a, b)) })
	c := columns{Label: label, Start: slices.MinFunc(entries, byTime).Time}
	c.Charts, c.ChartOf = table(entries, func(e Entry) [2]string { return [2]string{e.Chart.Type, e.Chart.Key} },
		func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	c.Deeds, c.DeedOf = table(entries, func(e Entry) deed { return deed{Action: e.Action, Detail: e.Detail} },
		func(a, b deed) int { return cmp.Or(cmp.Compare(a.Action, b.Action), cmp.Compare(a.Detail, b.Detail)) })
	for len(entries) > 0 {
		actor, last, count := entries[0].Actor, c.Start, uint64(0)
		for ; len(entries) > 0 && entries[0].Actor == actor; entries = entries[1:] {
			c.Times = binary.AppendUvarint(c.Times, uint64(entries[0].Time-last))
			last = entries[0].Time
			count++
		}
		c.Actors = append(c.Actors, actor)
		c.Counts = binary.AppendUvarint(c.Counts, count)
	}
	return Segment{Label: label, Data: key.Encrypt(nil, pack.Deflate(pack.Encode(c)))}
}

// Entries opens a segment with whichever of some keys fits. They come sorted by actor, and not by number.
func (s Segment) Entries(keys []trust.SharedKey) ([]Entry, error) {
	for _, key := range keys {
		packed, ok := key.Decrypt(s.Data)
		if !ok {
			continue
		}
		var c columns
		plain, err := pack.Inflate(packed, maxInflated)
		if err == nil && pack.Decode(plain, &c) == nil && c.Label == s.Label {
			return c.entries()
		}
	}
	return nil, ErrUnreadable
}

func (c *columns) entries() (entries []Entry, err error) {
	next := func(column *[]byte) uint64 {
		n, size := binary.Uvarint(*column)
		if size <= 0 {
			err = ErrUnreadable
		}
		*column = (*column)[max(size, 0):]
		return n
	}
	for _, actor := range c.Actors {
		at := c.Start
		for range next(&c.Counts) {
			at += int64(next(&c.Times))
			chart, deed := next(&c.ChartOf), next(&c.DeedOf)
			if err != nil || chart >= uint64(len(c.Charts)) || deed >= uint64(len(c.Deeds)) {
				return nil, ErrUnreadable
			}
			entries = append(entries, Entry{
				Time: at, Actor: actor, Action: c.Deeds[deed].Action, Detail: c.Deeds[deed].Detail,
				Chart: event.Entity{Type: c.Charts[chart][0], Key: c.Charts[chart][1]},
			})
		}
	}
	return entries, err
}
