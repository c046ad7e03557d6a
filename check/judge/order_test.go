package judge

import (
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
