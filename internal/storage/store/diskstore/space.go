package diskstore

// Segments are a small share of the budget, so that the copy which compaction needs is small too.
const (
	segmentsPerBudget = 64
	minSegment        = 4 << 10
	maxSegment        = 4 << 20
	// worthMoving is the most that compaction will read for each byte that it frees.
	worthMoving = 24
	// livePercent is how much of the budget live records may take, if the folder is to stay within it.
	livePercent = 85
)

// SetBudget changes Options.Budget.
func (s *Store) SetBudget(bytes int64) {
	s.budget.Store(bytes)
	s.tidySoon()
}

// Size returns the bytes in the store's files, and the most there have been since it was opened.
func (s *Store) Size() (now, peak int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.size(), max(s.peak, s.size())
}

func (s *Store) size() int64 {
	return s.index.size + manifestSize(len(s.index.segments)) + s.index.newest.size() + s.index.vital.size() + s.index.spilled
}

func (s *Store) segmentSize() int64 {
	if budget := s.budget.Load(); budget > 0 {
		return min(max(budget/segmentsPerBudget, minSegment), maxSegment)
	}
	return maxSegment
}

// over reports whether adding some bytes would leave less than two segments of the budget: one for
// compaction's copy, and one for the unused ends of the file system's blocks.
func (s *Store) over(adding int64) bool {
	budget := s.budget.Load()
	return budget > 0 && s.size()+adding+2*s.segmentSize() > budget
}

// excess is the live bytes beyond those that the budget is for, as when a phone's outbox has passed it.
func (s *Store) excess() int64 {
	return max(0, s.index.live+s.index.spilled-s.budget.Load()*livePercent/100)
}

// makeRoom compacts until a write fits the budget and any excess, without which each sync of an overfull store would
// copy most of its log. It has work only if writes have outrun tidy.
// A compaction that fails must not stop the write.
func (s *Store) makeRoom(first int64) {
	for s.over(max(first, s.segmentSize()) - s.excess()) {
		if progress, err := s.compact(true); !progress || err != nil {
			return
		}
	}
}

// crowded reports whether space is worth some copying: the budget is near, or a third of the log is garbage.
func (s *Store) crowded() bool {
	segment := s.segmentSize()
	return s.over(2*segment) || s.index.size-s.index.live > max(s.index.live/2, 2*segment)
}

// victim picks the next segment to compact: a damaged one, one that is being purged, one that is all garbage,
// or if space is short, the one with the largest share of garbage. The caller holds both locks.
func (s *Store) victim(short bool) (best *segment) {
	bestShare := 1.0 / worthMoving
	for _, seg := range s.index.segments {
		if seg.emptied {
			continue
		}
		if seg.damaged || seg.purging {
			return seg
		}
		if !short && (seg.live > 0 || seg == s.head) {
			continue
		}
		garbage := s.index.garbage(seg)
		if garbage == seg.size && seg != s.head {
			return seg
		}
		if share := float64(garbage) / float64(max(seg.size, 1)); short && share > bestShare {
			best = seg
			bestShare = share
		}
	}
	return best
}

// tidySoon asks for one step of housekeeping, on a goroutine that ends with it.
func (s *Store) tidySoon() {
	if s.lock != nil && !s.tidying.Swap(true) {
		go s.tidy()
	}
}

// tidy writes the deletes that have piled up, or takes one short step of compaction, so that a Sync never
// waits long for it. It goes on while it makes progress. After an error, the next Sync starts it again.
func (s *Store) tidy() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.tidying.Store(false)
	deletes := s.dueDeletes()
	progress := len(deletes) > 0
	err := s.flush(deletes)
	if !progress {
		s.beginPurge()
		progress, err = s.compact(s.crowded())
	}
	s.saveSnapshot(snapshotEvery)
	if progress && err == nil {
		s.tidySoon()
	}
}

func (s *Store) dueDeletes() []record {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.queue.bytes < lazyBytes {
		return nil
	}
	return s.queue.leadingDeletes()
}
