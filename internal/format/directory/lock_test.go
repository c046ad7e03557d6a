package directory_test

import (
	"testing"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

func TestALockedSnapshotOpensOnlyWithItsKey(t *testing.T) {
	signer, key := countingSigner(t), directory.Key{1}
	span := event.Span{Term: signer.Term, From: 1, To: 16}
	snapshot := &directory.Snapshot{Covers: event.Spans{span}, Ends: []int64{0}}
	snapshot.Add(event.Entity{Type: "patient", Key: "P-1"}, nil, directory.Carried{})
	stored := signer.Section(span, 0, snapshot) // as 0.5.0 made it
	signer.Key = &key
	locked := signer.Section(span, 0, snapshot)

	for name, c := range map[string]struct {
		parts  []directory.Part
		charts int
	}{
		"no key":      {[]directory.Part{locked}, 0},
		"another key": {directory.Key{2}.Unlock(locked), 0},
		"its key":     {key.Unlock(locked), 1},
		"an open one": {key.Unlock(stored), 1},
	} {
		if got := len(directory.Guide{}.With(c.parts).Snapshot().Charts); got != c.charts {
			t.Errorf("%s gives %d charts", name, got)
		}
	}
}
