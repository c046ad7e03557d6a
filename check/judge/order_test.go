package judge

import (
	"slices"
	"testing"

	"lifeboat/check/record"
)

func TestOnlyAnAPIWriteMayLoseAStampThatWasNotSafe(t *testing.T) {
	first := record.Position{Term: 1 << 32, Seq: 2}
	safe := record.Position{Term: 2 << 32, Seq: 2}
	later := record.Position{Term: 3 << 32, Seq: 2}
	for _, c := range []struct {
		author string
		ends   record.Position
		want   bool
	}{{"", first, true}, {"", safe, true}, {"", later, false}, {"a", first, true}, {"a", safe, false}} {
		w := &write{Sent: record.Sent{Author: c.author}, positions: []record.Position{first, safe}, safeAt: safe}
		if got := inPlace(w, c.ends); got != c.want {
			t.Errorf("by %q, ending at %v: %v", c.author, c.ends, got)
		}
	}
}

func TestAnAPIWriteIsHeldToAFirstStampThatHasSurvived(t *testing.T) {
	first := record.Position{Term: 1 << 32, Seq: 2}
	safe := record.Position{Term: 2 << 32, Seq: 2}
	for _, c := range []struct {
		name   string
		state  string
		other  uint32 // the position of another event in the first term
		ends   record.Position
		broken bool
	}{
		{"back at its first place", record.Whole, 3, first, false},
		{"passed over", record.Whole, 3, safe, true},
		{"its term ends before it", record.Whole, 1, safe, false},
		{"it may be in a gap", record.Gaps, 3, safe, false},
	} {
		lines := []*record.Line{{ID: "other", Position: record.Position{Term: first.Term, Seq: c.other}}, {ID: "twice", Position: c.ends}}
		h := &history{
			writes: []*write{{ids: []string{"twice"}, positions: []record.Position{first, safe}, safeAt: safe}},
			views:  []view{{View: &record.View{Source: record.Export, State: c.state, Lines: lines}}},
		}
		v := &Verdict{Claims: map[Claim]*Tally{}}
		if judgeFirstStamps(h, v); (len(v.Broken()) > 0) != c.broken {
			t.Errorf("%s: %v", c.name, v.Broken())
		}
	}
}

func TestAnEventMayBeEarlyBeforeAHoleOnlyAsItIsAtTheEnd(t *testing.T) {
	for _, c := range []struct {
		state                string
		earlyAtEnd, rightful bool
	}{{record.Rebuilding, true, true}, {record.Rebuilding, false, false}, {record.CaughtUp, true, false}} {
		d := newDay()
		d.export.State = c.state
		d.export.Lines[0].Position.Term++ // its first stamp is lost, so it belongs just before its phone's next event
		d.ending.Lines[0].Position.Term++
		drop(d.export, 1) // whose body has yet to come
		if !c.earlyAtEnd {
			d.ending.Lines = append(d.ending.Lines[1:], d.ending.Lines[0])
		}
		if broken := d.judge().Broken(); slices.Contains(broken, positionOrder) == c.rightful {
			t.Errorf("%+v broke %v", c, broken)
		}
	}
}
