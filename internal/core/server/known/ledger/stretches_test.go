package ledger_test

import (
	"testing"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

func noteBy(id event.ID, on event.Entity) event.Event {
	return event.Event{ID: id, Kind: "note", Entities: []event.Entity{on}, Body: []byte("{}")}
}

func TestManyImportedEntriesAreReadInTheirPlacesAFewAtATime(t *testing.T) {
	const imported = 20_000
	lost, kept := event.NewTerm(1, 0).WithPageSize(1024), event.NewTerm(2, 0).WithPageSize(1024)
	for name, placeOf := range map[string]func(n uint32) event.Place{
		"in lost pages": func(n uint32) event.Place { return event.PlaceAt(event.Position{Term: lost, Seq: n}) },
		"in one gap": func(n uint32) event.Place {
			place := event.PlaceAt(event.Position{Term: kept, Seq: 1})
			place.Ahead = uint64(imported + 1 - n)
			return place
		},
	} {
		f := newFixture(t, 0)
		f.OpenTerm(kept)
		f.Stamp(noteBy(event.ID{Phone: 1, Boot: 1, Counter: imported + 1}, patient(0)), 0, false)
		for n := uint32(1); n <= imported; n++ {
			e := noteBy(event.ID{Phone: 2, Boot: 1, Counter: n}, patient(0))
			e.NotePlace(placeOf(n))
			f.Stamp(e, 0, false)
		}
		stretches, err := f.View().Stretches()
		storetest.Must(t, err)
		next := uint32(1)
		for _, read := range stretches {
			entries, err := read()
			storetest.Must(t, err)
			for _, e := range entries {
				if e.ID.Counter != next || len(entries) > imported/3 {
					t.Fatalf("%s: entry %d is listed as number %d, in a stretch of %d", name, e.ID.Counter, next, len(entries))
				}
				next++
			}
		}
		if o := f.Order(); next != imported+2 || len(o.Placements) != 1 || len(o.Moved()) != 0 {
			t.Errorf("%s: %d entries, with %d placements and %d moves", name, next-1, len(o.Placements), len(o.Moved()))
		}
	}
}

// An app arranges one chart by itself. The link between the phone's boots is on another, and no clock helps.
func TestALateRecordThatIsAloneInItsChartSaysWhereItGoes(t *testing.T) {
	late := noteBy(event.ID{Phone: 1, Boot: 9, Counter: 1}, patient(0))
	for _, next := range []event.Event{
		{ID: event.ID{Phone: 1, Boot: 9, Counter: 2}},
		{ID: event.ID{Phone: 1, Boot: 8, Counter: 1}, After: late.ID},
	} {
		f := newFixture(t, 0)
		f.OpenTerm(smallTerm)
		successor := noteBy(next.ID, patient(1))
		successor.After = next.After
		at := f.Stamp(successor, 0, false)
		f.Stamp(late, 0, false)
		var alone []event.Entry
		storetest.Must(t, f.View().Entries(func(e *event.Entry) error {
			alone = []event.Entry{*e}
			return nil
		}))
		if listed := order.Arrange(alone)[0].Listed(); listed.Position != at || listed.Compare(event.PlaceAt(at)) >= 0 {
			t.Errorf("before %v it is listed at %+v", next.ID, listed)
		}
	}
}
