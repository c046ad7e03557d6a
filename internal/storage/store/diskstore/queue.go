package diskstore

import "slices"

// A queue holds, in order, the changes that are visible and not yet durable. A delete waits in it as
// a tombstone with no span.
type queue struct {
	records []record
	latest  map[string]uint64 // each key's last change, counted from the first ever
	written uint64            // how many changes have left the queue
	lastPut uint64            // what written must reach for every put to be durable
	bytes   int64             // roughly, that the queued changes add or free
}

func (q *queue) push(r record, bytes int64) {
	if q.latest == nil {
		q.latest = map[string]uint64{}
	}
	q.latest[r.key] = q.written + uint64(len(q.records))
	q.records = append(q.records, r)
	q.bytes += bytes
	if r.kind == kindPut {
		q.lastPut = q.written + uint64(len(q.records))
	}
}

func (q *queue) find(key string) (record, bool) {
	n, ok := q.latest[key]
	if !ok {
		return record{}, false
	}
	return q.records[n-q.written], true
}

// pop drops the first n changes, which are now durable.
func (q *queue) pop(n int) {
	for _, r := range q.records[:n] {
		if q.latest[r.key] == q.written {
			delete(q.latest, r.key)
		}
		q.written++
		q.bytes -= r.size()
	}
	clear(q.records[:n])
	q.records = q.records[n:]
	if len(q.records) == 0 {
		*q = queue{written: q.written}
	}
}

// leadingDeletes returns the deletes that no unsynced put comes before.
func (q *queue) leadingDeletes() []record {
	if i := slices.IndexFunc(q.records, func(r record) bool { return r.kind == kindPut }); i >= 0 {
		return q.records[:i]
	}
	return q.records
}
