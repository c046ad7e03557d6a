package run

import (
	"fmt"
	"slices"

	"lifeboat/internal/model/event"
)

// An Assembly puts a page together from its slices. It decodes the index once, so each slice costs only as much as
// its own entries.
type Assembly struct {
	// Entries is the page's, with the bodies that its slices have given.
	Entries []event.Entry

	seal       uint64
	chains     *chains
	portions   division
	held       []bool // for each entry, whether its body is here or with the caller
	lacking    ChainSet
	essentials bool // that part has been decoded
}

// Assemble starts on the page of a verified run, some of whose bodies the caller holds already. It adds no slice.
func (r *Run) Assemble(held event.Spans) (*Assembly, error) {
	c, err := r.indexChains()
	if err != nil {
		return nil, err
	}
	a := &Assembly{Entries: c.entries, seal: r.Seal.ID(), chains: c, portions: c.divide(), held: make([]bool, len(c.entries))}
	for _, span := range held.Within(r.Seal.Span()) {
		for seq := span.From; seq <= span.To; seq++ {
			a.held[seq-r.Seal.From] = true
		}
	}
	a.lacking = a.chains.pick(func(int) bool { return true })
	return a, nil
}

// Seal is the id of the seal whose slices can be added.
func (a *Assembly) Seal() uint64 { return a.seal }

// Span is the positions of the entries.
func (a *Assembly) Span() event.Span {
	span := a.Entries[0].Position.Span()
	span.To += uint32(len(a.Entries) - 1)
	return span
}

// Add checks a slice against its sealed heads, and takes its bodies. One that fails changes nothing.
func (a *Assembly) Add(r *Run) error {
	if len(r.Data[essentialPart]) > 0 && !a.essentials {
		group := ofPart(nil, a.Entries, essentialPart)
		if err := a.take(group, func() error { return r.OpenBodies(new(Scratch), a.Entries) }); err != nil {
			return forged(r, err)
		}
		a.essentials = true
	}
	sliced := a.chains.within(r.Slice.Chains)
	if err := a.take(sliced, func() error { return r.openSlice(a.chains, sliced) }); err != nil {
		return forged(r, err)
	}
	return nil
}

// take has some entries' bodies decoded. Those that were there before stay, whether that works or not.
func (a *Assembly) take(entries []*event.Entry, decode func() error) error {
	before := make([][]byte, len(entries))
	for i, e := range entries {
		before[i] = e.Body
	}
	err := decode()
	for i, e := range entries {
		if err != nil || before[i] != nil {
			e.Body = before[i]
		}
		if e.Body != nil {
			a.held[e.Position.Seq-a.Entries[0].Position.Seq] = true
		}
	}
	return err
}

// Lacking is the chains that miss a body.
func (a *Assembly) Lacking() ChainSet {
	isMissing := func(entry int) bool { return !a.held[entry] }
	a.lacking = a.chains.pick(func(chain int) bool {
		return a.lacking.has(chain) && slices.ContainsFunc(a.chains.members[chain], isMissing)
	})
	return a.lacking
}

// A Shortage is the bodies that a page misses, by the phones that are likely to have them. Neither map has a zero.
type Shortage struct {
	// ByAuthor is how many of each author's are missing.
	ByAuthor map[event.PhoneID]int
	// Portions is the entries in each portion of which most are missing.
	Portions map[event.PhoneID]int
	Total    int
}

// Shortage counts the bodies that are missing.
func (a *Assembly) Shortage() *Shortage {
	s := &Shortage{ByAuthor: map[event.PhoneID]int{}, Portions: map[event.PhoneID]int{}}
	for i, author := range a.chains.authors {
		if n := a.missingIn(a.chains.entities + i); n > 0 {
			s.ByAuthor[author] = n
			s.Total += n
		}
	}
	for author, portion := range a.portions {
		var size, missing int
		for _, chain := range portion {
			size += len(a.chains.members[chain])
			missing += a.missingIn(chain)
		}
		if 2*missing > size {
			s.Portions[author] = size
		}
	}
	return s
}

func (a *Assembly) missingIn(chain int) (n int) {
	if !a.lacking.has(chain) {
		return 0
	}
	for _, entry := range a.chains.members[chain] {
		if !a.held[entry] {
			n++
		}
	}
	return n
}

// Complete reports whether no body is missing.
func (a *Assembly) Complete() bool { return !slices.Contains(a.held, false) }

func forged(r *Run, err error) error {
	return fmt.Errorf("%w: %s to %d: %w", ErrForged, r.Seal.Span().First(), r.Seal.To, err)
}
