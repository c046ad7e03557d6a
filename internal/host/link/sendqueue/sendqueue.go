// Package sendqueue stands between deciding code, which must never wait, and a link, which may hang.
package sendqueue

import (
	"sync"
	"time"
)

// A Sink is the sending half of a link. Close must end a Write that is under way, and must not wait.
type Sink interface {
	Write(messages ...[]byte) error
	Close() error
}

// Limit is how many bytes may wait for one peer. A peer that falls further behind is cut off.
const Limit = 32 << 20

// A Queue writes messages to its sink in order. It has a goroutine only while it has something to write.
type Queue struct {
	sink  Sink
	limit int
	pool  *Pool // may be nil

	mu      sync.Mutex
	waiting [][]byte
	bytes   int // of those, and of the messages that are being written
	writing bool
	ended   bool
	timer   *time.Timer // set while what is waiting has been put off
}

// New returns an empty queue.
func New(sink Sink) *Queue { return NewLimited(sink, Limit) }

// NewLimited is New with another limit.
func NewLimited(sink Sink, limit int) *Queue { return &Queue{sink: sink, limit: limit} }

// Send queues some messages, and returns at once. If they cannot be delivered, the sink is closed.
func (q *Queue) Send(messages ...[]byte) { q.SendWithin(0, messages...) }

// SendWithin is Send, but the messages may wait so long for later ones, and then share their packets.
func (q *Queue) SendWithin(wait time.Duration, messages ...[]byte) {
	defer q.pool.relieve(q)
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.ended, len(messages) == 0:
	case q.bytes+size(messages) > q.limit:
		q.abandon()
	default:
		q.waiting = append(q.waiting, messages...)
		q.setBytes(q.bytes + size(messages))
		if wait == 0 {
			q.startWriting()
		} else if q.timer == nil && !q.writing {
			q.timer = time.AfterFunc(wait, q.flush)
		}
	}
}

func (q *Queue) setBytes(bytes int) {
	q.bytes = bytes
	q.pool.note(q, bytes)
}

func (q *Queue) flush() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.startWriting()
}

func (q *Queue) startWriting() {
	if q.timer != nil {
		q.timer.Stop()
		q.timer = nil
	}
	if !q.writing && len(q.waiting) > 0 {
		q.writing = true
		go q.write()
	}
}

func size(messages [][]byte) (bytes int) {
	for _, message := range messages {
		bytes += len(message)
	}
	return bytes
}

// End closes the sink once all that is queued has been written. Later messages are dropped.
func (q *Queue) End() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.ended = true
	if q.startWriting(); !q.writing {
		q.sink.Close()
	}
}

// Abandon drops all that is queued, and closes the sink.
func (q *Queue) Abandon() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.abandon()
}

func (q *Queue) abandon() {
	q.waiting = nil
	q.setBytes(0)
	q.ended = true
	q.sink.Close()
}

func (q *Queue) write() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 {
		messages := q.waiting
		q.waiting = nil
		q.mu.Unlock()
		err := q.sink.Write(messages...)
		q.mu.Lock()
		q.setBytes(max(0, q.bytes-size(messages))) // it has none if it was abandoned meanwhile
		if err != nil {
			q.abandon()
		}
	}
	q.writing = false
	if q.ended {
		q.sink.Close()
	}
}
