package server

import (
	"testing"

	"lifeboat/internal/format/census"
)

func TestFewerListsAreKeptWhenTheyAreLong(t *testing.T) {
	for lines, want := range map[int]int{0: listsKept, 2000: listsKept, 62_000: 8, 600_000: 2} {
		var l listing
		list := &census.List{Lines: make([]census.Line, lines)}
		for range 2 * listsKept {
			l.keep(list)
		}
		if len(l.lists) != want {
			t.Errorf("of lists with %d lines, %d are kept", lines, len(l.lists))
		}
	}
}
