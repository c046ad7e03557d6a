package workload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"lifeboat/internal/model/event"
)

// File reads event lines for a site with the given number of phones. It stops at the first bad line, and names it.
// A byte-order mark, CRLF line ends and blank lines are accepted.
func File(path string, phones int) Source {
	return func(yield func(Event, error) bool) {
		f, err := os.Open(path)
		if err == nil {
			err = errors.Join(read(f, phones, yield), f.Close())
		}
		if err != nil {
			yield(Event{}, fmt.Errorf("events file %s: %w", path, err))
		}
	}
}

func read(r io.Reader, phones int, yield func(Event, error) bool) error {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 1<<16), event.MaxLine)
	number := 1
	last := math.Inf(-1)
	for ; lines.Scan(); number++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		e, err := parse(bytes.Clone(text), phones, last)
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		e.Line = number
		last = e.T
		if !yield(e, nil) {
			return nil
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: longer than the limit of %d bytes", number, event.MaxLine)
	}
	return lines.Err()
}

func parse(text []byte, phones int, earliest float64) (Event, error) {
	if bytes.HasPrefix(text, []byte("\xfd7zXZ")) {
		return Event{}, errors.New("the file is compressed; unpack it with xz -d first")
	}
	write, err := event.ParseWrite(text)
	if err != nil {
		return Event{}, err
	}
	var when struct {
		Phone *int     `json:"phone"`
		T     *float64 `json:"t"`
	}
	switch err := json.Unmarshal(text, &when); {
	case err != nil || when.Phone == nil || when.T == nil:
		return Event{}, errors.New(`it needs "phone" (a whole number) and "t" (seconds)`)
	case *when.Phone < 0 || *when.Phone >= phones:
		return Event{}, fmt.Errorf("it is by phone %d, but the scenario has phones 0 to %d", *when.Phone, phones-1)
	case *when.T < earliest:
		return Event{}, fmt.Errorf("t is %v, after a line at %v; lines must be in time order", *when.T, earliest)
	}
	write.Form = "" // like any other extra field: each line is a write of its own
	return Event{Phone: *when.Phone, T: *when.T, Write: write, Text: text}, nil
}
