package wire

import (
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// AskChart asks for what a phone lacks of a chart. Sent alone, it is for one that staff have open.
type AskChart struct {
	_      struct{} `cbor:",toarray"`
	Entity event.Entity
	Have   census.Tally
	// Recent is how many of the newest entries are wanted beyond those that care needs. Zero asks only for what
	// another ward would need.
	Recent int
	// Unstamped is the events that the phone has on the chart without stamps.
	Unstamped Marks
}

// HasSome reports whether the phone has anything of the chart. All that it has of a patient who came in an outage is unstamped.
func (m *AskChart) HasSome() bool { return len(m.Have.Held) > 0 || len(m.Unstamped) > 0 }

// Chart is the server's present view of one entity, less what the phone said that it had. It is not a copy.
type Chart struct {
	_       struct{} `cbor:",toarray"`
	Entity  event.Entity
	Recent  int    // as it was asked for
	Packed  []byte // canonical entries, deflated: the history in order, and then its second stamps
	Coded   *Batch // the same, in place of Packed
	Seconds int    // how many of them are second stamps
	// Stamps stands for the rest of the history's entries, whose events the request named. It is nil if there are none.
	Stamps *Stamps
	// Tally is every entry that the chart stands for, whether it is here, was had already, or was left out as old.
	Tally    census.Tally
	Order    []event.Position // of the history, if an entry was stamped late, with the position that it goes ahead of
	Standing string
	MayLack  bool
	Through  event.Position // the last that the server knew of
	Cleared  event.Spans    // positions that can hide no entry of this chart, among them all such that are written off
	Sought   event.Spans    // as a report.Snapshot gives it
	Unsent   bool           // it may lack a write that never reached a server, whatever its standing
	// Early says that it has all that care needs, though its standing is that of a rebuild. Old routine entries may be absent.
	Early bool
	// Stands is set with Early. It is the counts in the chart's chain that the answer stands for, with those absent entries.
	Stands event.Spans
}

// MaxChart bounds a chart's canonical bytes. It has room for the largest picture.
const MaxChart = event.MaxPicture + 64<<10

// Pack sets the chart's entries.
func (c *Chart) Pack(entries []event.Entry) {
	var canonical []byte
	for i := range entries {
		canonical = entries[i].Append(canonical)
	}
	c.Packed = pack.Deflate(canonical)
}

// Squeeze is Pack for an answer in which air matters more than work.
func (c *Chart) Squeeze(entries []event.Entry) {
	const fewest, most, longestBody = 8, 4096, MaxBatchBodies / 4096
	unfit := func(e event.Entry) bool { return e.Body == nil || len(e.Body) > longestBody }
	if len(entries) < fewest || len(entries) > most || slices.ContainsFunc(entries, unfit) {
		c.Pack(entries)
		return
	}
	c.Coded = new(NewBatch(entries))
}

// Bytes is about how many the chart's entries take.
func (c *Chart) Bytes() int {
	if c.Coded != nil {
		return len(c.Coded.Index) + len(c.Coded.Bodies)
	}
	return len(c.Packed)
}

// Entries unpacks the chart.
func (c *Chart) Entries() ([]event.Entry, error) {
	if c.Coded != nil {
		return c.Coded.Entries()
	}
	canonical, err := pack.Inflate(c.Packed, MaxChart)
	if err != nil {
		return nil, err
	}
	return event.ReadEntries(nil, canonical)
}
