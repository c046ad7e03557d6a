package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

func noteAt(id event.ID, seconds int64) event.Event {
	return event.Event{ID: id, Time: seconds * 1000, Kind: "note", Entities: []event.Entity{patient(1)}, Body: []byte(`{}`)}
}

// listedTimes gives the second at which each record of the history was written. A ledger that is rebuilt from those
// records must give the same.
func (f *fixture) listedTimes() []int64 {
	read := func(f *fixture) (entries []event.Entry, seconds []int64) {
		if err := f.View().History(func(e *event.Entry) error {
			entries, seconds = append(entries, *e), append(seconds, e.Time/1000)
			return nil
		}); err != nil {
			f.t.Fatal(err)
		}
		return entries, seconds
	}
	entries, seconds := read(f)
	slices.SortFunc(entries, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
	rebuilt := newFixture(f.t, 0)
	rebuilt.entries = entries
	rebuilt.fetch(run.Whole)
	if _, again := read(rebuilt); !slices.Equal(again, seconds) {
		f.t.Fatalf("the order was %v, and after a rebuild is %v", seconds, again)
	}
	return seconds
}

// drawRestores gives a phone's boots. Before each it is either restarted, or restored to an earlier write. The last follows
// a restore to the first, so all the others are lost.
func drawRestores(random *rand.Rand) (boots [][]event.Event) {
	var written []event.ID
	count := 3 + random.IntN(4)
	for n := range count {
		var after event.ID
		switch {
		case n == 0:
		case n == count-1 || random.IntN(2) == 0:
			after = boots[0][len(boots[0])-1].ID
		default:
			after = written[len(written)-1]
		}
		var boot []event.Event
		for counter := range 1 + random.Uint32N(3) {
			written = append(written, event.ID{Phone: 1, Boot: uint64(1 + n*5%7), Counter: counter + 1})
			boot = append(boot, noteAt(written[len(written)-1], int64(len(written))))
		}
		boot[0].After = after
		boots = append(boots, boot)
	}
	return boots
}

func TestLostWritesAreListedAsTheyWereWrittenInWhateverOrderHoldersBringThem(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		boots := drawRestores(random)
		f := newFixture(t, 0)
		f.OpenTerm(smallTerm)
		for _, e := range slices.Concat(boots[0], boots[len(boots)-1]) {
			f.Stamp(e, 100, false)
		}
		lost := boots[1 : len(boots)-1]
		random.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
		var came []int64
		for _, e := range slices.Concat(lost...) {
			f.Stamp(e, 100, false)
			came = append(came, e.Time/1000)
		}
		if listed := f.listedTimes(); !slices.IsSorted(listed) {
			t.Fatalf("seed %d: holders brought %v, and the history is %v", seed, came, listed)
		}
	}
}

// drawBackups gives a phone's boots, each of which goes on from any earlier write, and which of those writes the last has.
func drawBackups(random *rand.Rand) (boots [][]event.Event, kept map[uint64]uint32) {
	var written []event.ID
	for n := range 3 + random.IntN(4) {
		var after event.ID
		if n > 0 {
			after = written[random.IntN(len(written))]
		}
		var boot []event.Event
		for counter := range 1 + random.Uint32N(3) {
			written = append(written, event.ID{Phone: 1, Boot: uint64(1 + n*5%7), Counter: counter + 1})
			boot = append(boot, noteAt(written[len(written)-1], int64(len(written))))
		}
		boot[0].After = after
		boots = append(boots, boot)
	}
	last := written[len(written)-1]
	kept = map[uint64]uint32{last.Boot: last.Counter}
	for _, boot := range slices.Backward(boots) {
		if first := boot[0]; kept[first.ID.Boot] > 0 {
			kept[first.After.Boot] = first.After.Counter
		}
	}
	return boots, kept
}

// listAfterBackups has holders bring the lost writes of such a phone, a boot at a time in any order.
func listAfterBackups(t *testing.T, seed uint64) []int64 {
	random := rand.New(rand.NewPCG(seed, 1))
	boots, kept := drawBackups(random)
	f := newFixture(t, 0)
	f.OpenTerm(smallTerm)
	var lost [][]event.Event
	for _, boot := range boots {
		n := kept[boot[0].ID.Boot]
		for _, e := range boot[:n] {
			f.Stamp(e, 100, false)
		}
		lost = append(lost, boot[n:])
	}
	random.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	for _, e := range slices.Concat(lost...) {
		f.Stamp(e, 100, false)
		if random.IntN(2) == 0 {
			f.Order() // as a reader would, between two stamps
		}
	}
	return f.listedTimes()
}

