package wire_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const chartsOutlined = 300

// drawOutline gives a long list, and an outline of every tenth chart's last entries by 100 authors.
func drawOutline(random *rand.Rand) (list *census.List, o wire.Outline) {
	list = &census.List{Header: census.Header{Edition: census.Edition{Term: 2, Number: 7}}}
	for range 10 {
		o.Groups = append(o.Groups, wire.OutlineGroup{Care: random.Uint64()})
	}
	for i := range 10 * chartsOutlined {
		before, since := 2+random.Uint32N(900), 1+random.Uint32N(20)
		line := census.Line{Entity: event.Entity{Type: "patient", Key: fmt.Sprintf("%04d-%d", i, random.Uint32())}}
		line.Tally.Held = event.Spans{{Term: 1, From: 1, To: before}, {Term: 2, From: 1, To: since}}
		if list.Lines = append(list.Lines, line); i%10 > 0 {
			continue
		}
		numbers := event.Spans{{Term: 2, From: 1 + random.Uint32N(since), To: since}}
		switch random.IntN(20) {
		case 0:
			numbers = event.Spans{{Term: 1, From: before, To: before}, {Term: 2, From: 1, To: since}}
		case 1:
			numbers = event.Spans{{Term: 1, From: 1, To: before - 1}}
		}
		group := &o.Groups[random.IntN(len(o.Groups))]
		group.Charts = append(group.Charts, wire.ChartOutline{Entity: line.Entity, Numbers: numbers})
	}
	for range 100 {
		id := event.ID{Phone: event.PhoneID(random.Uint32()), Boot: random.Uint64N(1 << event.BootBits), Counter: random.Uint32N(500)}
		for range 1 + random.IntN(5) {
			id.Counter++
			o.Writes.Add(wire.ShortID(id))
		}
	}
	return list, o
}

func TestAnOutlineComesBackWholeAndRepeatsNothingOfTheList(t *testing.T) {
	for seed := range uint64(10) {
		list, want := drawOutline(rand.New(rand.NewPCG(seed, 0)))
		var news wire.News
		news.PackOutline(want, list)
		if got, err := news.UnpackOutline(list); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: it comes back otherwise: %v", seed, err)
		}
		if most := 5*chartsOutlined + 8*len(want.Writes); len(news.Outline) > most {
			t.Errorf("seed %d: it takes %d bytes, want at most %d", seed, len(news.Outline), most)
		}
	}
}

func TestAnOutlineIsReadOnlyByTheListThatItWasMadeFor(t *testing.T) {
	list, outline := drawOutline(rand.New(rand.NewPCG(1, 0)))
	var news wire.News
	news.PackOutline(outline, list)
	later, shorter := *list, *list
	later.Header.Edition.Number++
	shorter.Lines = list.Lines[:100]
	for _, other := range []*census.List{&later, &shorter} {
		if got, err := news.UnpackOutline(other); err == nil {
			t.Errorf("another list gives %d groups", len(got.Groups))
		}
	}
}
