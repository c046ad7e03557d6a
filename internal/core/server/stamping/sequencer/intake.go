package sequencer

import (
	"errors"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A batch with more packed bytes than this is unpacked off the server's thread.
const quickBatchBytes = 2 << 10

// ErrTooManyBatches is returned for a phone that breaks the protocol's limit.
var ErrTooManyBatches = errors.New("too many writes were sent without waiting for receipts")

// ErrNeedsBlob is the fault of a bare picture that cannot be judged until it has come whole. Its phone is not told of it.
var ErrNeedsBlob = errors.New("the picture has yet to follow")

// A Batch is one Submit on its way to being stamped.
type Batch struct {
	From  *clients.Session
	Asked bool // the server asked for it
	More  bool // the phone has another
	// MadeSince is when the phone is last known to have had no write to hand over, in Unix milliseconds, or zero.
	MadeSince int64

	// These are set once it is unpacked.
	Events []event.Event
	Faults []error // for each event, why it is not well formed
	Err    error   // why it could not be unpacked

	packed *wire.Submit
	ready  bool // the server's thread has been told that it is unpacked
}

// unpack may run on any goroutine.
func (b *Batch) unpack() *Batch {
	b.Events, b.Err = b.packed.Events()
	b.Faults = make([]error, len(b.Events))
	for i := range b.Events {
		b.Faults[i] = b.Events[i].CheckAhead()
	}
	return b
}

// fault is why one of the events cannot be stamped, if it cannot.
func (b *Batch) fault(i int) error {
	if b.Faults[i] == nil && b.Events[i].ID.Phone != b.From.Client.Member.Phone {
		return errors.New("the event is another phone's")
	}
	return b.Faults[i]
}

// An Intake is the batches that have come and are not yet stamped. The zero value is empty.
type Intake struct {
	batches   clients.Notes[*clients.Session, []*Batch] // in the order that they came
	packed    []*Batch                                  // the long ones that are waiting for a job
	unpacking int                                       // how many jobs are under way
}

// Add takes a session's writes, and unpacks them at once if they are few.
func (in *Intake) Add(c *clients.Session, m *wire.Submit, asked bool) error {
	if !c.MaySubmit() || c.Client.Mirror != nil {
		return nil // it was sent in an earlier term, and will come again
	}
	batches := in.batches.Of(c)
	if len(*batches) > wire.MaxUnanswered {
		return ErrTooManyBatches
	}
	b := &Batch{From: c, Asked: asked, More: m.More, packed: m}
	*batches = append(*batches, b)
	if len(m.Index)+len(m.Bodies) > quickBatchBytes {
		in.packed = append(in.packed, b)
		return nil
	}
	b.unpack()
	b.ready = true
	return nil
}

// Jobs returns the unpacking that can start, whose results must be given to Unpacked. Only as many are under way as the
// host has workers. A storm's would otherwise queue there, ahead of the indexes that live writes are waiting for.
func (in *Intake) Jobs(workers int) (jobs []func() *Batch) {
	for len(in.packed) > 0 && in.unpacking < workers {
		jobs = append(jobs, in.packed[0].unpack)
		in.packed = slices.Delete(in.packed, 0, 1)
		in.unpacking++
	}
	return jobs
}

// Unpacked takes the result of a job.
func (in *Intake) Unpacked(b *Batch) {
	in.unpacking--
	b.ready = true
}

// Next removes a session's first batch if that is ready to be stamped, and otherwise returns nil.
func (in *Intake) Next(c *clients.Session) *Batch {
	batches := in.batches.Of(c)
	if len(*batches) == 0 || !(*batches)[0].ready {
		return nil
	}
	b := (*batches)[0]
	*batches = slices.Delete(*batches, 0, 1) // which clears its place, so that its events can be freed
	return b
}

// Unpacking reports whether any long batch has yet to be unpacked.
func (in *Intake) Unpacking() bool { return len(in.packed)+in.unpacking > 0 }

// Holds reports whether any batch of a session's has yet to be stamped.
func (in *Intake) Holds(c *clients.Session) bool { return len(*in.batches.Of(c)) > 0 }

// Reset drops a session's batches, at the end of its connection or of the term. The phone sends them again.
func (in *Intake) Reset(c *clients.Session) { in.batches.Reset(c) }
