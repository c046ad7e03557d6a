package sendqueue

import "sync"

// A Pool bounds what waits in all of some queues together. When they have more than its limit, the peer that is furthest
// behind is cut off. Its methods are safe on any goroutine.
type Pool struct {
	limit int

	mu    sync.Mutex
	bytes map[*Queue]int // of the queues that have any
	total int
}

// NewPool returns a pool of so many bytes.
func NewPool(limit int) *Pool { return &Pool{limit: limit, bytes: map[*Queue]int{}} }

// New returns an empty queue that is in the pool.
func (p *Pool) New(sink Sink) *Queue { return &Queue{sink: sink, limit: Limit, pool: p} }

// note is told how many bytes a queue has now. The pool may be nil.
func (p *Pool) note(q *Queue, bytes int) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.total += bytes - p.bytes[q]
	if p.bytes[q] = bytes; bytes == 0 {
		delete(p.bytes, q)
	}
}

// relieve follows a queue's growth. The caller must hold no queue's lock. The pool may be nil.
func (p *Pool) relieve(grown *Queue) {
	for q := p.excess(grown); q != nil; q = p.excess(grown) {
		q.Abandon()
	}
}

// excess is the longest queue if the pool is too full, or else nil. Among equals it is the one that has just grown, so that in
// a crowd those who came first are served to the end.
func (p *Pool) excess(grown *Queue) *Queue {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.total <= p.limit {
		return nil
	}
	longest := grown
	for q, bytes := range p.bytes {
		if bytes > p.bytes[longest] {
			longest = q
		}
	}
	return longest
}
