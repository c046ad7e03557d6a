package run

import (
	"bytes"
	"errors"
	"slices"

	"lifeboat/internal/codec"
	"lifeboat/internal/event"
)

// A Slice is the bodies of some whole chains of a page. A phone cuts it without asking, and the page's
// sealed heads prove it.
type Slice struct {
	_      struct{} `cbor:",toarray"`
	Chains ChainSet
	Bodies []byte
}

// An Unfolded is a whole page that has been decoded, and is ready to be cut. Nothing changes it.
type Unfolded struct {
	Entries []event.Entry
	run     Run // with its heads
	chains  *chains
}

// Unfold decodes a whole page, and checks its chains against the seal.
func (r Run) Unfold() (*Unfolded, error) {
	entries, err := r.Open()
	if err != nil {
		return nil, err
	}
	u := &Unfolded{Entries: entries, chains: chainsOf(entries).omit(r.omitted())}
	u.run, err = r.withHeads(u.chains)
	return u, err
}

// Cut keeps only some entities' charts and one author's writes.
func (u *Unfolded) Cut(keep func(event.Entity) bool, author event.PhoneID) Run {
	c := u.chains
	return u.run.sliceTo(c, c.pick(func(chain int) bool {
		if chain < c.entities {
			return keep(c.names[chain])
		}
		return c.authors[chain-c.entities] == author
	}))
}

// Narrow drops the chains of a slice that can be of no use to a server that lacks only the given ones.
// It leaves alone a slice that would shrink by under a twentieth, which is not worth coding again.
func (r Run) Narrow(lacking ChainSet) (Run, error) {
	if r.Slice == nil {
		return r, nil
	}
	if !r.Slice.Chains.overlaps(lacking) {
		return r.Only(Index), nil
	}
	entries, err := new(r.Only(Index)).Open()
	if err != nil {
		return r, err
	}
	c := chainsOf(entries)
	has := make([]bool, len(entries)) // the server has an entry if it has any whole chain that the entry is in
	for chain, members := range c.members {
		for _, i := range members {
			has[i] = has[i] || !lacking.has(chain)
		}
	}
	set := c.pick(func(chain int) (useful bool) {
		if r.Slice.Chains.has(chain) {
			for _, i := range c.members[chain] {
				useful, has[i] = useful || !has[i], true
			}
		}
		return useful
	})
	held := c.within(r.Slice.Chains)
	if 20*len(c.within(set)) > 19*len(held) {
		return r, nil
	}
	if err := r.decodeSlice(c, held); err != nil {
		return r, err
	}
	return r.sliceTo(c, set), nil
}

func (r Run) sliceTo(c *chains, set ChainSet) Run {
	entries := c.within(set)
	if len(entries) == 0 {
		return r.Only(Index)
	}
	r = r.Only(Index | Heads | Authors)
	r.Slice = &Slice{Chains: set, Bodies: c.omitted.encode(entries, &r.Seal, codec.Best)}
	return r
}

// decodeSlice sets the bodies of the entries that are in the slice, and tells the chains of those that are left out.
func (r *Run) decodeSlice(c *chains, sliced []*event.Entry) error {
	omitted, _, err := r.Seal.splitOmissions(r.Slice.Bodies)
	if err != nil {
		return err
	}
	c.omit(omitted)
	return r.Seal.decodeBodies(new(codec.Room), r.Slice.Bodies, slices.Clone(sliced))
}

// openSlice sets the bodies of the entries that are in the slice, and checks its chains.
func (r *Run) openSlice(c *chains, sliced []*event.Entry) error {
	for _, e := range sliced {
		e.Body = nil
		c.digests[e.Position.Seq-r.Seal.From] = event.Hash{}
	}
	if err := r.decodeSlice(c, sliced); err != nil {
		return err
	}
	for chain := range c.members {
		if r.Slice.Chains.has(chain) && !bytes.Equal(c.head(chain), r.headOf(c, chain)) {
			return errors.New("a chain does not match its sealed head")
		}
	}
	return nil
}
