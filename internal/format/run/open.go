package run

import (
	"bytes"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
)

// Open decodes a verified run. An entry's Body is nil where the run does not hold it.
func (r *Run) Open() ([]event.Entry, error) { return r.OpenIn(new(Scratch)) }

// A Scratch is memory to open one run after another in. The zero value is ready.
type Scratch struct {
	parts [restPart + 1]codec.Scratch
	group []*event.Entry
}

// OpenIn is like Open, but the entries and their bodies last only until the scratch memory is next used.
func (r *Run) OpenIn(scratch *Scratch) ([]event.Entry, error) {
	span := r.Seal.Span()
	entries, err := scratch.parts[indexPart].DecodeIndex(r.Data[indexPart], span.First(), span.Len())
	if err == nil {
		err = r.OpenBodies(scratch, entries)
	}
	if err == nil && r.Slice != nil {
		c := chainsOf(entries)
		err = r.openSlice(c, c.within(r.Slice.Chains))
	}
	if err != nil {
		return nil, forged(r, err)
	}
	return entries, nil
}

// OpenBodies decodes the run's parts of bodies into its entries, for a caller who has had those from its index before.
func (r *Run) OpenBodies(scratch *Scratch, entries []event.Entry) (err error) {
	for _, place := range []int{essentialPart, restPart} {
		if err != nil || len(r.Data[place]) == 0 {
			continue
		}
		scratch.group = ofPart(scratch.group, entries, place)
		if place == restPart {
			err = r.Seal.decodeBodies(&scratch.parts[place], r.Data[place], scratch.group)
		} else {
			err = scratch.parts[place].DecodeBodies(r.Data[place], scratch.group, MaxBodies)
		}
	}
	return err
}

// Audit is the deepest check of a run: its seal, its parts, and every chain whose entries it holds.
func (r *Run) Audit(keys Sealers) error {
	if err := r.Verify(keys); err != nil {
		return err
	}
	return r.CheckChains()
}

// CheckChains decodes a run, and checks every chain whose entries it holds.
func (r *Run) CheckChains() error {
	entries, err := r.Open()
	if err != nil || !r.Parts().Has(Whole|Paged) {
		return err
	}
	_, err = r.withHeads(chainsOf(entries).omit(r.omitted()))
	return err
}

// withHeads recomputes a whole page's heads, which never cross the air with it, and checks them against the seal.
func (r Run) withHeads(c *chains) (Run, error) {
	r.Data[headsPart], r.Data[authorsPart] = c.heads(Page)
	return r, r.CheckParts()
}

// CheckAuthors compares each author's chain with its sealed head. The entries must be the run's own, from first to last.
// It returns the positions in the chains that match, and in those that do not. A chain that lacks a body is in neither.
func (r *Run) CheckAuthors(entries []event.Entry) (right, wrong []event.Position) {
	c := chainsOf(entries)
	for chain := c.entities; chain < len(c.members); chain++ {
		sealed := r.headOf(c, chain)
		if sealed == nil || !c.complete(chain) {
			continue
		}
		verdict := &wrong
		if bytes.Equal(sealed, c.head(chain)) {
			verdict = &right
		}
		for _, i := range c.members[chain] {
			*verdict = append(*verdict, entries[i].Position)
		}
	}
	return right, wrong
}
