package logbook

import (
	"cmp"
	"encoding/gob"
	"encoding/json"
	"io"
	"math"
	"slices"

	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/model/event"
)

// Save writes the book, the judge's record included, for Load.
func (b *Book) Save(w io.Writer) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := gob.NewEncoder(w).Encode(b.contents); err != nil {
		return err
	}
	return b.Judge.Save(w)
}

// A Reader does not read ahead of what it is asked for. A bufio.Reader is one.
type Reader interface {
	io.Reader
	io.ByteReader
}

// Load reads what Save wrote.
func Load(r Reader) (b *Book, err error) {
	b = New(0)
	if err := gob.NewDecoder(r).Decode(&b.contents); err != nil {
		return nil, err
	}
	for i, p := range b.Patients {
		b.patients[p.Entity] = int32(i + 1)
	}
	b.Judge, err = judge.LoadRecord(r)
	return b, err
}

// A historyLine gives the time of each state that a write was told, and leaves out the others.
type historyLine struct {
	Line     int32          `json:"line"`
	ID       event.ID       `json:"id"`
	Phone    int            `json:"phone"`
	T        float64        `json:"t"`
	Local    moment         `json:"local,omitzero"`
	Copied   moment         `json:"copied,omitzero"`
	Stamped  moment         `json:"stamped,omitzero"`
	Safe     moment         `json:"safe,omitzero"`
	Position event.Position `json:"position,omitzero"`
}

type moment float64

func momentOf(t float64) moment { return moment(math.Round(t*1000) / 1000) }

// IsZero has the encoder leave out a state that was never reached.
func (m moment) IsZero() bool { return float64(m) == Never }

// WriteHistory writes one line of JSON for each write, in the input's order.
func (b *Book) WriteHistory(out io.Writer) error {
	type place struct {
		boot    *Boot
		line, i int32
	}
	var order []place
	b.Each(func(boot *Boot) {
		for i, w := range boot.Writes {
			order = append(order, place{boot, w.Line, int32(i)})
		}
	})
	slices.SortFunc(order, func(p, q place) int { return cmp.Compare(p.line, q.line) })
	encoder := json.NewEncoder(out)
	for _, p := range order {
		w := p.boot.Writes[p.i]
		if err := encoder.Encode(historyLine{
			Line: w.Line, ID: p.boot.ID(int(p.i)), Phone: p.boot.Phone, T: w.Due,
			Local: momentOf(w.Local), Copied: momentOf(w.Copied), Stamped: momentOf(w.Stamped), Safe: momentOf(w.Safe), Position: w.Position,
		}); err != nil {
			return err
		}
	}
	return nil
}
