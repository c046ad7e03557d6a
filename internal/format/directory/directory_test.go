package directory_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

const pageSize = 4

var (
	first  = event.NewTerm(1, 0).WithPageSize(pageSize)
	second = event.NewTerm(2, 0).WithPageSize(pageSize)
	signer = directory.Signer{Term: second, Secret: trust.Secret(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))}
)

// keys is a roster of one server.
type keys struct{ revoked bool }

func (keys) ServerOf(term event.Term) (trust.Key, bool)         { return signer.Secret.Key(), term == second }
func (k keys) ServerRevoked(trust.Key) bool                     { return k.revoked }
func (keys) RelicSections(event.Term, event.Spans) []event.Hash { return nil }

// care takes every chart to be in use, and reads "p-1" as "P-1".
type care struct{}

func (care) Bearing(event.Entity, *event.Entry) census.Bearing { return census.Bearing{} }

func (care) NewJudge() census.Judge           { return care{} }
func (care) Essential(string) bool            { return false }
func (care) Attachment(string) bool           { return false }
func (care) Amends(*event.Event) bool         { return false }
func (care) Refers(string, []byte) []event.ID { return nil }
func (care) Edition() int                     { return 1 }

func (care) Routine(kind string) bool { return kind == "note" }

func (care) Kinship(e event.Entity) event.Entity {
	return event.Entity{Type: e.Type, Key: "P" + e.Key[1:]}
}

func (care) Use(e event.Entity, _ census.History) (census.Use, error) {
	return census.Use{Charts: []event.Entity{e}}, nil
}

func (care) HasSpellings(event.Entity) bool               { return false }
func (care) Posted(event.Entity) bool                     { return true }
func (care) Lapses(event.Entity, string) bool             { return false }
func (care) Abridger(event.Entity, int) event.Thinner     { return nil }
func (care) Keep(event.Entity, []event.Entry, int) []bool { return nil }

func (care) DayBegan(_ string, at int64) int64 { return at }

func (care) Carry(_ event.Entity, history []event.Entry, _ bool) []bool {
	return make([]bool, len(history))
}

func patient(n int) event.Entity { return event.Entity{Type: "patient", Key: fmt.Sprint("P-", n)} }

type history []event.Entry

// drawn is two terms, of which the first ends in mid-page, and patients who come and go.
func drawn(seed uint64) (h history) {
	r := rand.New(rand.NewPCG(seed, 0))
	for _, span := range (event.Spans{{Term: first, From: 1, To: 90 + r.Uint32N(40)}, {Term: second, From: 1, To: 140 + r.Uint32N(40)}}) {
		counts := map[event.Entity]uint32{}
		for seq := span.From; seq <= span.To; seq++ {
			who := patient(r.IntN(2) * (len(h)/20 + r.IntN(3)))
			counts[who]++
			e := event.Entry{Position: event.Position{Term: span.Term, Seq: seq}, Stamped: int64(len(h)), Counts: []uint32{counts[who]}, Essential: r.IntN(4) == 0}
			e.Event = event.Event{
				ID: event.ID{Phone: 7, Boot: 1, Counter: uint32(len(h) + 1)}, Time: int64(len(h)), Kind: []string{"move", "note"}[seq%2],
				Entities: []event.Entity{who}, Body: fmt.Appendf(nil, `{"n":%d}`, len(h)),
			}
			h = append(h, e)
		}
	}
	return h
}

func (h history) spans() (all event.Spans) {
	for _, e := range h {
		all = all.Extend(e.Position.Span())
	}
	return all
}

func (h history) where(test func(event.Entry) bool) history {
	return slices.DeleteFunc(slices.Clone(h), func(e event.Entry) bool { return !test(e) })
}

func (h history) of(who event.Entity) history {
	return h.where(func(e event.Entry) bool { return e.Entities[0] == who })
}

func (h history) outside(set event.Spans) history {
	return h.where(func(e event.Entry) bool { return !set.Has(e.Position) })
}

func (h history) chartsIn(page event.Span) (in []event.Entity, _ error) {
	for _, e := range h.where(func(e event.Entry) bool { return page.Covers(e.Position.Span()) }) {
		in = append(in, e.Entities[0])
	}
	return in, nil
}

func (h history) plan() directory.Plan { return directory.PlanFor(h.spans(), h.spans(), second) }

