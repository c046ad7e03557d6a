package news

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const pageSize = 64

var term = event.NewTerm(1, 0).WithPageSize(pageSize)

// A testSite has two patients in each of wards A and B, and one who is not listed.
type testSite struct {
	Source
	entries []event.Entry
	reads   int
}

func patient(n int) event.Entity { return event.Entity{Type: "patient", Key: fmt.Sprint("P-", n)} }

func newSite(random *rand.Rand, positions int) *testSite {
	s := &testSite{Source: Source{Term: term, Care: clinic.Care{}, List: &census.List{}}}
	s.List.Header.Held = event.Spans{{Term: term, From: 1, To: uint32(positions)}}
	for n, ward := range []string{"A", "ward A", "B", "B"} {
		s.List.Lines = append(s.List.Lines, census.Line{Entity: patient(n), Wards: []string{ward}})
	}
	var counts, counters [5]uint32
	for i := range positions {
		n, author := random.IntN(5), random.IntN(5)
		counts[n]++
		counters[author]++
		e := event.Entry{Position: event.Position{Term: term, Seq: uint32(i + 1)}, Counts: []uint32{counts[n]}, Stamped: int64(i)}
		e.ID = event.ID{Phone: event.PhoneID(author + 1), Boot: 1, Counter: counters[author]}
		e.Kind, e.Entities, e.Body = []string{"note", "drug_dose"}[random.IntN(2)], []event.Entity{patient(n)}, fmt.Appendf(nil, `{"n":%d}`, i)
		switch random.IntN(40) {
		case 0:
			e.Body = nil
		case 1:
			e.Body = fmt.Appendf(nil, `{"n":%q}`, bytes.Repeat([]byte("x"), longestBody))
		}
		s.entries = append(s.entries, e)
	}
	s.Reader = func(span event.Span) (func() ([]event.Entry, error), bool) {
		return func() ([]event.Entry, error) { s.reads++; return ledger.Between(s.entries, span), nil }, true
	}
	s.Theirs = s.List
	return s
}

// fetch asks as a phone of ward A does, until every position has been spoken of.
func (s *testSite) fetch(t *testing.T, d *Desk, ask wire.AskNews) (canonical []byte, outlines []wire.Outline) {
	for len(ask.Of) > 0 {
		decoded, err := wire.Decode(wire.Encode(d.Answer(0, s.Source, "A", &ask)()))
		if err != nil {
			t.Fatal(err)
		}
		answer := decoded.(*wire.News)
		outline, err := answer.UnpackOutline(s.Theirs)
		if err != nil || len(answer.Of) == 0 {
			t.Fatalf("an answer of %v: %v", answer.Of, err)
		}
		for _, batch := range answer.Batches {
			entries, err := batch.Entries()
			if err != nil {
				t.Fatal(err)
			}
			for _, e := range entries {
				canonical = e.Append(canonical)
			}
		}
		outlines, ask.Of = append(outlines, outline), ask.Of.Minus(answer.Of)
	}
	return canonical, outlines
}

func TestAWardIsSentJustItsEntriesAndAnOutlineCountsNoOtherCare(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, d := newSite(random, 12*pageSize), &Desk{}
		of := event.SpansOf(event.Span{Term: term, From: 1 + random.Uint32N(100), To: 200}, event.Span{Term: term, From: 210, To: 20 * pageSize})
		var all, care, careOfOne []byte
		var marks uint64
		var ours []event.Entry
		for _, e := range s.entries {
			if !of.Has(e.Position) || e.Body == nil || len(e.Body) > longestBody || e.Entities[0] != patient(0) && e.Entities[0] != patient(1) {
				continue
			}
			if ours, all = append(ours, e), e.Append(all); e.Kind == "note" {
				continue
			}
			if care, marks = e.Append(care), marks+wire.CareMark(&e.Event, e.Entities[0]); e.Entities[0] == patient(1) {
				careOfOne = e.Append(careOfOne)
			}
		}
		for _, c := range []struct {
			ask  wire.AskNews
			want []byte
		}{
			{wire.AskNews{Of: of, Detail: wire.Everything}, all},
			{wire.AskNews{Of: of, Detail: wire.CareOnly}, care},
			{wire.AskNews{Of: of, Detail: wire.CareOnly, Charts: []event.Entity{patient(1)}}, careOfOne},
		} {
			if got, _ := s.fetch(t, d, c.ask); !bytes.Equal(got, c.want) {
				t.Fatalf("seed %d: detail %d of %v brings %d bytes, want %d", seed, c.ask.Detail, c.ask.Charts, len(got), len(c.want))
			}
		}
		_, outlines := s.fetch(t, d, wire.AskNews{Of: of})
		counted := 0
		for _, outline := range outlines {
			for _, group := range outline.Groups {
				marks -= group.Care
				for _, o := range group.Charts {
					counted += o.Numbers.Len()
				}
			}
		}
		for _, e := range s.entries {
			named := slices.ContainsFunc(outlines, func(o wire.Outline) bool { return o.Writes.Has(wire.ShortID(e.ID)) })
			isCare := e.Kind != "note" && slices.ContainsFunc(ours, func(other event.Entry) bool { return other.ID == e.ID })
			if named && !of.Has(e.Position) || isCare && !named {
				t.Fatalf("seed %d: the write at %v is named: %v", seed, e.Position, named)
			}
		}
		if marks != 0 || counted != len(ours) {
			t.Fatalf("seed %d: the outlines count %d entries of %d, and their marks are out by %d", seed, counted, len(ours), marks)
		}
	}
}

