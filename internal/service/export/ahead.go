package export

import (
	"io"
	"runtime"
	"slices"
	"sync"

	"lifeboat/internal/model/contain"
	"lifeboat/internal/model/event"
)

// piece is how many entries are encoded at a time. A whole page's FHIR would be 40 MB.
const piece = 1024

// ahead is how many jobs run beyond the one that is awaited. It leaves threads for live writes, and bounds the memory.
func ahead() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), 4) }

// inOrder runs several jobs at once, and gives their results to use, one by one and in order.
func inOrder[T any](jobs []func() (T, error), use func(T) error) (err error) {
	type result struct {
		value T
		err   error
	}
	var running sync.WaitGroup
	defer running.Wait()
	var queue []chan result
	for ; err == nil && len(jobs)+len(queue) > 0; queue = queue[1:] {
		for ; len(jobs) > 0 && len(queue) <= ahead(); jobs = jobs[1:] {
			job := jobs[0]
			done := make(chan result, 1)
			queue = append(queue, done)
			running.Go(func() {
				var r result
				defer func() { done <- r }()
				defer contain.Panic(&r.err)
				r.value, r.err = job()
			})
		}
		next := <-queue[0]
		if err = next.err; err == nil {
			err = use(next.value)
		}
	}
	return err
}

// eachStretch gives the history to use, in order, on the caller's goroutine.
func eachStretch(src Source, use func([]*event.Entry) error) error {
	stretches, err := src.Stretches()
	if err != nil {
		return err
	}
	return inOrder(stretches, func(entries []*event.Entry) (err error) {
		for err == nil && len(entries) > 0 {
			n := onFewCharts(entries)
			err, entries = use(entries[:n]), entries[n:]
		}
		return err
	})
}

// onFewCharts is how many of the first entries can be dealt with together. All their charts are then in memory at once.
func onFewCharts(entries []*event.Entry) int {
	const mostCharts = 8192
	charts := map[event.Entity]bool{}
	for n, e := range entries {
		if len(charts) >= mostCharts {
			return n
		}
		for _, entity := range e.Entities {
			charts[entity] = true
		}
	}
	return len(entries)
}

// An encoder appends one entry's text. It is called on several goroutines at once.
type encoder func([]byte, *event.Entry) []byte

// writeAll writes the history in order. It asks for an encoder of each stretch.
func writeAll(w io.Writer, src Source, prepare func([]*event.Entry) (encoder, error)) error {
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	return eachStretch(src, func(entries []*event.Entry) error {
		encode, err := prepare(entries)
		if err != nil {
			return err
		}
		var jobs []func() (*[]byte, error)
		for some := range slices.Chunk(entries, piece) {
			jobs = append(jobs, func() (*[]byte, error) {
				text := buffers.Get().(*[]byte)
				for _, e := range some {
					*text = encode(*text, e)
				}
				return text, nil
			})
		}
		return inOrder(jobs, func(text *[]byte) error {
			_, err := w.Write(*text)
			*text = (*text)[:0]
			buffers.Put(text)
			return err
		})
	})
}
