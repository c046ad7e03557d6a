package directory_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func countingSigner(t *testing.T) directory.Signer {
	site := runtest.NewSite(t, 1)
	return directory.Signer{Term: site.Roster.Highest(), Secret: site.Identity.Server.Secret}
}

func TestCountsComeBackAndDamagedOnesDoNotPanic(t *testing.T) {
	signer := countingSigner(t)
	long := strings.Repeat("é", event.MaxName/2)
	counts := directory.Counts{{Type: "a", Key: "bc"}: 1, {Type: "ab", Key: "c"}: 2, {Type: long, Key: long}: 1 << 20, {Type: "a", Key: "b"}: 300}
	part := signer.Counts(event.Span{Term: signer.Term, From: 1, To: 9}, counts)
	if got, err := directory.OpenCounts(part); err != nil || !maps.Equal(got, counts) {
		t.Fatalf("got %v, %v", got, err)
	}
	for i := range 8 * len(part.Data) {
		damaged := part
		damaged.Data = slices.Clone(part.Data)
		damaged.Data[i/8] ^= 1 << (i % 8)
		got, _ := directory.OpenCounts(damaged)
		for entity := range got {
			if max(len(entity.Type), len(entity.Key)) > event.MaxName {
				t.Fatalf("bit %d gives a name that is too long", i)
			}
		}
	}
}

// tallyOf has a hundred wristbands in each part. It notes the spans that it had to count.
func tallyOf(t *testing.T, last directory.Tally, signer directory.Signer, entries uint32, counted *[]event.Span) directory.Tally {
	tally, err := last.Next(event.Spans{{Term: signer.Term, From: 1, To: entries}}, signer, counter(func(span event.Span) directory.Counts {
		*counted = append(*counted, span)
		dice := rand.New(rand.NewPCG(1, uint64(span.From)))
		counts := directory.Counts{}
		for range 100 {
			counts[event.Entity{Type: "patient", Key: fmt.Sprint(dice.Uint32())}] = 1
		}
		return counts
	}))
	storetest.Must(t, err)
	return tally
}

type counter func(event.Span) directory.Counts

func (c counter) CountsIn(span event.Span) (map[event.Entity]int, error) { return c(span), nil }
func (counter) Crowded(event.Position) bool                              { return false }

func TestOnlyWhatIsNewIsCountedAndSent(t *testing.T) {
	const page = 256
	signer := countingSigner(t)
	var counted []event.Span
	first := tallyOf(t, directory.Tally{}, signer, 17*page+5, &counted)
	counted = nil
	second := tallyOf(t, first, signer, 18*page+9, &counted)
	want := []event.Span{{Term: signer.Term, From: 17*page + 1, To: 18 * page}, {Term: signer.Term, From: 18*page + 1, To: 18*page + 9}}
	if !slices.Equal(counted, want) {
		t.Errorf("it counted %v", counted)
	}
	has := event.Spans{{Term: signer.Term, From: 1, To: 17*page + 5}}
	if lean, synced := second.Owed(1, has, nil, 1<<20), second.Owed(1, has, event.Spans{want[1]}, 1<<20); len(lean) != 2 || len(synced) != 1 {
		t.Errorf("a phone without the tail is owed %d parts, and one with it %d", len(lean), len(synced))
	}
}

func TestPhonesWithRoomForAThirdHaveItAllBetweenThem(t *testing.T) {
	const entries, room = 30 * directory.VolumePages * 256, 9000
	signer := countingSigner(t)
	tally := tallyOf(t, directory.Tally{}, signer, entries, new([]event.Span))
	var together event.Spans
	for phone := range event.PhoneID(20) {
		kept := directory.Open(memstore.New())
		for _, part := range tally.Owed(phone, nil, nil, room) {
			kept.Keep(part)
		}
		has := kept.Holding().Counts
		if kept.Fit(room, phone) || has.Len() > entries/2 || len(tally.Owed(phone, has, nil, room)) > 0 {
			t.Fatalf("phone %d is sent what it cannot keep, or has room for most: %v", phone, has)
		}
		kept.Fit(room/2, phone)
		if again := tally.Owed(phone, kept.Holding().Counts, nil, room/2); len(again) > 0 {
			t.Errorf("phone %d dropped %d parts that it is then sent again", phone, len(again))
		}
		together = together.Union(has)
	}
	if together.Len() != entries {
		t.Errorf("between them they have %v", together)
	}
}