func TestLostWritesAreListedAsTheyWereWrittenWhicheverBackupsWereUsed(t *testing.T) {
	for seed := range uint64(500) {
		if listed := listAfterBackups(t, seed); !slices.IsSorted(listed) {
			t.Errorf("seed %d: the history is %v", seed, listed)
		}
	}
}

func TestAClonesBootThatGoesOnBesideItsTwinsKeepsItsPositions(t *testing.T) {
	f := newFixture(t, 0)
	f.OpenTerm(smallTerm)
	original := event.ID{Phone: 1, Boot: 1, Counter: 1}
	twin := noteAt(event.ID{Phone: 1, Boot: 2, Counter: 1}, 20)
	twin.After = original
	f.Stamp(noteAt(original, 1), 100, false)
	f.Stamp(twin, 100, false)
	for _, step := range []struct {
		written int64
		want    []int64
	}{{10, []int64{1, 10, 20}}, {30, []int64{1, 20, 10, 30}}} {
		original.Counter++
		f.Stamp(noteAt(original, step.written), 100, false)
		if listed := f.listedTimes(); !slices.Equal(listed, step.want) {
			t.Errorf("the history is %v, and not %v", listed, step.want)
		}
	}
}

func TestALostWriteKeepsThePlaceThatRelease080Noted(t *testing.T) {
	f := newFixture(t, 0)
	f.OpenTerm(smallTerm)
	later := noteAt(event.ID{Phone: 1, Boot: 2, Counter: 1}, 20)
	at := f.Stamp(later, 100, false)
	lost := noteAt(event.ID{Phone: 1, Boot: 1, Counter: 1}, 10)
	lost.Fields = lost.Fields.WithCircumstances(event.ClockUnchecked) // so that only the note moves it
	f.Stamp(lost, 100, false)
	var entries []event.Entry
	if err := f.View().History(func(e *event.Entry) error { entries = append(entries, *e); return nil }); err != nil || entries[1].ID != lost.ID {
		t.Fatalf("with no note the history is %v, %v", entries, err)
	}
	note := event.AppendEdge(event.AppendNumbers(nil, uint64(at.Term), uint64(at.Seq), 0), later.ID)
	entries[1].Fields = entries[1].Fields.With(event.TagOvertaken, string(note))
	stored := newFixture(t, 0)
	stored.entries = entries
	stored.fetch(run.Whole)
	if listed := stored.listedTimes(); !slices.Equal(listed, []int64{10, 20}) {
		t.Errorf("the history is %v", listed)
	}
}

func TestABranchWhoseClockHasGoneBackKeepsItsPositions(t *testing.T) {
	f := newFixture(t, 0)
	f.OpenTerm(smallTerm)
	backup := event.ID{Phone: 1, Boot: 1, Counter: 1}
	f.Stamp(noteAt(backup, 10), 100, false)
	for boot, seconds := range []int64{20, 5} {
		e := noteAt(event.ID{Phone: 1, Boot: uint64(2 + boot), Counter: 1}, seconds)
		e.After = backup
		f.Stamp(e, 100, false)
	}
	if listed := f.listedTimes(); !slices.Equal(listed, []int64{10, 20, 5}) {
		t.Errorf("the history is %v", listed)
	}
}

func TestClonesThatWriteAtOnceAreNotOrderedByTheirClocks(t *testing.T) {
	for written, want := range map[int64][]int64{19: {1, 2, 20, 19}, 10: {1, 2, 10, 20}} {
		f := newFixture(t, 0)
		f.OpenTerm(smallTerm)
		firstOf := func(boot, after uint64, seconds int64) event.Event {
			e := noteAt(event.ID{Phone: 1, Boot: boot, Counter: 1}, seconds)
			e.After = event.ID{Phone: 1, Boot: after, Counter: 1}
			return e
		}
		f.Stamp(noteAt(event.ID{Phone: 1, Boot: 1, Counter: 1}, 1), 100, false)
		twins := f.Stamp(firstOf(2, 1, 2), 100, false)
		f.Stamp(firstOf(3, 2, 20), 100, false)
		e := firstOf(4, 1, written)
		e.Seen.All = event.Spans{twins.Span()}.FromStart()
		f.Stamp(e, 100, false)
		if listed := f.listedTimes(); !slices.Equal(listed, want) {
			t.Errorf("the history is %v, and not %v", listed, want)
		}
	}
}
