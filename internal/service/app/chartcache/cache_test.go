package chartcache

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/memstore"
)

const pageSize = 8

var (
	term       = event.NewTerm(1, 0).WithPageSize(pageSize)
	ours, away = event.Entity{Type: "patient", Key: "P-1"}, event.Entity{Type: "patient", Key: "P-2"}
)

// history is four pages in which two patients take turns.
func history() (entries []event.Entry) {
	for i := range uint32(4 * pageSize) {
		e := event.Entry{Position: event.Position{Term: term, Seq: i + 1}, Counts: []uint32{i/2 + 1}}
		e.ID, e.Kind, e.Entities = event.ID{Phone: 1, Boot: 1, Counter: i + 1}, "note", []event.Entity{[]event.Entity{ours, away}[i%2]}
		if e.Body = fmt.Appendf(nil, `{"name":"Name %d"}`, i); i < 2 {
			e.Kind = "register"
		}
		entries = append(entries, e)
	}
	return entries
}

func chartOf(entity event.Entity) []event.Entry {
	return slices.DeleteFunc(history(), func(e event.Entry) bool { return e.Entities[0] != entity })
}

func item(from, to uint32, parts run.Parts) runstore.Item {
	return runstore.Item{Key: fmt.Sprint(from, to, parts), Span: event.Span{Term: term, From: from, To: to}, Parts: parts}
}

func pages() (items []runstore.Item) {
	for from := uint32(1); from < 4*pageSize; from += pageSize {
		items = append(items, item(from, from+pageSize-1, run.Whole|run.Paged))
	}
	return items
}

// read files what is unread of some items, following one patient.
func read(c *Cache, items ...runstore.Item) {
	for _, it := range c.Unread(items) {
		entries := history()[it.Span.From-1 : it.Span.To]
		for i := range entries {
			if !it.Parts.Has(run.Whole) {
				entries[i].Body = nil
			}
		}
		c.FileItem(it, entries, 0, func(e *event.Entry, _ int) bool { return e.Entities[0] == ours })
	}
}

func open(st *memstore.Store) *Cache { return Open(st, 1<<20, func(event.Entity, *event.Entry) {}) }

func want(t *testing.T, c *Cache, entity event.Entity, entries []event.Entry) {
	t.Helper()
	if got := c.History(entity); !reflect.DeepEqual(got, entries) && len(got)+len(entries) > 0 {
		t.Fatalf("%s has %d entries:\n%v\nwant %d:\n%v", entity.Key, len(got), got, len(entries), entries)
	}
}

func TestAnyOrderOverlapAndRestartGiveOneChart(t *testing.T) {
	for seed := range uint64(200) {
		r, items := rand.New(rand.NewPCG(seed, 1)), pages()
		for range 12 {
			from := 1 + r.Uint32N(4*pageSize)
			items = append(items, item(from, min(from+r.Uint32N(3), 4*pageSize), []run.Parts{run.Index, run.Whole}[r.IntN(2)]))
		}
		r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
		st := memstore.New()
		c := open(st)
		for i := range items {
			if read(c, items[:i+1]...); r.IntN(3) == 0 {
				c.Save()
			} else if r.IntN(3) == 0 {
				c.Flush(ours) // puts the chart in the store ahead of the contents
				c = open(st)
			}
		}
		read(c, items...)
		want(t, c, ours, chartOf(ours))
		if c.Skips(ours) {
			t.Fatal("a whole chart is called broken")
		}
	}
}

func TestAPageOfRunsAlreadyFiledIsNotDecoded(t *testing.T) {
	c := open(memstore.New())
	read(c, item(1, 3, run.Whole), item(4, pageSize, run.Whole))
	if unread := c.Unread(pages()); !slices.Equal(unread, pages()[1:]) {
		t.Errorf("unread: %v", unread)
	}
}