func (h history) press(t *testing.T) directory.Press {
	t.Helper()
	from := directory.Source{ChartsIn: h.chartsIn, Care: care{}, Ends: make([]int64, len(h.plan().Covers()))}
	from.Sealed = everyOtherPage
	from.Read = func(who event.Entity, thin event.Thinner) ([]event.Entry, error) { return thin(h.of(who)), nil }
	from.Kin = func(who event.Entity) (kin []event.Entity, _ error) {
		for _, e := range h {
			if other := e.Entities[0]; !slices.Contains(kin, other) && from.Care.Kinship(other) == from.Care.Kinship(who) {
				kin = append(kin, other)
			}
		}
		return kin, nil
	}
	from.Stamps = from.Read
	for _, e := range h {
		if who := e.Entities[0]; !slices.ContainsFunc(from.Shortlist.InUse, func(line census.Line) bool { return line.Entity == who }) {
			from.Shortlist.InUse = append(from.Shortlist.InUse, census.Line{Entity: who})
		}
	}
	from.Complete = true
	press, err := directory.Press{}.Make(h.plan(), true, from, signer)
	if err != nil {
		t.Fatal("the parts were not made", err)
	}
	return press
}

// parts is what a phone with nothing is sent.
func (h history) parts(t *testing.T, room int64) []directory.Part {
	t.Helper()
	return h.press(t).Parts(h.plan(), directory.Holding{}, 1, room)
}

func (h history) guide(t *testing.T) directory.Guide {
	return directory.Guide{}.With(h.parts(t, 1<<20))
}

func TestAChartIsListedInExactlyItsPages(t *testing.T) {
	for seed := range uint64(20) {
		h := drawn(seed)
		guide := h.guide(t)
		if uncovered := h.spans().Minus(guide.Covered()); len(uncovered) > 1 || uncovered.Len() >= directory.VolumePages*pageSize {
			t.Fatalf("seed %d: no volume covers %v", seed, uncovered)
		}
		for n := range 30 {
			want := event.SpansOf(h.of(patient(n)).spans().Pages()...).Intersect(guide.Covered())
			if got := guide.Listed(directory.TagOf(patient(n))); !slices.Equal(got, want) {
				t.Fatalf("seed %d: patient %d is listed in %v, want %v", seed, n, got, want)
			}
		}
	}
}

func TestASnapshotLendsWhatCareNeedsAndNothingElse(t *testing.T) {
	for seed := range uint64(20) {
		h := drawn(seed)
		snapshot := h.guide(t).Snapshot()
		back := h.outside(snapshot.Covers)
		want := h.of(patient(0)).where(func(e event.Entry) bool {
			return e.Essential || e.Position.Seq%2 == 0 || !snapshot.Covers.Has(e.Position)
		})
		got, lent, ok := snapshot.Lend(patient(0), back.of(patient(0)), back.spans(), h.spans())
		if !ok || lent == 0 || !reflect.DeepEqual(history(got), want) {
			t.Fatalf("seed %d: %d entries with %d lent (%t), want %d", seed, len(got), lent, ok, len(want))
		}
	}
}

func TestASnapshotIsRefusedWhereItCouldMislead(t *testing.T) {
	h := drawn(1)
	snapshot := h.guide(t).Snapshot()
	old := snapshot.Charts[patient(0)].Entries()[1]
	for name, change := range map[string]func(chart history, known *event.Spans) history{
		"a second stamp of a lent entry": func(chart history, _ *event.Spans) history {
			chart[0].ID = old.ID
			return chart
		},
		"a write from an earlier boot, stamped late": func(chart history, _ *event.Spans) history {
			chart[0].ID.Boot = 9
			chart[0].Time = old.Time - 1
			return chart
		},
		"the same, from a phone whose clock was then fast": func(chart history, _ *event.Spans) history {
			chart[0].ID.Boot = 9
			return chart
		},
		"the page has another body": func(chart history, known *event.Spans) history {
			*known = known.Union(event.Spans{old.Position.Span()})
			other := old
			other.Body = []byte("{}")
			return append(history{other}, chart...)
		},
		"the page has no such entry": func(chart history, known *event.Spans) history {
			*known = known.Union(event.Spans{old.Position.Span()})
			return chart
		},
	} {
		known := h.outside(snapshot.Covers).spans()
		chart := change(h.outside(snapshot.Covers).of(patient(0)), &known)
		if _, _, ok := snapshot.Lend(patient(0), chart, known, h.spans()); ok {
			t.Errorf("%s: the snapshot was used", name)
		}
	}
}

