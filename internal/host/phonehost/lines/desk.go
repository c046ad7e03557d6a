// Package lines drives a phone with text: a line in for each write, and a line out for each state it reaches.
package lines

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"sync"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/outlet"
	"lifeboat/internal/model/event"
)

// Input waits, so that memory stays bounded, when this much of it is not on the disk, or this much output is unread.
const (
	maxUnflushed = 4 << 20
	maxUnread    = 64 << 20
)

// A Phone takes writes.
type Phone interface {
	Write(event.Write) (event.ID, error)
	Flush(context.Context) error
}

// A report is one line of output.
type report struct {
	Line     int            `json:"line"`
	ID       event.ID       `json:"id,omitzero"`
	State    event.State    `json:"state"`
	Position event.Position `json:"position,omitzero"`
	Reason   string         `json:"reason,omitzero"`
}

// A Desk matches the engine's notices to lines of input.
type Desk struct {
	// Refers, if set, gives the records that a body names.
	Refers func(kind string, body []byte) []event.ID

	out *outlet.Outlet
	log *slog.Logger

	mu    sync.Mutex
	lines map[event.ID][]int // more than one where a form was submitted again
}

// NewDesk returns a desk that prints to out. Notices of writes from an earlier run have no line, and are logged.
func NewDesk(out io.Writer, log *slog.Logger) *Desk {
	return &Desk{out: outlet.New(out), log: log, lines: map[event.ID][]int{}}
}

// Feed writes each line of in to the phone, until in or ctx ends. A bad line is refused, and the rest go on.
func (d *Desk) Feed(ctx context.Context, in io.Reader, p Phone) error {
	unflushed := 0
	for line, err := range Read(in) {
		if err != nil || ctx.Err() != nil {
			return err
		}
		d.take(line, p)
		d.out.Await(ctx, maxUnread)
		unflushed += len(line.Text)
		if unflushed >= maxUnflushed {
			unflushed = 0
			_ = p.Flush(ctx) // fails only when the phone is stopping
		}
	}
	return nil
}

func (d *Desk) take(line Line, p Phone) {
	w, err := line.Write()
	d.mu.Lock()
	defer d.mu.Unlock()
	var id event.ID
	if err == nil {
		if d.Refers != nil {
			w.Basis.Referred = d.Refers(w.Kind, w.Body)
		}
		id, err = p.Write(w)
	}
	if err != nil {
		d.print(report{Line: line.Number, State: event.Refused, Reason: err.Error()})
		return
	}
	d.lines[id] = append(d.lines[id], line.Number)
}

// Report prints the notices of one durable output.
func (d *Desk) Report(output phone.Output) {
	d.mu.Lock()
	defer d.mu.Unlock()
	earlier := map[event.State]int{}
	for _, n := range output.Notices {
		for _, number := range d.lines[n.ID] {
			d.print(report{Line: number, ID: n.ID, State: n.State, Position: n.Position, Reason: n.Reason})
		}
		switch {
		case d.lines[n.ID] == nil && n.State == event.Refused:
			d.log.Warn("a write from an earlier run was set aside", "id", n.ID, "reason", n.Reason)
		case d.lines[n.ID] == nil:
			earlier[n.State]++
		case n.State == event.Safe || n.State == event.Refused:
			delete(d.lines, n.ID)
		}
	}
	d.reportDamaged(output.Damaged)
	if earlier[event.Stamped]+earlier[event.Safe] > 0 {
		d.log.Info("writes from an earlier run", "stamped", earlier[event.Stamped], "safe", earlier[event.Safe])
	}
}

// Finish waits until all output has been written, or ctx has ended.
func (d *Desk) Finish(ctx context.Context) { d.out.Await(ctx, 0) }

func (d *Desk) print(r report) {
	_ = json.NewEncoder(d.out).Encode(r) // neither a report nor an outlet can fail
}