func TestAChartFollowedLateIsOwedUntilItIsReadAgain(t *testing.T) {
	c := open(memstore.New())
	read(c, pages()...)
	want(t, c, away, chartOf(away)[:1]) // in brief
	if found := c.Find("NAME p-2"); len(found) != 1 || found[0].Entity != away {
		t.Errorf("found %v", found)
	}
	if c.Follow(away, 0); !c.Card(away).Owed || c.Card(ours).Owed {
		t.Fatal("the wrong chart is owed")
	}
	c.Reread(away)
	read(c, pages()...)
	want(t, c, away, chartOf(away))
}

func TestAnUnheldPageBreaksTheChart(t *testing.T) {
	c := open(memstore.New())
	if read(c, slices.Delete(pages(), 1, 2)...); !c.Skips(ours) {
		t.Error("the hole went unnoticed")
	}
}

// The server died when the phone had its share of a later run, and had not synced the one before.
func TestANumberThatIsSkippedForAPostBreaksNoChart(t *testing.T) {
	const minute = 60_000
	skipped := chartOf(ours)[pageSize/2].Event
	later := event.Event{ID: event.ID{Phone: 2, Boot: 1, Counter: 1}, Kind: "note", Entities: skipped.Entities, Body: skipped.Body, Time: minute}
	for name, story := range map[string]struct {
		share  uint32
		listed uint32 // the chart's last number on the list
		post   event.Event
		skips  bool
	}{
		"it has the post":              {share: pageSize + 3, listed: pageSize / 2, post: skipped},
		"it lacks one more":            {share: pageSize + 5, listed: pageSize / 2, post: skipped, skips: true},
		"its post was written later":   {share: pageSize + 3, listed: pageSize / 2, post: later, skips: true},
		"the list has what is skipped": {share: pageSize + 3, listed: pageSize/2 + 2, post: skipped, skips: true},
	} {
		c := open(memstore.New())
		line := census.Line{Entity: ours, Tally: census.Tally{Held: event.Spans{{Term: term, From: 1, To: story.listed}}}}
		c.Adopt(&census.List{Header: census.Header{Held: event.Spans{pages()[0].Span}}, Lines: []census.Line{line}}, 1, "A", 0)
		read(c, pages()[0], item(story.share, story.share, run.Index))
		if c.FilePost(story.post, 0, followAll); c.Skips(ours) != story.skips || c.SkipsCare(ours) != story.skips {
			t.Errorf("%s: it skips: %v", name, c.Skips(ours))
		}
	}
}

func TestAnOwnWriteKeepsItsBodyUnderAReceipt(t *testing.T) {
	c, own := open(memstore.New()), chartOf(ours)[0]
	c.FileWrite(own.Event, 0)
	c.FileWrite(own.Event, 0) // the outbox is filed again at each start
	if got := c.History(ours); len(got) != 1 || got[0].Position.Seq != 0 {
		t.Fatalf("before its stamp: %v", got)
	}
	read(c, item(1, 1, run.Naming))
	want(t, c, ours, []event.Entry{own})
}

func TestAChartKeepsAnOrderThatOnlyTheServerKnows(t *testing.T) {
	st, chart := memstore.New(), chartOf(ours)[:4]
	chart[1].ID.Boot = 2 // an earlier boot's write, stamped late
	chart[0], chart[1] = chart[1], chart[0]
	c := open(st)
	order := []event.Position{chart[0].Position, chart[1].Position, chart[2].Position}
	c.FileChart(phone.Chart{Chart: wire.Chart{Entity: ours, Recent: 1, Order: order}, Entries: chart[:3]}, 0)
	c.FileItem(item(7, 7, run.Whole), chart[3:], 0, func(*event.Entry, int) bool { return true })
	chart[0].Moved = &event.Place{Position: chart[1].Position}
	want(t, c, ours, chart)
	c.Save()
	want(t, open(st), ours, chart)
}

func TestADamagedChartIsOwed(t *testing.T) {
	st := memstore.New()
	c := open(st)
	read(c, pages()...)
	c.Save()
	st.Put(chartKey(ours), []byte("rubbish"))
	if want(t, c, ours, nil); !c.Card(ours).Owed {
		t.Error("nothing would fetch it again")
	}
}

