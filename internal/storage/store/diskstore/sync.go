package diskstore

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
)

// ErrReadOnly is what Sync returns if a read-only store was given puts.
var ErrReadOnly = errors.New("the store is open for reading only")

// lazyBytes is how much may wait in the queue where nothing forces it out: deletes alone, or anything with NoSync.
const lazyBytes = 32 << 10

// Sync implements store.Store. Callers that overlap share one write.
func (s *Store) Sync() error {
	s.mu.RLock()
	target := s.queue.lastPut
	written := s.queue.written
	bytes := s.queue.bytes
	s.mu.RUnlock()
	switch {
	case target <= written:
		if bytes >= lazyBytes {
			s.tidySoon()
		}
		return nil
	case s.lock == nil:
		return ErrReadOnly
	case s.folder.noSync.Load() && bytes < lazyBytes:
		return nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if target <= s.queue.written {
		return nil
	}
	defer s.tidySoon()
	return s.flush(s.queued())
}

func (s *Store) queued() []record {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.queue.records
}

// flush writes changes from the front of the queue, a segment at a time, so that the deletes in a long
// queue can make room for the puts behind them.
func (s *Store) flush(records []record) error {
	for len(records) > 0 {
		s.makeRoom(records[0].size())
		n, err := s.write(records)
		if err != nil {
			return err
		}
		records = records[n:]
		s.mu.Lock()
		s.queue.pop(n)
		s.mu.Unlock()
	}
	return nil
}

// write makes durable as many of the records as fit in one segment, and says how many that was.
func (s *Store) write(records []record) (int, error) {
	if err := s.mend(); err != nil {
		return 0, err
	}
	seg := s.headFor(divider.size() + records[0].size())
	var lead []record
	if seg.size > 0 {
		lead = []record{divider}
	}
	taken := s.batch(seg, records)
	batch := slices.Concat(lead, taken)
	buf := make([]byte, 0, sizeOf(batch))
	for _, r := range batch {
		buf = appendRecord(buf, seg.salt, seg.size+int64(len(buf)), r)
	}
	if err := s.folder.extend(seg.name(), seg.size, buf); err != nil {
		s.torn = true
		_ = s.mend() // tried again before the next write
		return 0, err
	}
	s.commit(seg, batch)
	s.spill()
	_ = s.folder.overwrite(manifestName, encodeManifest(&s.index), true) // the records are durable even if this fails
	return len(taken), nil
}

// mend cuts off what a failed write may have left. After a failed fsync the system may call pages clean
// that never reached the disk, so those bytes are always written afresh.
func (s *Store) mend() error {
	if !s.torn {
		return nil
	}
	err := s.folder.cut(s.head.name(), s.head.size)
	if errors.Is(err, fs.ErrNotExist) {
		if s.head.size > 0 {
			s.report(s.head, fileMissing)
		}
		s.head = nil
		err = nil
	}
	s.torn = err != nil
	return err
}

// headFor returns a segment with room for a record. One that is larger than a segment gets its own.
func (s *Store) headFor(size int64) *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.head; h == nil || h.damaged || h.size > 0 && h.size+size > s.segmentSize() {
		s.number++
		s.head = &segment{label: label{number: s.number}}
		_, _ = rand.Read(s.head.salt[:]) // never fails
		s.index.segments = append(s.index.segments, s.head)
	}
	return s.head
}

// batch returns the first records that fit in seg, at least one, and gives each new tombstone its span.
func (s *Store) batch(seg *segment, records []record) (batch []record) {
	room := s.segmentSize() - seg.size - divider.size()
	put := map[string]bool{}
	for _, r := range records {
		if r.kind == kindPut {
			put[r.key] = true
		} else if r.value == nil {
			r.value = s.spanFor(r.key, seg, put[r.key]).bytes()
		}
		room -= r.size()
		if room < 0 && len(batch) > 0 {
			break
		}
		batch = append(batch, r)
	}
	return batch
}

func (s *Store) spanFor(key string, head *segment, putInHead bool) span {
	at, ok := s.index.places[key]
	switch {
	case !ok:
		return span{head.number, head.number}
	case putInHead:
		return span{at.since, head.number}
	}
	return span{at.since, at.segment.number}
}

func (s *Store) commit(seg *segment, batch []record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range batch {
		s.index.apply(seg, seg.size, r)
		seg.size += r.size()
		s.index.size += r.size()
	}
	s.peak = max(s.peak, s.size())
}

func sizeOf(records []record) (bytes int64) {
	for _, r := range records {
		bytes += r.size()
	}
	return bytes
}
