package feed

import (
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// held is the entries that one server has, in position order.
type held []*event.Entry

func (held) Author(event.ID) string        { return "phone" }
func (held) Ward(event.ID) string          { return "phone" }
func (held) CopiedPhones() []event.PhoneID { return nil }

func (h held) HeldExcept(skip event.Spans) iter.Seq2[*event.Entry, error] {
	return func(yield func(*event.Entry, error) bool) {
		for _, e := range h {
			if !skip.Has(e.Position) && !yield(e, nil) {
				return
			}
		}
	}
}

func history(terms, each uint32, body string) (all held) {
	for term := range terms {
		for seq := range each {
			e := event.Event{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: []byte(body)}
			all = append(all, &event.Entry{Event: e, Position: event.Position{Term: event.NewTerm(term+1, 7), Seq: seq + 1}})
		}
	}
	return all
}

// Each read meets a server with another part of the history, as after rebuilds, rollbacks and late tails.
func TestEachPositionComesOnceWhateverEachServerHolds(t *testing.T) {
	site := trust.Key{1}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		all := history(3, 40, "{}")
		times := map[string]int{}
		cursor := ""
		read := func(src held) bool {
			given, errCursor := ParseCursor(site, cursor)
			batch, err := Next(src, given, 1+random.IntN(9))
			if err := errors.Join(errCursor, err); err != nil {
				t.Fatal(err)
			}
			for _, change := range batch.Changes {
				times[gjson.GetBytes(change, "position").Str]++
			}
			cursor = Cursor(site, batch.Given)
			return batch.More
		}
		for range 15 {
			read(slices.DeleteFunc(slices.Clone(all), func(*event.Entry) bool { return random.IntN(3) > 0 }))
		}
		for more := true; more; {
			more = read(all)
		}
		for _, e := range all {
			if n := times[e.Position.String()]; n != 1 {
				t.Fatalf("seed %d: %s came %d times", seed, e.Position, n)
			}
		}
	}
}

func TestLargeBodiesEndABatchEarly(t *testing.T) {
	batch, err := Next(history(1, 20, `{"a":"`+strings.Repeat("x", 1<<20)+`"}`), nil, 1000)
	if err != nil || len(batch.Changes) != 4 || !batch.More || batch.Given.Len() != 4 {
		t.Errorf("%d changes, more %t, error %v", len(batch.Changes), batch.More, err)
	}
}

func TestAChangedOrForeignCursorIsRefused(t *testing.T) {
	given := event.Spans{{Term: event.NewTerm(1, 7), From: 1, To: 900}}
	sound := Cursor(trust.Key{1}, given)
	for _, cursor := range []string{Cursor(trust.Key{2}, given), sound[:len(sound)-2], sound + "AA", "1.00000007:900", "AA"} {
		if _, err := ParseCursor(trust.Key{1}, cursor); !errors.Is(err, ErrCursor) {
			t.Errorf("%q: %v", cursor, err)
		}
	}
}
