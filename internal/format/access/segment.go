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

// columns is a segment's entries, sorted by actor and chart. Each actor, chart and deed is written once, and the entries
// refer to them by uvarints.
type columns struct {
	_      struct{} `cbor:",toarray"`
	Label  Label
	Actors []Actor
	// Types and Keys together are the list of charts.
	Types, Keys []string
	Deeds       []deed
	Start       int64  // the start of the earliest entry's minute
	Counts      []byte // how many entries each actor has
	// For each entry: the distance from the actor's last chart in that list, the place in Deeds, and the time since Start.
	ChartSteps, DeedOf, Seconds, Minutes, Hours []byte `cbor:"-"`
	Serials                                     []byte `cbor:"-"` // empty in a segment of 0.7.0
}

// encode deflates the lists and each long column separately, so that each has a code that suits it.
func (c *columns) encode() []byte {
	parts := [][]byte{pack.Encode(c), c.ChartSteps, c.DeedOf, c.Seconds, c.Minutes, c.Hours, c.Serials}
	for i, part := range parts {
		parts[i] = pack.Deflate(part)
	}
	return pack.Encode(parts)
}

func (c *columns) decode(data []byte) (err error) {
	var parts [][]byte
	if err := pack.Decode(data, &parts); err != nil {
		return err
	}
	for i, part := range parts {
		if parts[i], err = pack.Inflate(part, maxInflated); err != nil {
			return err
		}
	}
	if parts = append(parts, nil); len(parts) < 7 {
		return ErrUnreadable
	}
	c.ChartSteps, c.DeedOf, c.Seconds, c.Minutes, c.Hours, c.Serials = parts[1], parts[2], parts[3], parts[4], parts[5], parts[6]
	return pack.Decode(parts[0], c)
}

func compareActors(a, b Actor) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Phone, b.Phone), cmp.Compare(strconv.FormatBool(a.Verified), strconv.FormatBool(b.Verified)))
}

func chartOf(e Entry) [2]string { return [2]string{e.Chart.Type, e.Chart.Key} }
func deedOf(e Entry) deed       { return deed{Action: e.Action, Detail: e.Detail} }

func compareCharts(a, b [2]string) int { return slices.Compare(a[:], b[:]) }
func compareDeeds(a, b deed) int {
	return cmp.Or(cmp.Compare(a.Action, b.Action), cmp.Compare(a.Detail, b.Detail))
}

// table lists the different values that some entries have, in order, and gives each one's place in that list.
func table[T comparable](entries []Entry, of func(Entry) T, compare func(a, b T) int) (values []T, places map[T]uint64) {
	places = map[T]uint64{}
	for _, e := range entries {
		places[of(e)] = 0
	}
	values = slices.SortedFunc(maps.Keys(places), compare)
	for i, value := range values {
		places[value] = uint64(i)
	}
	return values, places
}

// Pack makes a segment of one or more entries.
func Pack(key trust.SharedKey, label Label, entries []Entry) Segment {
	earliest := slices.MinFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Time, b.Time) })
	charts, chartPlaces := table(entries, chartOf, compareCharts)
	deeds, deedPlaces := table(entries, deedOf, compareDeeds)
	c := columns{Label: label, Deeds: deeds, Start: earliest.ToTheMinute().Time}
	for _, chart := range charts {
		c.Types, c.Keys = append(c.Types, chart[0]), append(c.Keys, chart[1])
	}
	byActor := map[Actor][]Entry{}
	for _, e := range entries {
		byActor[e.Actor] = append(byActor[e.Actor], e)
	}
	c.Actors = slices.SortedFunc(maps.Keys(byActor), compareActors)
	for _, actor := range c.Actors {
		own := byActor[actor]
		slices.SortStableFunc(own, func(a, b Entry) int { return compareCharts(chartOf(a), chartOf(b)) })
		c.Counts = binary.AppendUvarint(c.Counts, uint64(len(own)))
		var last uint64
		for _, e := range own {
			chart, since := chartPlaces[chartOf(e)], uint64(e.Time-c.Start)
			c.ChartSteps = binary.AppendUvarint(c.ChartSteps, chart-last)
			c.DeedOf = binary.AppendUvarint(c.DeedOf, deedPlaces[deedOf(e)])
			c.Seconds = binary.AppendUvarint(c.Seconds, since%60)
			c.Minutes = binary.AppendUvarint(c.Minutes, since/60%60)
			c.Hours = binary.AppendUvarint(c.Hours, since/3600)
			c.Serials = binary.AppendUvarint(c.Serials, e.Serial)
			last = chart
		}
	}
	return Segment{Label: label, Data: key.Encrypt(nil, c.encode())}
}

// Entries opens a segment with whichever of some keys fits. They come sorted by actor, and not by number.
func (s Segment) Entries(keys []trust.SharedKey) ([]Entry, error) {
	for _, key := range keys {
		packed, ok := key.Decrypt(s.Data)
		if !ok {
			continue
		}
		var c columns
		if c.decode(packed) == nil && c.Label == s.Label {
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
		var chart uint64
		for range next(&c.Counts) {
			chart += next(&c.ChartSteps)
			deed, at := next(&c.DeedOf), c.Start+int64(3600*next(&c.Hours)+60*next(&c.Minutes)+next(&c.Seconds))
			var serial uint64
			if len(c.Serials) > 0 {
				serial = next(&c.Serials)
			}
			if err != nil || chart >= uint64(min(len(c.Types), len(c.Keys))) || deed >= uint64(len(c.Deeds)) {
				return nil, ErrUnreadable
			}
			entries = append(entries, Entry{
				Time: at, Actor: actor, Action: c.Deeds[deed].Action, Detail: c.Deeds[deed].Detail,
				Chart: event.Entity{Type: c.Types[chart], Key: c.Keys[chart]}, Serial: serial,
			})
		}
	}
	return entries, err
}