func TestTidyDropsOnlyWhatIsIdleAndNotNeeded(t *testing.T) {
	c := open(memstore.New())
	c.Follow(away, 0)
	read(c, pages()[:3]...)
	c.Save()
	tidy(c, keepChart.Milliseconds())
	want(t, c, ours, chartOf(ours)[:3*pageSize/2])
	want(t, c, away, nil)
	if read(c, pages()...); c.Card(away).Depth == Unfollowed || !c.Card(away).Owed {
		t.Errorf("a new record did not bring the chart back: %+v", c.Card(away))
	}
}

func TestACacheWithNoRoomKeepsNoSlack(t *testing.T) {
	c := Open(memstore.New(), 1, func(event.Entity, *event.Entry) {})
	for n, page := range pages() {
		read(c, page)
		tidy(c, 0)
		if card := c.Card(ours); card.Size == 0 || card.Size > card.Compacted {
			t.Fatalf("after page %d the chart takes %d bytes, and took %d when it was last compacted", n, card.Size, card.Compacted)
		}
	}
}

func tidy(c *Cache, now int64) {
	needs := map[event.Entity]Need{ours: Needed}
	for range c.Tidy(now, func(e event.Entity) Need { return needs[e] }) {
		continue
	}
}

func TestTheChartsOfTheLastReleaseOpenWhole(t *testing.T) {
	var canonical []byte
	for _, e := range chartOf(ours) {
		canonical = e.Append(canonical)
	}
	st := memstore.New()
	st.Put(chartKey(ours), pack.Record(canonical))
	card := []any{ours, "Name 0", "", "A", event.Position{}, event.Spans{}, 0, true, false, false}
	st.Put("contents", pack.Record([]any{[]any{card}, noProgress()}))
	c := open(st)
	want(t, c, ours, chartOf(ours))
	tidy(c, 0)
	c.Save()
	c = open(st)
	if want(t, c, ours, chartOf(ours)); c.Card(ours).Name != "Name 0" || c.Bytes() > len(canonical) {
		t.Errorf("the card is %+v, and the cache has %d bytes", c.Card(ours), c.Bytes())
	}
}

func TestChartsOutlastTheLossOfTheContentsUntilThereIsAList(t *testing.T) {
	st := memstore.New()
	c := open(st)
	read(c, pages()...)
	c.Save()
	st.Put(contentsKey, []byte("rubbish"))
	c = open(st)
	c.Save()
	c.Follow(ours, 0)
	want(t, c, ours, chartOf(ours))
	c.Adopt(&census.List{}, 1, "A", 0)
	c.Save()
	if _, err := st.Get(chartKey(away)); err == nil {
		t.Error("a chart with no card is kept for ever")
	}
}

func TestAChartThatWasOnlyLookedUpIsBehind(t *testing.T) {
	c := open(memstore.New())
	c.Adopt(&census.List{Header: census.Header{Held: event.Spans{{Term: term, From: 1, To: 9}}}}, 1, "A", 0)
	c.Follow(away, 0)
	c.FileWrite(chartOf(ours)[0].Event, 0)
	if !c.Behind(away) || c.Behind(ours) {
		t.Errorf("behind on a key with an unknown past: %v; on a new patient: %v", c.Behind(away), c.Behind(ours))
	}
}

func TestAnEarlyListDoesNotShowThatANewPatientHasNoPast(t *testing.T) {
	for _, limits := range []*census.Limits{nil, {}} {
		c := open(memstore.New())
		list := &census.List{Header: census.Header{Held: event.Spans{{Term: term, From: 1, To: 9}}}, Lines: []census.Line{{Entity: ours}}, Limits: limits}
		if c.Adopt(list, 1, "A", 0); c.MayHavePast(ours) != list.Early() {
			t.Errorf("under a list that is early: %t, the patient may have a past: %t", list.Early(), c.MayHavePast(ours))
		}
	}
}
