package check

import (
	"math"
	"slices"
	"time"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

const forever = time.Duration(math.MaxInt64)

// A heldShare is the sound symbols of one block on one disk.
type heldShare struct {
	block share.Block
	count int
	since time.Duration // from when it has had at least so many
}

// KeepShare notes that some sound symbols are durable.
func (d *Disk) KeepShare(key string, block share.Block, count int) {
	if d.shares[key] != nil {
		return
	}
	held := &heldShare{block: block, count: count, since: d.record.now()}
	for _, longer := range d.shares {
		if longer.block == block && longer.count >= count {
			held.since = min(held.since, longer.since)
		}
	}
	d.shares[key] = held
	if page := block.Span.Page(); !slices.Contains(d.record.blocks[page], block) {
		d.record.blocks[page] = append(d.record.blocks[page], block)
	}
	d.longest[block] = held.longer(d.longest[block])
}

func (h *heldShare) longer(other *heldShare) *heldShare {
	if other != nil && other.count >= h.count {
		return other
	}
	return h
}

// ReleasedSymbols notes that a server has let the phone drop some of its symbols of some positions.
func (d *Disk) ReleasedSymbols(of event.Spans) { d.trimmable = d.trimmable.Union(of) }

// removeShare notes that symbols are gone. Unless that is excused, they must have been released, and what is left must be as safe as ever.
func (d *Disk) removeShare(key string, excused, replaced bool) {
	gone := d.shares[key]
	if gone == nil {
		return
	}
	delete(d.shares, key)
	delete(d.longest, gone.block)
	for _, left := range d.shares {
		if left.block == gone.block {
			d.longest[gone.block] = left.longer(d.longest[gone.block])
		}
	}
	if left := d.longest[gone.block]; left != nil && left.count >= gone.count {
		return
	}
	if !excused && !replaced && !d.trimmable.Covers(gone.block.Span) {
		d.record.Fail(finding(ErrLost, "%s has dropped symbols of %v with no release", d.Name, gone.block.Span))
	}
	if !excused && tallyOf(gone.block, d.record.disks, forever).without(nil, event.SafeCopies-1) >= 2*share.K {
		return // this block still passes every test, whichever two phones a write has lost, and no other has changed
	}
	for at := gone.block.Span.First(); at.Seq <= gone.block.Span.To; at.Seq++ {
		if w := d.record.stamps[at]; w != nil {
			if excused {
				w.lost[d.Enrolment] = true
			}
			d.record.checkCopies(w)
		}
	}
}

// A tally is how many symbols of one block each enrolment has. A clone's are its original's over again.
type tally map[event.PhoneID]int

func tallyOf(block share.Block, disks []*Disk, before time.Duration) tally {
	t := tally{}
	for _, d := range disks {
		if held := d.longest[block]; held != nil && held.since < before {
			t[d.Enrolment] = max(t[d.Enrolment], held.count)
		}
	}
	return t
}

// without is the symbols that are left when some enrolments are lost, and then so many of the largest shares.
func (t tally) without(lost []event.PhoneID, largest int) (symbols int) {
	var counts []int
	for phone, count := range t {
		if !slices.Contains(lost, phone) {
			counts = append(counts, count)
		}
	}
	slices.Sort(counts)
	for _, count := range counts[:max(0, len(counts)-largest)] {
		symbols += count
	}
	return symbols
}

// Sealed notes what a whole run decodes to. Its symbols cannot return a body that it leaves out.
func (r *Record) Sealed(seal uint64, entries []event.Entry) {
	var leftOut event.Spans
	for i := range entries {
		if entries[i].Body == nil {
			leftOut = leftOut.Extend(entries[i].Position.Span())
		}
	}
	r.leftOut[seal] = leftOut
}

// codings lists the ways in which symbols could return a write's body from a position outside a set. Each is the
// blocks that must all decode.
func (r *Record) codings(w *write, outside event.Spans) (ways [][]share.Block) {
	for _, at := range w.stamps {
		for _, block := range r.blocks[at.Page()] {
			if block.Layer == share.Rest || !block.Span.Covers(at.Span()) || outside.Overlaps(block.Span) || r.leftOut[block.Seal].Has(at) {
				continue
			}
			way := []share.Block{block}
			if block.Layer == share.Essentials && !event.NewReader(r.heads[at]).Entry().Essential {
				way = append(way, share.Block{Span: block.Span, Seal: block.Seal, Layer: share.Rest})
			}
			ways = append(ways, way)
		}
	}
	return ways
}

// A trial asks whether some disks' symbols return a write.
type trial struct {
	disks   []*Disk
	before  time.Duration // only symbols that have been held since before then count
	void    event.Spans   // positions that do not count
	lost    []event.PhoneID
	largest int // so many more enrolments are lost, the worst that could be
	symbols int // what each block must have left
}

func (r *Record) decodes(w *write, t trial) bool {
	return slices.ContainsFunc(r.codings(w, t.void), func(way []share.Block) bool {
		return !slices.ContainsFunc(way, func(block share.Block) bool {
			return tallyOf(block, t.disks, t.before).without(t.lost, t.largest) < t.symbols
		})
	})
}

// A Remnant is the right symbols at the start of a share that goes wrong later.
type Remnant struct {
	Of *Disk
	share.Item
}

// salvages reports whether a claim's symbols return a write, if each block may take one remnant besides the shares of
// undamaged disks. To find where several shares go wrong could take any number of tries, so that is not owed.
func (r *Record) salvages(w *write, c Claim) bool {
	if len(c.Remnants) == 0 {
		return false
	}
	honest := c.honest()
	undamaged := slices.DeleteFunc(slices.Clone(honest), func(d *Disk) bool { return d.Harmed() || d.spoiled })
	fails := func(block share.Block) bool {
		sound := tallyOf(block, undamaged, forever)
		most := 0
		for _, remnant := range c.Remnants {
			if remnant.Block == block && slices.Contains(honest, remnant.Of) {
				most = max(most, remnant.Count-sound[remnant.Of.Enrolment])
			}
		}
		return sound.without(nil, 0)+most < share.Enough
	}
	return slices.ContainsFunc(r.codings(w, c.Void), func(way []share.Block) bool { return !slices.ContainsFunc(way, fails) })
}

// plainHolders is the enrolments that have a write's body on some of the disks.
func plainHolders(w *write, disks []*Disk) (holders []event.PhoneID) {
	for _, d := range disks {
		if d.copies[w] != nil && !slices.Contains(holders, d.Enrolment) {
			holders = append(holders, d.Enrolment)
		}
	}
	return holders
}

// outlives reports whether some phones' disks would still give a write after the loss of any so many enrolments.
// To lose a write takes the loss of every plain copy, so those are the first to go.
func (r *Record) outlives(w *write, disks []*Disk, losses int) bool {
	holders := plainHolders(w, disks)
	if len(holders) > losses {
		return true
	}
	return r.decodes(w, trial{disks: disks, before: forever, lost: holders, largest: losses - len(holders), symbols: share.Enough})
}

// codedIndex is the positions that the disks' symbols can name between them.
func (r *Record) codedIndex(disks []*Disk) event.Spans {
	var spans []event.Span
	for _, blocks := range r.blocks {
		for _, block := range blocks {
			if block.Layer != share.Rest && tallyOf(block, disks, forever).without(nil, 0) >= share.Enough {
				spans = append(spans, block.Span)
			}
		}
	}
	return event.SpansOf(spans...)
}

// coded is the positions of which the disks have any symbol, and which they can therefore tell exist.
func coded(disks []*Disk) event.Spans {
	var spans []event.Span
	for _, d := range disks {
		for block := range d.longest {
			spans = append(spans, block.Span)
		}
	}
	return event.SpansOf(spans...)
}

// Coded is how many safe writes the disks hold in symbols, with too few plain copies to be safe without them.
func (r *Record) Coded(disks []*Disk) (writes int) {
	for _, w := range r.order {
		if w.state == event.Safe && len(plainHolders(w, disks)) < event.SafeCopies && r.outlives(w, disks, event.SafeCopies-1) {
			writes++
		}
	}
	return writes
}