func TestASnapshotIsRefusedIfALentEntryDependsOnOneThatIsStampedLater(t *testing.T) {
	late, outside := event.ID{Phone: 8, Boot: 1, Counter: 5}, event.ID{Boot: 1, Counter: 5}
	at := func(id event.ID, counter uint32) event.ID {
		id.Counter = counter
		return id
	}
	for name, c := range map[string]struct {
		named, stamped event.ID
		usable         bool
	}{
		"the one that it names":           {late, late, false},
		"an earlier write of that boot":   {late, at(late, 4), false},
		"a later write of that boot":      {late, at(late, 6), true},
		"the outside write that it names": {outside, outside, false},
		"another outside write":           {outside, at(outside, 4), true},
	} {
		h := drawn(1)
		snapshot := h.guide(t).Snapshot()
		lent := snapshot.Charts[patient(0)].Entries()
		lent[1].Fields = lent[1].Fields.WithEdges(nil, []event.ID{c.named})
		snapshot.Add(patient(0), lent, snapshot.Carried[patient(0)])
		back := h.outside(snapshot.Covers)
		chart := back.of(patient(0))
		chart[0].ID = c.stamped
		if _, _, ok := snapshot.Lend(patient(0), chart, back.spans(), h.spans()); ok != c.usable {
			t.Errorf("%s: the snapshot was used: %t", name, ok)
		}
	}
}

func TestASnapshotIsLentAcrossARestartThatIsKnownToComeAfterIt(t *testing.T) {
	h := drawn(1)
	snapshot := h.guide(t).Snapshot()
	back := h.outside(snapshot.Covers)
	chart := back.of(patient(0))
	for i := range chart {
		chart[i].ID.Boot = 9
		chart[i].Seen.All = snapshot.Covers
	}
	if _, lent, ok := snapshot.Lend(patient(0), chart, back.spans(), h.spans()); !ok || lent == 0 {
		t.Errorf("%d entries were lent (%t)", lent, ok)
	}
}

func TestVoidPositionsAreNotLent(t *testing.T) {
	h := drawn(1)
	snapshot := h.guide(t).Snapshot()
	got, _, _ := snapshot.Lend(patient(0), nil, nil, h.spans().OfTerm(second))
	if len(got) == 0 || got[0].Position.Term != second {
		t.Errorf("lent %v", history(got).spans())
	}
}

func TestChartsThatASnapshotCannotVouchForAreLeftOut(t *testing.T) {
	for name, change := range map[string]func(*event.Entry){
		"an essential body is missing": func(e *event.Entry) { e.Body = nil },
		"it has another spelling":      func(e *event.Entry) { e.Entities = []event.Entity{{Type: "patient", Key: "p-0"}} },
	} {
		h := drawn(1)
		change(&h[slices.IndexFunc(h, func(e event.Entry) bool { return e.Essential && e.Entities[0] == patient(0) })])
		snapshot := h.guide(t).Snapshot()
		if _, listed := snapshot.Charts[patient(0)]; listed {
			t.Errorf("%s: the chart is in the snapshot", name)
		}
		if !slices.Contains(snapshot.Shortlist.Charts(), patient(0)) {
			t.Errorf("%s: the snapshot does not name the chart", name)
		}
	}
}

func TestOnlyWhatAnUnrevokedServerSignedIsGenuine(t *testing.T) {
	h := drawn(1)
	part := h.parts(t, 1<<20)[1]
	altered, moved := part, part
	altered.Data = append(slices.Clone(part.Data), 0)
	moved.Name.Span = event.Spans{{Term: first, From: 1, To: 2}}
	if !part.Genuine(keys{}) || part.Genuine(keys{revoked: true}) || altered.Genuine(keys{}) || moved.Genuine(keys{}) {
		t.Error("a part was judged wrongly")
	}
	if guide := h.guide(t); guide.Revoked(keys{}) || !guide.Revoked(keys{revoked: true}) {
		t.Error("a guide was judged wrongly")
	}
}

func TestMalformedPartsAreLeftOut(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, part := range drawn(1).parts(t, 1<<20) {
		for range 200 {
			broken := part
			broken.Data = slices.Clone(part.Data)
			broken.Data[r.IntN(len(broken.Data))] ^= byte(1 + r.IntN(255))
			directory.Guide{}.With([]directory.Part{broken}).Listed(0) // it must not panic
		}
		part.Data = part.Data[:len(part.Data)/2]
		if guide := (directory.Guide{}).With([]directory.Part{part}); len(guide.Covered())+len(guide.Snapshot().Covers) > 0 {
			t.Errorf("half of %v was taken", part.Name)
		}
	}
}

