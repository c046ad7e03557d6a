package clinic

import (
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// foldWeight is the memory that one fold may keep, unless its caller says otherwise: some 30,000 doses.
const foldWeight = 16 << 20

// A Need says what a fold must have of the chains that it reads. The zero value is the whole of a chart's state.
type Need struct {
	Weight int      // the most memory to keep; half as much again may be in use while a chain is read
	Lines  int      // how many of the timeline's last lines will be shown
	Kinds  []string // if set, the fold looks at no records but these
	// EveryClock asks whose clocks were wrong even in the records that are left out.
	EveryClock bool
}

// An Allowance bounds the memory of one fold, however long its chains are. A chart of ordinary length is read whole.
// A longer one loses the old notes, vital signs and attachments that its state does not rest on. Only if the rest
// is still too much is any of that cut, and the chart then says so.
type Allowance struct {
	need     Need
	read     event.ChartReader
	zone     *time.Location
	spent    int
	abridged map[event.Entity]*abridger // the chains that lost any entry
	amended  amendedIDs                 // known only to a second reading
}

// Within gives a site for one fold, which reads its chains within an allowance.
func (s Site) Within(read event.ChartReader, need Need) (Site, *Allowance) {
	if need.Weight == 0 {
		need.Weight = foldWeight
	}
	s.Abridged = &Allowance{need: need, read: read, zone: s.Zone}
	s.Read = s.allowance().take
	return s, s.allowance()
}

func (a *Allowance) take(entity event.Entity) ([]event.Entry, error) {
	chain := newAbridger(entity, a.need, a.spent)
	chain.zone = a.zone
	chain.amended = a.amended
	entries, err := a.read(entity, chain.thin)
	weight := 0
	for i := range entries {
		weight += entries[i].Weight()
	}
	a.spent += max(weight, chain.weight)
	if chain.omitted > 0 {
		if a.abridged == nil {
			a.abridged = map[event.Entity]*abridger{}
		}
		a.abridged[entity] = chain
	}
	return entries, err
}

// chain gives what was done to an entity's chain, or nil if it was read whole. The allowance may be nil.
func (a *Allowance) chain(entity event.Entity) *abridger {
	if a == nil {
		return nil
	}
	return a.abridged[entity]
}

func (a *Allowance) anyChain(test func(*abridger) bool) bool {
	if a == nil {
		return false
	}
	for _, chain := range a.abridged {
		if test(chain) {
			return true
		}
	}
	return false
}

// Omitted is how many entries were left out of the chains of one type.
func (a *Allowance) Omitted(entityType string) (n int) {
	for entity, chain := range a.abridged {
		if record.TypeOf(entity) == entityType {
			n += chain.omitted
		}
	}
	return n
}

// Cut reports whether records that the state rests on were left out.
func (a *Allowance) Cut() bool { return a.anyChain(func(c *abridger) bool { return c.cut }) }

// CutTie reports whether a merge or a split was left out, so that some of the chart's chains may not have been read at all.
func (a *Allowance) CutTie() bool { return a.anyChain(func(c *abridger) bool { return c.cutTie }) }

// Enough reports whether the fold had its state, its last lines, and every record that is known to be missing.
func (a *Allowance) Enough() bool {
	return !a.anyChain(func(c *abridger) bool { return c.cut || c.omittedHoles > 0 || c.unbroken < a.need.Lines })
}

// countOmitted adds to a patient's summary the records that were left out of their chains.
func (a *Allowance) countOmitted(p person, sum *Summary) {
	if a == nil || len(a.abridged) == 0 {
		return
	}
	own := p.family.wearer(p.survivor)
	moved := p.family.all.Moves()
	for _, entity := range p.family.chains {
		chain := a.abridged[entity]
		if chain == nil {
			continue
		}
		ours, by := p.family.wearer(entity.Key) == own, 1
		if ours {
			sum.Records += chain.omitted
			sum.Missing += chain.omittedHoles
			by = -1
		}
		for id, missing := range chain.omittedAmended {
			if key, named := moved[id]; named && (p.family.wearer(key) == own) != ours {
				sum.Records += by
				if missing {
					sum.Missing += by
				}
			}
		}
	}
}

// WrongClocks implements record.Abridgement.
func (a *Allowance) WrongClocks(entity event.Entity) (map[event.ID]bool, bool) {
	if chain := a.chain(entity); chain != nil {
		return chain.wrong, true
	}
	return nil, false
}

// allowance is nil unless the site came from Within.
func (s Site) allowance() *Allowance {
	a, _ := s.Abridged.(*Allowance)
	return a
}
