package codec_test

import (
	"encoding/binary"
	"math"
	"math/bits"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
)

// This file is the twin's "Fields (format 5)".

type fieldsTwin struct {
	edgeAuthors uint64
	habits      map[string]int // the last tag or way, by the name of its odds
	numbers     map[[2]int]uint64
	mentions    map[uint64][]event.ID
	charts      map[uint64][]event.Event
	entries     int
}

func (x *indexTwin) fields(e *event.Entry, kind int) event.Fields {
	thread := with(0, uint64(kind))
	chart := with(0, 0)
	if len(e.Entities) > 0 {
		for _, b := range []byte(e.Entities[0].Key) {
			thread, chart = with(thread, uint64(b)), with(chart, uint64(b))
		}
	}
	var all []byte
	for tag := x.habit("tag", kind, 0); tag != 0; tag = x.habit("tag", kind, tag) {
		var value []byte
		way := x.habit("way", kind, tag)
		neighbour := x.neighbour(chart, e.Time)
		for i := range x.count("items", kind, tag) {
			switch way {
			case 0, 3:
				id, place := neighbour, name(kind, tag, min(i, 2))
				if way == 3 && id.Counter != 0 && x.flag("neighbour", place) {
					neighbour = event.ID{}
				} else {
					id = x.edge(place, thread, way)
				}
				value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(id.Phone)), id.Boot)
				value = binary.AppendUvarint(value, uint64(id.Counter))
			case 1:
				x.numbers[[2]int{tag, i % 8}] += uint64(x.integer("steps", tag, i%8))
				value = binary.AppendUvarint(value, x.numbers[[2]int{tag, i % 8}])
			default:
				value = append(value, byte(x.bits(8)))
			}
		}
		all = append(binary.AppendUvarint(append(all, byte(tag)), uint64(len(value))), value...)
	}
	x.mentions[thread] = append(x.mentions[thread], e.ID)
	x.charts[chart] = append(x.charts[chart], e.Event)
	x.entries++
	return event.Fields(all)
}

func (x *indexTwin) neighbour(chart uint64, time int64) event.ID {
	past := x.charts[chart]
	best := event.Event{Time: math.MinInt64}
	for _, e := range past[max(0, len(past)-128):] {
		if best.Time <= e.Time && e.Time <= time {
			best = e
		}
	}
	return best.ID
}

func (x *indexTwin) habit(what string, kind, tag int) int {
	habit := name(what, kind, tag)
	if !x.flag("same", habit) {
		x.habits[habit] = x.count("other", habit)
	}
	return x.habits[habit]
}

func (x *indexTwin) edge(place string, thread uint64, way int) event.ID {
	if past := x.mentions[thread]; len(past) > 0 && x.flag("mentioned", place) {
		return past[len(past)-1-x.count("mentionAges", place)]
	}
	known := len(x.authors)
	a := x.author
	if !x.flag("own", place) {
		a, _ = chosen(x.stream, &x.authors, "authors", x.newAuthor, with(x.edgeAuthors, a.group))
	}
	id := a.id
	if way == 3 && a != x.author && a.named != 0 {
		id.Counter = a.named + uint32(x.integer("namedSteps", min(bits.Len(uint(x.entries-a.namedAt)), 7)))
	} else if len(x.authors) == known {
		id.Counter += uint32(x.integer("edgeSteps", a.begun))
	}
	a.named, a.namedAt = id.Counter, x.entries
	x.mentions[thread] = append(x.mentions[thread], id)
	return id
}

func TestTheTwinReadsFields(t *testing.T) {
	for seed := range uint64(20) {
		entries := codec.WithSampleFields(codec.Sample(seed, uint32(seed%2), 1+10*int(seed), 0.05), seed)
		expectTheTwinReads(t, entries)
		expectTheTwinReadsAt(t, codec.Quick, entries)
	}
}