func TestAPhoneKeepsWhatFitsAndIsOwedNothingMore(t *testing.T) {
	h, disk := drawn(1), memstore.New()
	kept := directory.Open(disk)
	for range 2 {
		for _, part := range h.parts(t, 1<<20) {
			kept.Keep(part)
		}
	}
	kept = directory.Open(disk)
	all := kept.Holding()
	if owed := h.plan().Owed(all, 1); len(owed.Volumes)+len(owed.Snapshot) > 0 || len(kept.Read(all)) != len(h.parts(t, 1<<20)) {
		t.Errorf("it is still owed %v", owed)
	}
	if kept.Fit(kept.Bytes(), 0) || !kept.Fit(kept.Bytes()-1, 0) || kept.Holding().Volumes.Len() == all.Volumes.Len() || kept.Holding().Sections != all.Sections {
		t.Errorf("with a byte less room it keeps %v", kept.Holding())
	}
	if !kept.DropRevoked(keys{revoked: true}) {
		t.Error("it drops nothing that a revoked server signed")
	}
	left := directory.Open(disk).Read(all) // the snapshot may have the only copies of lost entries
	if directory.Open(disk).Holding().Sections != all.Sections || len(left) != len(disk.List()) ||
		slices.ContainsFunc(left, func(p directory.Part) bool { return !p.Name.Kind.IsSection() }) {
		t.Errorf("of what a revoked server signed it keeps %v, and should keep the snapshot alone", kept.Holding())
	}
}

func TestWhatIsSentFitsTheRoom(t *testing.T) {
	for _, room := range []int64{0, 300, 1000, 3000} {
		kept := directory.Open(memstore.New())
		for _, part := range drawn(1).parts(t, room) {
			kept.Keep(part)
		}
		if kept.Bytes() > room || room >= 1000 && kept.Bytes() == 0 {
			t.Errorf("%d bytes were sent for a room of %d", kept.Bytes(), room)
		}
	}
}

func TestPhonesRenewTheirSnapshotsAtDifferentPages(t *testing.T) {
	has := directory.Holding{Snapshot: event.Spans{{Term: second, From: 1, To: 64}}}
	owed := 0
	for pages := range uint32(100) {
		extent := event.Spans{{Term: second, From: 1, To: 64 + pages*pageSize}}
		before := owed
		owed = 0
		for phone := range event.PhoneID(32) {
			owed += len(directory.PlanFor(extent, extent, second).Owed(has, phone).Snapshot)
		}
		if owed > before+1 {
			t.Fatalf("%d phones are owed a snapshot at once, %d pages on", owed-before, pages)
		}
	}
	if owed != 32 {
		t.Errorf("only %d phones are ever owed a new snapshot", owed)
	}
}

func TestAChartInUseStaysInTheSnapshotHoweverLongItIsQuiet(t *testing.T) {
	h := drawn(1)
	if _, listed := h.guide(t).Snapshot().Charts[patient(2)]; !listed {
		t.Error("a chart of the first pages alone is not in the snapshot, though they are minutes old")
	}
	for i := range h {
		h[i].Stamped *= 6 * 3600
	}
	if _, listed := h.guide(t).Snapshot().Charts[patient(2)]; !listed {
		t.Error("it is left out when they are weeks old")
	}
}

func TestAStoreNamesOneSnapshotThoughItsDiskHasSectionsOfTwo(t *testing.T) {
	older, newer := memstore.New(), memstore.New()
	for disk, h := range map[*memstore.Store]history{older: drawn(1)[:200], newer: drawn(1)} {
		for _, part := range h.parts(t, 1<<20) {
			if part.Name.Kind.IsSection() && (disk == older || part.Name.Kind.Section() == 2) {
				directory.Open(disk).Keep(part)
			}
		}
	}
	want := directory.Open(newer).Holding()
	for key := range older.List() {
		value, _ := older.Get(key)
		newer.Put(key, value)
	}
	if got := directory.Open(newer).Holding(); want.Sections != 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("it offers %+v, want %+v", got, want)
	}
}

