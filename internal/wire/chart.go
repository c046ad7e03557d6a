package wire

import (
	"bytes"
	"compress/flate"
	"io"

	"lifeboat/internal/event"
)

// AskChart asks for the chart that staff have opened.
type AskChart struct {
	_      struct{} `cbor:",toarray"`
	Entity event.Entity
}

// Chart is the server's present view of one entity. It is for showing, and is not kept.
type Chart struct {
	_        struct{} `cbor:",toarray"`
	Entity   event.Entity
	Packed   []byte // canonical entries in history order, deflated
	Standing string
	MayLack  bool
	Seen     event.Spans // every entry of the entity at these positions is in the chart, with its body
	AsOf     int64       // Unix milliseconds
}

// MaxChart bounds a chart's canonical bytes.
const MaxChart = 16 << 20

// Pack sets the chart's entries.
func (c *Chart) Pack(entries []event.Entry) {
	var packed bytes.Buffer
	var canonical []byte
	for i := range entries {
		canonical = entries[i].Append(canonical)
	}
	// The level is valid and the writer is in memory, so nothing here can fail.
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	_, _ = w.Write(canonical)
	_ = w.Close()
	c.Packed = packed.Bytes()
}

// Entries unpacks the chart.
func (c *Chart) Entries() ([]event.Entry, error) {
	canonical, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(c.Packed)), MaxChart))
	if err != nil {
		return nil, err
	}
	return event.ReadEntries(nil, canonical)
}
