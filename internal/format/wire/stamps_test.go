package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/model/event"
)

// drawnChart gives some entries, and the posts that a phone has of about half of them.
func drawnChart(random *rand.Rand) (entries, posts []event.Entry) {
	terms := []event.Term{event.NewTerm(1, 7).WithPageSize(64), event.NewTerm(1<<30, 0).WithPageSize(1024)}
	for i := range 20 + random.IntN(100) {
		e := event.Entry{Stamped: random.Int64(), Essential: random.IntN(2) == 0}
		e.Position = event.Position{Term: terms[random.IntN(2)], Seq: 1 + random.Uint32N(event.MaxSeq)}
		e.ID, e.Kind, e.Body = event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}, "note", fmt.Appendf(nil, `{"n":%d}`, i)
		for n := range 1 + random.IntN(3) {
			e.Entities = append(e.Entities, event.Entity{Type: "patient", Key: fmt.Sprint("P-", n)})
			e.Counts = append(e.Counts, 1+random.Uint32N(event.MaxSeq))
		}
		if entries = append(entries, e); random.IntN(2) == 0 {
			posts = append(posts, event.Entry{Event: e.Event})
		}
	}
	random.Shuffle(len(posts), func(i, j int) { posts[i], posts[j] = posts[j], posts[i] })
	return entries, posts
}

func canonical(entries []event.Entry) (b []byte) {
	for i := range entries {
		b = entries[i].Append(b)
	}
	return b
}

func TestStrippedEntriesComeBackExactlyFromThePhonesPosts(t *testing.T) {
	for seed := range uint64(50) {
		entries, posts := drawnChart(rand.New(rand.NewPCG(seed, 0)))
		posts[0].Body = []byte(`{"by":"a clone, under the same id"}`)
		whole, stamps := MarksOf(posts).Strip(entries)
		if want := len(entries) - len(posts) + 1; len(whole) != want {
			t.Fatalf("seed %d: %d entries go whole, not %d", seed, len(whole), want)
		}
		for name, chart := range map[string][]event.Entry{"its posts": posts, "their stamped copies": entries} {
			if back, err := stamps.Join(whole, chart); err != nil || !bytes.Equal(canonical(back), canonical(entries)) {
				t.Fatalf("seed %d: from %s, %d entries of %d come back, or differ: %v", seed, name, len(back), len(entries), err)
			}
		}
		if _, err := stamps.Join(whole, posts[:len(posts)-1]); !errors.Is(err, ErrUnmatched) {
			t.Fatalf("seed %d: a post that has gone gives %v", seed, err)
		}
		stamps.Steps = stamps.Steps[:len(stamps.Steps)/2]
		if _, err := stamps.Join(whole, posts); err == nil {
			t.Fatalf("seed %d: half of the steps pass", seed)
		}
	}
}

func TestNoEventTakesTheStampOfAnotherWithItsMark(t *testing.T) {
	entries, _ := drawnChart(rand.New(rand.NewPCG(1, 0)))
	stamped := entries[0]
	byMark := map[mark]event.Event{}
	for ; ; stamped.ID.Counter++ {
		m, _ := markOf(&stamped.Event)
		if other, found := byMark[m]; found {
			posts := []event.Entry{{Event: other}}
			whole, stamps := MarksOf(posts).Strip([]event.Entry{stamped})
			if back, err := stamps.Join(whole, posts); !errors.Is(err, ErrUnmatched) {
				t.Fatalf("it gives %v, %v", back, err)
			}
			return
		}
		byMark[m] = stamped.Event
	}
}
