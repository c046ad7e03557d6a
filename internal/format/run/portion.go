package run

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// Slices overlap, and cutting one down to what a server lacks means decoding all of it. So a page is divided among its
// authors in advance. An author's portion is some of the charts that it wrote to in the page, which its slice has
// anyway, and the portions together are the whole page, once. Everyone works out the same division from the index.
// A phone codes its portion apart when it cuts the slice, and in a rebuild it hands those bytes over as they are.
//
// Only speed rests on the division. A portion is checked against the sealed heads like any other slice.

// A division is each author's portion, as a list of chains. An author with none is left out.
type division map[event.PhoneID][]int

// divide gives the author that wrote to the most history all of those charts, and then does the same with what is left.
// That makes a few large portions, which compress far better than many of equal size.
func (c *chains) divide() division {
	free := c.needed()
	written := c.writtenTo(free)
	weights := make([]int, len(written)) // each is at least the entries of that author's charts that are still free
	weigh := func(author int) (entries int) {
		written[author] = slices.DeleteFunc(written[author], func(chain int) bool { return !free[chain] })
		for _, chain := range written[author] {
			entries += len(c.members[chain])
		}
		return entries
	}
	for author := range weights {
		weights[author] = weigh(author)
	}
	portions := division{}
	for len(weights) > 0 && slices.Max(weights) > 0 {
		author := slices.Index(weights, slices.Max(weights))
		if now := weigh(author); now < weights[author] {
			weights[author] = now
			continue
		}
		portions[c.authors[author]] = written[author]
		weights[author] = 0
		for _, chain := range written[author] {
			free[chain] = false
		}
	}
	return portions
}

// needed marks enough of the entities' chains to have every entry. It leaves out, shortest first, those whose entries
// are all in others.
func (c *chains) needed() []bool {
	chainsWith := make([]int, len(c.entries))
	bySize := make([]int, c.entities)
	for chain := range bySize {
		bySize[chain] = chain
		for _, i := range c.members[chain] {
			chainsWith[i]++
		}
	}
	slices.SortStableFunc(bySize, func(a, b int) int { return cmp.Compare(len(c.members[a]), len(c.members[b])) })
	needed := make([]bool, c.entities)
	for _, chain := range bySize {
		needed[chain] = slices.ContainsFunc(c.members[chain], func(i int) bool { return chainsWith[i] == 1 })
		if !needed[chain] {
			for _, i := range c.members[chain] {
				chainsWith[i]--
			}
		}
	}
	return needed
}

// writtenTo lists, for each author, those of some chains that it wrote to. The API has no phone, and so is given none.
func (c *chains) writtenTo(among []bool) [][]int {
	authorOf := make([]int, len(c.entries))
	for author := range c.authors {
		for _, i := range c.members[c.entities+author] {
			authorOf[i] = author
		}
	}
	written := make([][]int, len(c.authors))
	for chain, wanted := range among {
		if !wanted {
			continue
		}
		for _, i := range c.members[chain] {
			author := authorOf[i]
			list := written[author]
			if c.authors[author] != 0 && (len(list) == 0 || list[len(list)-1] != chain) {
				written[author] = append(list, chain)
			}
		}
	}
	return written
}

// portionOf is those of an author's chains that are in a set.
func (c *chains) portionOf(portion []int, held ChainSet) ChainSet {
	set := c.pick(func(int) bool { return false })
	for _, chain := range portion {
		if held.has(chain) {
			set.add(chain)
		}
	}
	return set
}

// Portion cuts a slice down to its holder's portion, which may be empty. That takes no work unless the slice was stored
// without one.
func (r Run) Portion(holder event.PhoneID) (Run, error) {
	if r.Slice == nil {
		return r, nil
	}
	if r.Slice.Portion != nil {
		r.Slice = r.Slice.Portion
		return r, nil
	}
	c, err := r.indexChains()
	if err != nil {
		return r, err
	}
	if err := r.decodeSlice(c, c.within(r.Slice.Chains)); err != nil {
		return r, err
	}
	r.Slice = r.slice(c, c.portionOf(c.divide()[holder], r.Slice.Chains))
	return r, nil
}
