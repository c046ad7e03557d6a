package event_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

func TestALineHasRoomForTheLargestBodyAndTheLongestEscapedNames(t *testing.T) {
	name := func(n int) string { return fmt.Sprintf(`"%s\u%04x"`, strings.Repeat(`\u0041`, event.MaxName-1), 'A'+n) }
	var also []string
	for n := 1; n < event.MaxEntities; n++ {
		also = append(also, fmt.Sprintf(`{"type": %s, "key": %s}`, name(0), name(n)))
	}
	const body = `{}`
	line := fmt.Sprintf(`{"type": %[1]s, "key": %[1]s, "kind": %[1]s, "form": %[1]s, "also": [%s], "body": %s}`, name(0), strings.Join(also, ", "), body)
	if w, err := event.ParseWrite([]byte(line)); err != nil || len(w.Entities) != event.MaxEntities {
		t.Fatalf("it names %d charts: %v", len(w.Entities), err)
	}
	if longest := len(line) - len(body) + event.MaxPicture; longest > event.MaxLine {
		t.Errorf("a write within every limit can take %d bytes, and a line may have %d", longest, event.MaxLine)
	}
}
