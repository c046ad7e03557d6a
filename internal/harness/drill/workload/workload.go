// Package workload supplies the writes that a drill plays: from a seeded generator, or from a file of event lines.
package workload

import (
	"bufio"
	"io"
	"iter"
	"strconv"

	"lifeboat/internal/model/event"
)

// An Event is one write, with who makes it and when. It owns its memory.
type Event struct {
	Line  int     // from 1; in a file, the file's own line number
	Phone int     // from 0
	T     float64 // seconds; negative is history
	Write event.Write
	Text  []byte // the whole line, without its line break
}

// A Source yields events in time order, holding none of them. Ranging over it again yields the same events.
type Source = iter.Seq2[Event, error]

// WardName is what invitations and register bodies call ward n.
func WardName(n int) string { return "ward-" + strconv.Itoa(n) }

// Filter yields the events that keep accepts.
func Filter(src Source, keep func(Event) bool) Source {
	return func(yield func(Event, error) bool) {
		for e, err := range src {
			if (err != nil || keep(e)) && !yield(e, err) {
				return
			}
		}
	}
}

// Dump writes the events' lines in the form that File reads.
func Dump(w io.Writer, src Source) error {
	out := bufio.NewWriterSize(w, 1<<16)
	for e, err := range src {
		if err != nil {
			return err
		}
		_, _ = out.Write(e.Text) // a bufio.Writer repeats its error at the next call
		if err := out.WriteByte('\n'); err != nil {
			return err
		}
	}
	return out.Flush()
}
