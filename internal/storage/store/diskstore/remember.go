package diskstore

import "bytes"

// remembered is the durable values of the keys that Options.Remember picks. Their users read them once, at a start, and
// so would never notice their loss, or put them again.
type remembered struct {
	picks  func(key string, bytes int) bool // nil until the log has been replayed, since that applies damaged values too
	values map[string][]byte
	bytes  int
}

func (r *remembered) offer(key string, value []byte) {
	if r.picks != nil && r.picks(key, r.bytes) {
		r.values[key] = bytes.Clone(value)
		r.bytes += len(value)
	}
}

func (r *remembered) drop(key string) {
	r.bytes -= len(r.values[key])
	delete(r.values, key)
}

// remember reads the picked values of a store that is being opened.
func (s *Store) remember(picks func(key string, bytes int) bool) {
	r := &s.index.remembered
	*r = remembered{picks: picks, values: map[string][]byte{}}
	for key, at := range s.index.places {
		if !picks(key, r.bytes) {
			continue
		}
		if value, err := s.read(key, at); err == nil { // its user is given any error
			r.offer(key, value)
		}
	}
}

func (s *Store) recall(key string) (value []byte, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	value, ok = s.index.remembered.values[key]
	return value, ok
}

// moveRemembered writes elsewhere the remembered records of a segment. The caller holds the writing lock.
func (s *Store) moveRemembered(seg *segment) error {
	var records []record
	for key, value := range s.index.remembered.values {
		if s.index.places[key].segment == seg {
			records = append(records, record{kindPut, key, value})
		}
	}
	if err := s.mend(); err != nil {
		return err
	}
	if seg == s.head {
		s.head = nil
	}
	return s.writeAll(records)
}