func TestAPartIsReadOnceForAWardAndThenForgotten(t *testing.T) {
	s, d := newSite(rand.New(rand.NewPCG(1, 0)), 2*pageSize), &Desk{}
	for range 30 {
		s.fetch(t, d, wire.AskNews{Of: s.List.Header.Held})
		s.fetch(t, d, wire.AskNews{Of: s.List.Header.Held, Detail: wire.CareOnly})
	}
	if d.Tidy(keepFor + 1); s.reads != 2 || len(d.parts) > 0 {
		t.Errorf("two pages were read %d times, and %d parts are kept", s.reads, len(d.parts))
	}
	for from := range uint32(pageSize) {
		for to := range pageSize - from {
			d.Answer(0, s.Source, "A", &wire.AskNews{Of: event.Spans{{Term: term, From: from + 1, To: from + 1 + to}}})
		}
	}
	if len(d.parts) > partsKept {
		t.Errorf("%d parts are kept", len(d.parts))
	}
}

func TestChartsWithLittleCareShareASum(t *testing.T) {
	charts := outliner{}
	for n, records := range []int{0, 1, 2, 0, 3, 40, 1} {
		*charts.of(patient(n)) = chartSum{records: records, sum: uint64(records)}
	}
	var got []string
	for _, group := range charts.groups() {
		got = append(got, fmt.Sprint(len(group.Charts), " with ", group.Care))
	}
	if want := []string{"2 with 0", "3 with 6", "1 with 40", "1 with 1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAListBringsNewsOnlyIfThatIsShort(t *testing.T) {
	const positions = wire.FewPositions + 2*pageSize
	s := newSite(rand.New(rand.NewPCG(1, 0)), positions)
	upTo := func(last uint32) event.Spans { return event.Spans{{Term: term, From: 1, To: last}} }
	const none = wire.Everything + 1
	for name, c := range map[string]struct {
		had   event.Spans
		wish  wire.Following
		early bool
		want  wire.Detail
	}{
		"an ordinary day":          {had: upTo(positions - 9), wish: wire.Following{Posted: true}, want: wire.Everything},
		"an early list":            {had: upTo(positions - 9), wish: wire.Following{Posted: true}, early: true, want: wire.OutlineOnly},
		"notes are waiting":        {had: upTo(positions - 9), wish: wire.Following{Posted: true, CareFirst: true}, want: wire.OutlineOnly},
		"no posts":                 {had: upTo(positions - 9), early: true, want: wire.CareOnly},
		"a backlog":                {had: upTo(9), wish: wire.Following{Posted: true}, early: true, want: wire.OutlineOnly},
		"a backlog, and no posts":  {had: upTo(9), early: true, want: none},
		"a long absence":           {had: upTo(9), wish: wire.Following{Posted: true}, want: none},
		"a list that is not known": {wish: wire.Following{Posted: true}, early: true, want: none},
		"nothing new":              {had: upTo(positions), want: none},
		"only what was pending":    {had: upTo(positions), wish: wire.Following{Also: upTo(9)}, want: wire.Everything},
	} {
		if s.List.Limits = nil; c.early {
			s.List.Limits = &census.Limits{}
		}
		got := none
		if follow := new(Desk).Follow(0, s.Source, "A", c.had, c.wish); follow != nil {
			got = follow().Detail
		}
		if got != c.want {
			t.Errorf("%s: the detail is %d, want %d", name, got, c.want)
		}
	}
}
