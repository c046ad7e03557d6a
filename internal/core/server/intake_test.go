package server

import (
	"slices"
	"testing"

	"lifeboat/internal/format/wire"
)

// A host runs jobs in the order that it is given them, so each outbox that it has delays the next live receipt.
func TestAStormOfOutboxesIsUnpackedAFewAtATime(t *testing.T) {
	const outboxes, workers = 50, 2
	s := &Server{cfg: Config{Workers: workers}}
	for range outboxes {
		c := &session{Client: &holder{}}
		c.Fenced = true
		if err := s.onSubmit(c, &wire.Submit{Bodies: make([]byte, 2*quickBatchBytes)}, true); err != nil {
			t.Fatal(err)
		}
		state(c).batches = nil // as when a session ends, so that nothing is stamped
	}
	done := 0
	for s.unpackBatches(); len(s.out.Jobs) > 0; s.unpackBatches() {
		if len(s.out.Jobs) > workers {
			t.Fatalf("the host has %d jobs for %d workers", len(s.out.Jobs), workers)
		}
		s.out.Jobs[0]()()
		s.out.Jobs, done = slices.Delete(s.out.Jobs, 0, 1), done+1
	}
	if done != outboxes {
		t.Errorf("%d of %d outboxes were unpacked", done, outboxes)
	}
}
