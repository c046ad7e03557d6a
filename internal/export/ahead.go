package export

import (
	"io"
	"runtime"
	"sync"

	"lifeboat/internal/event"
)

// ahead is how many stretches are worked on at once. It leaves threads for live writes, and bounds the memory.
func ahead() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), 4) }

// inOrder runs work on several stretches of the history at once, and gives the results to use, one by one and in order.
func inOrder[T any](src Source, work func([]*event.Entry) T, use func(T) error) error {
	type result struct {
		value T
		err   error
	}
	stretches, err := src.Stretches()
	var running sync.WaitGroup
	defer running.Wait()
	var queue []chan result
	for ; err == nil && len(stretches)+len(queue) > 0; queue = queue[1:] {
		for ; len(stretches) > 0 && len(queue) <= ahead(); stretches = stretches[1:] {
			read, done := stretches[0], make(chan result, 1)
			queue = append(queue, done)
			running.Go(func() {
				entries, err := read()
				done <- result{work(entries), err}
			})
		}
		next := <-queue[0]
		if err = next.err; err == nil {
			err = use(next.value)
		}
	}
	return err
}

// visitAll visits the history in order, on the caller's goroutine.
func visitAll(src Source, visit func(*event.Entry)) error {
	return inOrder(src, func(entries []*event.Entry) []*event.Entry { return entries }, func(entries []*event.Entry) error {
		for _, e := range entries {
			visit(e)
		}
		return nil
	})
}

// writeAll writes the history in order. It calls encode, which appends one entry's text, on several goroutines at once.
func writeAll(w io.Writer, src Source, encode func([]byte, *event.Entry) []byte) error {
	spare := make(chan []byte, ahead()+1)
	return inOrder(src, func(entries []*event.Entry) (text []byte) {
		select {
		case text = <-spare:
		default:
		}
		for _, e := range entries {
			text = encode(text, e)
		}
		return text
	}, func(text []byte) error {
		_, err := w.Write(text)
		spare <- text[:0]
		return err
	})
}
