package directory_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

func liveBytes() int {
	runtime.GC()
	runtime.GC() // which empties the pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestASnapshotTakesLittleMoreMemoryThanItsBytes(t *testing.T) {
	const entries = 20_000
	covers := event.Span{Term: second, From: 1, To: entries}
	section := &directory.Snapshot{Covers: event.Spans{covers}, Ends: []int64{0}}
	for n := range uint32(entries / 200) {
		var chart history
		for i := range uint32(200) {
			e := event.Entry{Position: event.Position{Term: second, Seq: 200*n + i + 1}, Counts: []uint32{i + 1}}
			e.Event = event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: e.Position.Seq}, Kind: "dose", Entities: []event.Entity{patient(int(n))}, Body: []byte(`{}`)}
			chart = append(chart, e)
		}
		section.Add(patient(int(n)), chart, directory.Carried{})
	}
	part := signer.Section(covers, 0, section)
	before := liveBytes()
	guide := directory.Guide{}.With([]directory.Part{part})
	if each := (liveBytes() - before) / entries; each > 100 || len(guide.Snapshot().Within(event.Spans{covers})) != entries {
		t.Errorf("an entry with no body to speak of takes %d bytes, in %d charts", each, len(guide.Snapshot().Charts))
	}
	runtime.KeepAlive([]any{section, part})
}

func TestAShortlistThatWouldNameTooManyChartsIsLeftOut(t *testing.T) {
	h := drawn(1)
	for _, c := range []struct {
		today, beyond int
		listed, dated bool
	}{{100, 100, true, true}, {200_000, 100, true, false}, {100, 200_000, false, false}} {
		read := 0
		from := directory.Source{Care: care{}, Ends: make([]int64, len(h.plan().Covers())), Sealed: everyOtherPage, Complete: true}
		today := event.Span{Term: first, From: 1, To: pageSize}
		from.Lately, from.Shortlist.Since = event.Spans{today}, 1
		from.Kin = func(event.Entity) ([]event.Entity, error) { return nil, nil }
		from.Read = func(event.Entity, event.Thinner) ([]event.Entry, error) {
			read++
			return nil, nil
		}
		from.ChartsIn = func(page event.Span) (charts []event.Entity, _ error) {
			for n := 0; page == today && n < c.today || !h.plan().Covers().Covers(page) && n < c.beyond; n++ {
				charts = append(charts, patient(n))
			}
			return charts, nil
		}
		press, err := directory.Press{}.Make(h.plan(), true, from, signer)
		storetest.Must(t, err)
		list := directory.Guide{}.With(press.Parts(h.plan(), directory.Holding{}, 1, 1<<30)).Snapshot().Shortlist
		if listed := list != nil; listed != c.listed || (listed && list.Since != 0) != c.dated || read > 1000 {
			t.Errorf("%+v: %d charts were read, and it has a list: %t", c, read, listed)
		}
	}
}

// A crowd is a history whose every page names so many charts, at random.
type crowd struct {
	perPage int
	counted *[]event.Span
}

func (crowd) Crowded(event.Position) bool { return true }

func (c crowd) CountsIn(span event.Span) (map[event.Entity]int, error) {
	*c.counted = append(*c.counted, span)
	dice, counts := rand.NewChaCha8([32]byte{byte(len(*c.counted))}), map[event.Entity]int{}
	name := make([]byte, event.MaxName)
	for range c.perPage {
		_, _ = dice.Read(name)
		counts[event.Entity{Type: fmt.Sprint(len(counts) % 2), Key: string(name)}] = 1
	}
	return counts, nil
}

func TestACrowdedHistoryIsCountedByPageAndHeldOnlyInPart(t *testing.T) {
	const pages = 32
	signer := countingSigner(t)
	covers := event.Spans{{Term: signer.Term, From: 1, To: uint32(pages * event.Position{Term: signer.Term, Seq: 1}.Page().Len())}}
	from := crowd{perPage: 7000, counted: new([]event.Span)}
	tally, err := directory.Tally{}.Next(covers, signer, from)
	storetest.Must(t, err)
	tally, err = tally.Next(covers, signer, from)
	storetest.Must(t, err)
	if len(*from.counted) != pages {
		t.Errorf("%d spans were counted, for %d pages", len(*from.counted), pages)
	}
	if held := len(tally.Owed(1, nil, nil, 1<<40)); held == pages || held < pages/2 {
		t.Errorf("it holds the counts of %d pages of %d", held, pages)
	}
}
