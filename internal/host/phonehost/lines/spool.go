package lines

import (
	"context"
	"io"
	"sync"
	"time"

	"lifeboat/internal/host/wake"
)

// A spool is a writer that never waits, so that a slow reader of the phone's output cannot hold up its syncing.
type spool struct {
	out io.Writer

	mu        sync.Mutex
	waiting   []byte
	unwritten int // waiting, or being written
}

func (s *spool) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unwritten == 0 && len(p) > 0 {
		go s.empty()
	}
	s.waiting = append(s.waiting, p...)
	s.unwritten += len(p)
	return len(p), nil
}

func (s *spool) empty() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.unwritten > 0 {
		batch := s.waiting
		s.waiting = nil
		s.mu.Unlock()
		_, _ = s.out.Write(batch) // with nobody to tell, the phone still has its work to do
		s.mu.Lock()
		s.unwritten -= len(batch)
	}
}

// await returns once at most limit bytes are unwritten, or ctx has ended.
func (s *spool) await(ctx context.Context, limit int) {
	for s.size() > limit && ctx.Err() == nil {
		wake.After(ctx, time.Millisecond)
	}
}

func (s *spool) size() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unwritten
}
