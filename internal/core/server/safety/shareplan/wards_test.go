package shareplan

import (
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

func TestALargeBodysCopiesAreNotAllInOneWard(t *testing.T) {
	var takers []Taker
	for i, ward := range []string{"a", "a", "a", "a", "b"} {
		takers = append(takers, Taker{Left: int64(1000 - i), Free: 1000, Ward: ward})
	}
	if got := Place(Large{Span: event.Span{Term: 1, From: 1, To: 1}, Size: 100}, takers); !slices.Equal(got, []int{0, 1, 4}) {
		t.Errorf("got %v", got)
	}
}