func TestPhonesWithRoomForAThirdOfTheDirectoryHaveItAllBetweenThem(t *testing.T) {
	for seed := range uint64(10) {
		h := drawn(seed)
		whole := directory.Open(memstore.New())
		for _, part := range h.parts(t, 1<<20) {
			whole.Keep(part)
		}
		press := h.press(t)
		var joined directory.Guide
		for phone := range event.PhoneID(40) {
			kept := directory.Open(memstore.New())
			for _, part := range press.Parts(h.plan(), directory.Holding{}, phone, whole.Bytes()/3) {
				kept.Keep(part)
			}
			if held := kept.Holding().Sections; held == 0 || held == whole.Holding().Sections {
				t.Fatalf("seed %d: phone %d has the sections %b", seed, phone, held)
			}
			joined = joined.Join(directory.Guide{}.With(kept.Read(kept.Holding())))
		}
		if want := h.guide(t); !reflect.DeepEqual(joined.Snapshot(), want.Snapshot()) || !slices.Equal(joined.Covered(), want.Covered()) {
			t.Errorf("seed %d: they have %d of %d charts, and the volumes of %v", seed, len(joined.Snapshot().Charts), len(want.Snapshot().Charts), joined.Covered())
		}
	}
}

func TestASnapshotCoversAllButTheLastFewPages(t *testing.T) {
	for seed := range uint64(10) {
		h := drawn(seed)
		if left := h.spans().Minus(h.guide(t).Snapshot().Covers); left.Len() >= 8*pageSize {
			t.Errorf("seed %d: it leaves out %v", seed, left)
		}
	}
}

// A holder can bring a write ahead of an earlier one that only its author has. The busiest charts are the likeliest to have both.
func TestASnapshotIsLentThoughWritesAfterItWereStampedOutOfOrder(t *testing.T) {
	h := drawn(1)
	snapshot := h.guide(t).Snapshot()
	back := h.outside(snapshot.Covers)
	later := event.NewTerm(1000, 0)
	write := func(counter, seq uint32) event.Entry {
		return event.Entry{Event: event.Event{ID: event.ID{Phone: 77, Boot: 1, Counter: counter}}, Position: event.Position{Term: later, Seq: seq}}
	}
	overtaken, overtaking := write(1, 2), write(2, 1)
	overtaken.Moved = new(event.PlaceAt(overtaking.Position).JustBefore())
	end := history{overtaken, overtaking}
	got, lent, ok := snapshot.Lend(patient(0), append(back.of(patient(0)), end...), back.spans(), h.spans())
	if !ok || lent == 0 || !reflect.DeepEqual(history(got[len(got)-2:]), end) {
		t.Errorf("%d entries were lent (%t), or the last two changed places", lent, ok)
	}
	end[0].Moved = new(event.PlaceAt(snapshot.Covers[0].First()))
	if _, _, ok := snapshot.Lend(patient(0), append(end[:1], back.of(patient(0))...), back.spans(), h.spans()); ok {
		t.Error("the snapshot was used though an entry has moved in among its own")
	}
}

func TestAStayOfManyMonthsHasASectionToItself(t *testing.T) {
	const essentials = 10_000
	term := event.NewTerm(1, 0).WithPageSize(512)
	var h history
	add := func(who event.Entity, count uint32) {
		seq := uint32(len(h) + 1)
		e := event.Entry{Position: event.Position{Term: term, Seq: seq}, Counts: []uint32{count}, Essential: true}
		e.Event = event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: seq}, Kind: "allergy", Entities: []event.Entity{who}, Body: []byte(`{}`)}
		h = append(h, e)
	}
	add(patient(1), 1)
	for i := range uint32(essentials) {
		add(patient(2), i+1)
	}
	add(patient(3), 1)
	var sections [][]event.Entity
	lent := 0
	for _, part := range h.press(t).Parts(h.plan(), directory.Holding{}, 1, 1<<30) {
		if snapshot := (directory.Guide{}).With([]directory.Part{part}).Snapshot(); part.Name.Kind.IsSection() {
			sections = append(sections, snapshot.Entities())
			lent += snapshot.Charts[patient(2)].Len()
		}
	}
	if want := [][]event.Entity{{patient(3)}, {patient(2)}, {patient(1)}}; lent != essentials || !reflect.DeepEqual(sections, want) {
		t.Errorf("the snapshot has %d of the long stay's records, and the sections %v", lent, sections)
	}
}
