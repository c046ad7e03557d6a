// Package abridge bounds the memory that a fold takes, by leaving out of a very long chart the records that its state does not rest on.
package abridge

import (
	"cmp"
	"time"

	"lifeboat/internal/clinic/identity"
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
	// SkipLeft does without the vital signs, notes and doses of a patient who has plainly left.
	SkipLeft bool
}

// An Allowance bounds the memory of one fold, however long its chains are. A chart of ordinary length is read whole.
// A longer one loses the old notes, vital signs and attachments that its state does not rest on. Only if the rest
// is still too much is any of that cut, and the chart then says so.
type Allowance struct {
	need     Need
	Source   event.ChartReader
	zone     *time.Location
	spent    int
	abridged map[event.Entity]*abridger // the chains that lost any entry
	amended  map[event.ID]bool          // the records that corrections and splits name, which only a second reading knows
	moved    map[event.ID]string        // and the key that each was moved to
	// spentAmending is the weight of those corrections and splits, and of merges. They have a reserve, so that the last of
	// many long chains still has room for them.
	spentAmending int
}

// NewAllowance starts on one fold. The zone is the one in which a date alone is read.
func NewAllowance(source event.ChartReader, need Need, zone *time.Location) *Allowance {
	need.Weight = cmp.Or(need.Weight, foldWeight)
	return &Allowance{Source: source, need: need, zone: zone}
}

// Read gives as much of an entity's chain as the fold needs and has room for.
func (a *Allowance) Read(entity event.Entity) ([]event.Entry, error) {
	chain := newAbridger(entity, a.need, a.spent)
	chain.zone = a.zone
	chain.amended = a.amended
	chain.reserve = a.need.Weight/4 - a.spentAmending
	entries, err := a.Source(entity, chain.thin)
	weight := 0
	for i := range entries {
		weight += entries[i].Weight()
		if amends(&entries[i]) {
			a.spentAmending += entries[i].Weight()
		}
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

// OmittedFrom gives how many records were left out of a patient's chains, and how many of those are missing.
// The allowance may be nil.
func (a *Allowance) OmittedFrom(f *identity.Family, p *identity.Person) (records, missing int) {
	for _, entity := range f.Chains {
		chain := a.chain(entity)
		if chain == nil {
			continue
		}
		if f.Wearer(entity.Key) == p {
			records += chain.omitted - len(chain.omittedAmended)
			missing += chain.omittedHoles
		}
		for _, id := range chain.omittedAmended {
			if f.Wearer(cmp.Or(a.moved[id], entity.Key)) == p {
				records++
			}
		}
	}
	return records, missing
}

// ReadAgain reports whether a family must be read a second time, and if so prepares for that. A chain is thinned before the
// corrections and splits that follow its records have been read. The second reading keeps every record that those name,
// as far as there is room. The allowance may be nil.
func (a *Allowance) ReadAgain(f *identity.Family) bool {
	if a == nil || len(a.abridged) == 0 || a.need.Kinds != nil || a.AssumedLeft() {
		return false
	}
	a.amended = map[event.ID]bool{}
	a.moved = f.All.Moves()
	for id := range a.moved {
		a.amended[id] = true
	}
	for _, r := range f.All.Of(record.KindCorrection) {
		a.amended[r.Ref("target")] = true
	}
	if len(a.amended) == 0 {
		return false
	}
	a.spent = 0
	a.spentAmending = 0
	clear(a.abridged)
	return true
}

// WrongClocks implements record.Abridgement.
func (a *Allowance) WrongClocks(entity event.Entity) (map[event.ID]bool, bool) {
	if chain := a.chain(entity); chain != nil {
		return chain.wrong, true
	}
	return nil, false
}
