package run

import (
	"bytes"
	"errors"
	"slices"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A Slice is the bodies of some whole chains of a page. A phone cuts it without asking, and the page's
// sealed heads prove it.
type Slice struct {
	Chains ChainSet
	Bodies []byte // of the entries that are not in Portion
	// Portion, if it is set, is some of the chains, coded apart so that they can be sent as they are. It has no
	// portion of its own.
	Portion *Slice
}

// MarshalCBOR gives an array of the chains and the bodies, and then of the portion's, if there is one.
func (s *Slice) MarshalCBOR() ([]byte, error) {
	fields := [][]byte{s.Chains, s.Bodies}
	if s.Portion != nil {
		fields = append(fields, s.Portion.Chains, s.Portion.Bodies)
	}
	return pack.Encode(fields), nil
}

// UnmarshalCBOR undoes MarshalCBOR.
func (s *Slice) UnmarshalCBOR(data []byte) error {
	var fields [][]byte
	if err := pack.Decode(data, &fields); err != nil {
		return err
	}
	if len(fields) != 2 && len(fields) != 4 {
		return event.ErrMalformed
	}
	*s = Slice{Chains: fields[0], Bodies: fields[1]}
	if len(fields) == 4 {
		s.Portion = &Slice{Chains: fields[2], Bodies: fields[3]}
	}
	return nil
}

// An Unfolded is a whole page that has been decoded, and is ready to be cut. Nothing changes it.
type Unfolded struct {
	Entries  []event.Entry
	run      Run // with its heads
	chains   *chains
	portions division
}

// Unfold decodes a whole page, and checks its chains against the seal.
func (r Run) Unfold() (*Unfolded, error) {
	entries, err := r.Open()
	if err != nil {
		return nil, err
	}
	u := &Unfolded{Entries: entries, chains: chainsOf(entries).omit(r.omitted())}
	u.portions = u.chains.divide()
	u.run, err = r.withHeads(u.chains)
	return u, err
}

// Cut keeps only some entities' charts and one author's writes. It codes that author's portion apart.
func (u *Unfolded) Cut(keep func(event.Entity) bool, author event.PhoneID) Run {
	c := u.chains
	set := c.pick(func(chain int) bool {
		if chain < c.entities {
			return keep(c.names[chain])
		}
		return c.authors[chain-c.entities] == author
	})
	portion := c.portionOf(u.portions[author], set)
	if portion.empty() {
		return u.run.sliceTo(c, set)
	}
	_, others := c.split(c.within(set), portion)
	r := u.run.Only(Index | Heads | Authors)
	r.Slice = &Slice{Chains: set, Bodies: c.omitted.encode(others, &r.Seal, codec.Best), Portion: r.slice(c, portion)}
	return r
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
	c, err := r.indexChains()
	if err != nil {
		return r, err
	}
	has := make([]bool, len(c.entries)) // the server has an entry if it has any whole chain that the entry is in
	for chain, members := range c.members {
		for _, i := range members {
			has[i] = has[i] || !lacking.has(chain)
		}
	}
	set := c.pick(func(chain int) (useful bool) {
		if r.Slice.Chains.has(chain) {
			for _, i := range c.members[chain] {
				useful = useful || !has[i]
				has[i] = true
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

// indexChains decodes the run's index alone.
func (r *Run) indexChains() (*chains, error) {
	entries, err := new(r.Only(Index)).Open()
	return chainsOf(entries), err
}

func (r Run) sliceTo(c *chains, set ChainSet) Run {
	if set.empty() {
		return r.Only(Index)
	}
	r = r.Only(Index | Heads | Authors)
	r.Slice = r.slice(c, set)
	return r
}

// slice codes the bodies of some chains.
func (r *Run) slice(c *chains, set ChainSet) *Slice {
	return &Slice{Chains: set, Bodies: c.omitted.encode(c.within(set), &r.Seal, codec.Best)}
}

// decodeSlice sets the bodies of the entries that are in the slice, and tells the chains of those that are left out.
func (r *Run) decodeSlice(c *chains, sliced []*event.Entry) error {
	omitted, _, err := r.Seal.splitOmissions(r.Slice.Bodies)
	if err != nil {
		return err
	}
	c.omit(omitted)
	portion := r.Slice.Portion
	if portion == nil {
		return r.Seal.decodeBodies(new(codec.Scratch), r.Slice.Bodies, slices.Clone(sliced))
	}
	// With two lists, the portion could give any body for an entry whose chain is checked by the other's digest.
	if again, _, _ := r.Seal.splitOmissions(portion.Bodies); !slices.Equal(omitted, again) {
		return errBadOmissions
	}
	inside, others := c.split(sliced, portion.Chains)
	if err := r.Seal.decodeBodies(new(codec.Scratch), portion.Bodies, inside); err != nil {
		return err
	}
	return r.Seal.decodeBodies(new(codec.Scratch), r.Slice.Bodies, others)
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
