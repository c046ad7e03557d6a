package run

import "lifeboat/internal/model/event"

// headSize is how much of a chain's last hash is sealed. Forging a chain takes a second preimage of it.
const headSize = 20

// chains groups a run's entries: one chain for each entity, then one for each author, in order of first appearance.
// A chain's hash starts afresh in each run, so runs can be checked in any order.
type chains struct {
	entries  []event.Entry
	members  [][]int // for each chain, its entries
	entities int     // how many chains are entities'
	names    []event.Entity
	authors  []event.PhoneID
	digests  []event.Hash
	omitted  omissions
	scratch  []byte
}

func chainsOf(entries []event.Entry) *chains { return chainsFor(entries, Page) }

// chainsFor leaves out the entities' chains unless Heads is among the parts.
func chainsFor(entries []event.Entry, parts Parts) *chains {
	c := &chains{entries: entries, digests: make([]event.Hash, len(entries))}
	byEntity := map[event.Entity]int{}
	byAuthor := map[event.PhoneID]int{}
	for i := 0; i < len(entries) && parts.Has(Heads); i++ {
		for _, entity := range entries[i].Entities {
			c.names = join(c, byEntity, c.names, entity, i)
		}
	}
	c.entities = len(c.members)
	for i := range entries {
		c.authors = join(c, byAuthor, c.authors, entries[i].ID.Phone, i)
	}
	return c
}

// join adds an entry to the chain with the given name, and a new name to names.
func join[K comparable](c *chains, byName map[K]int, names []K, name K, entry int) []K {
	chain, ok := byName[name]
	if !ok {
		chain = len(c.members)
		byName[name] = len(c.members)
		c.members = append(c.members, nil)
		names = append(names, name)
	}
	c.members[chain] = append(c.members[chain], entry)
	return names
}

func (c *chains) complete(chain int) bool {
	for _, i := range c.members[chain] {
		if c.entries[i].Body == nil && !c.entries[i].Detached() {
			return false
		}
	}
	return true
}

func (c *chains) head(chain int) []byte {
	var head event.Hash
	for _, i := range c.members[chain] {
		if c.digests[i] == (event.Hash{}) {
			c.scratch = c.entries[i].AppendHashed(c.scratch[:0])
			c.digests[i] = event.Digest(c.scratch)
		}
		head = event.Link(head, c.digests[i])
	}
	return head[:headSize]
}

// heads gives the Heads and Authors parts, where they are among those asked for.
func (c *chains) heads(parts Parts) (entities, authors []byte) {
	for chain := range c.members {
		if chain < c.entities {
			entities = append(entities, c.head(chain)...)
		} else if parts.Has(Authors) {
			authors = append(authors, c.head(chain)...)
		}
	}
	return entities, authors
}

// headOf is a chain's sealed head, or nil if the run does not hold it.
func (r *Run) headOf(c *chains, chain int) []byte {
	heads := r.Data[headsPart]
	if chain >= c.entities {
		heads = r.Data[authorsPart]
		chain -= c.entities
	}
	if len(heads) < (chain+1)*headSize {
		return nil
	}
	return heads[chain*headSize:][:headSize]
}

// A ChainSet is a bitmap over a run's chains, lowest bit first.
type ChainSet []byte

func (s ChainSet) has(chain int) bool { return chain/8 < len(s) && s[chain/8]>>(chain%8)&1 == 1 }

func (s ChainSet) add(chain int) { s[chain/8] |= 1 << (chain % 8) }

func (s ChainSet) empty() bool { return !s.overlaps(s) }

func (s ChainSet) overlaps(other ChainSet) bool {
	for i := range min(len(s), len(other)) {
		if s[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// pick is the set of chains that pass a test.
func (c *chains) pick(test func(chain int) bool) ChainSet {
	s := make(ChainSet, (len(c.members)+7)/8)
	for chain := range c.members {
		if test(chain) {
			s.add(chain)
		}
	}
	return s
}

// marks says of each entry whether it is in a chain of a set.
func (c *chains) marks(s ChainSet) []bool {
	in := make([]bool, len(c.entries))
	for chain, members := range c.members {
		if s.has(chain) {
			for _, i := range members {
				in[i] = true
			}
		}
	}
	return in
}

// within is the entries of the chains in a set, in order.
func (c *chains) within(s ChainSet) (entries []*event.Entry) {
	for i, in := range c.marks(s) {
		if in {
			entries = append(entries, &c.entries[i])
		}
	}
	return entries
}

// split sorts some of the run's entries by whether they are in a chain of a set.
func (c *chains) split(entries []*event.Entry, s ChainSet) (inside, outside []*event.Entry) {
	in := c.marks(s)
	for _, e := range entries {
		if in[e.Position.Seq-c.entries[0].Position.Seq] {
			inside = append(inside, e)
		} else {
			outside = append(outside, e)
		}
	}
	return inside, outside
}
