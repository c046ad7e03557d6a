package identity

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A Person is one patient's chart: that of a key, of its other spellings and of every key merged with it, less the
// records that splits took away and with those that they brought.
type Person struct {
	record.History
	Keys      []string // as they were written, sorted
	Survivor  string   // the key that stands for them all
	family    *Family
	Knowledge record.Knowledge
}

// A Family is the patients whose chains must be read together, since a merge or a split has named them together.
// Nearly every family is one patient.
type Family struct {
	Chains   []event.Entity // all that were read
	ByChain  record.Chains
	All      record.History
	links    record.Links
	People   []*Person
	byBand   map[string]*Person // by the band that survives
	unsorted map[*Person][]doubt
	twins    []twin
	cutShort bool // not every doubt was looked for
}

// Read reads a wristband's chains, and every chain that a merge or a split ties to them, even one that was undone.
func Read(site record.Site, key string) (*Family, error) {
	read := record.Chains{}
	var twins []twin
	for queue := []string{key}; len(queue) > 0; queue = queue[1:] {
		entity := event.Entity{Type: record.PatientType, Key: queue[0]}
		if _, done := read[entity]; done {
			continue
		}
		twins = append(twins, twinsOf(site, entity.Key)...)
		added, err := site.ReadKin(read, entity)
		if err != nil {
			return nil, err
		}
		for _, h := range added {
			for _, r := range h {
				if (r.Kind == record.KindMerge || r.Kind == record.KindSplit) && !r.Missing {
					queue = append(queue, r.PatientKeys()...)
				}
			}
		}
	}
	f := &Family{Chains: read.Entities(), ByChain: read, All: read.Together(), twins: twins, byBand: map[string]*Person{}}
	for _, merge := range f.All.Of(record.KindMerge) {
		f.links.Add(merge)
	}
	f.All.Refile()
	f.returnStops()
	f.gather(read)
	for _, p := range f.People {
		p.Knowledge = record.NewKnowledge(p.History)
	}
	f.unsorted = f.doubts()
	return f, nil
}

// Wearer gives the patient who has a key, or nil if nobody in the family has.
func (f *Family) Wearer(key string) *Person { return f.byBand[f.links.Survivor(record.KeyOf(key))] }

// gather makes the family's people, and gives each their keys and their records.
func (f *Family) gather(read record.Chains) {
	for _, entity := range f.Chains {
		p := f.Wearer(entity.Key)
		if p == nil {
			p = &Person{family: f, Survivor: entity.Key}
			f.byBand[f.links.Survivor(record.KeyOf(entity.Key))] = p
			f.People = append(f.People, p)
		}
		if len(read[entity]) > 0 {
			p.Keys = append(p.Keys, entity.Key)
		}
	}
	f.shareOut()
	written := f.firstSpellings()
	for band, p := range f.byBand {
		p.Survivor = cmp.Or(p.registeredAs(band), written[band].Key, p.Survivor)
		if len(p.Keys) == 0 {
			p.Keys = []string{p.Survivor}
		}
		p.Keys = slices.Compact(p.Keys)
	}
}

// shareOut puts each record on the charts that it names. Each has its own copy, since a correction counts only on the
// charts that the correction is on.
func (f *Family) shareOut() {
	if len(f.People) == 1 {
		f.People[0].History = f.All
		return
	}
	for _, r := range f.All {
		for _, key := range r.PatientKeys() {
			if p := f.Wearer(key); p != nil && (len(p.History) == 0 || p.Last().ID != r.ID) {
				own := *r
				p.History = append(p.History, &own)
			}
		}
	}
	undone := f.All.Struck()
	for _, p := range f.People {
		p.Strike()
		for _, r := range p.History {
			if r.Kind == record.KindMerge || r.Kind == record.KindSplit { // either side can undo these
				r.Struck = undone[r.ID]
			}
		}
	}
}

// registeredAs gives a band as it was first registered, if it has been.
func (p *Person) registeredAs(band string) string {
	for _, r := range p.Of(record.KindRegister) {
		for _, key := range r.PatientKeys() {
			if record.KeyOf(key) == band {
				return key
			}
		}
	}
	return ""
}

// firstSpellings gives each band as it was first written. It rests on each chain's first record, which every fold reads.
func (f *Family) firstSpellings() map[string]event.Entity {
	first := map[string]event.Entity{}
	for _, entity := range f.Chains {
		other, met := first[record.KeyOf(entity.Key)]
		if h := f.ByChain[entity]; len(h) > 0 && (!met || h[0].Before(f.ByChain[other][0])) {
			first[record.KeyOf(entity.Key)] = entity
		}
	}
	return first
}

// WearerOfAll gives the key of the patient who has all of some wristbands, or nothing.
func (f *Family) WearerOfAll(keys []string) string {
	p := f.Wearer(keys[0])
	if p == nil || slices.ContainsFunc(keys, func(key string) bool { return f.Wearer(key) != p }) {
		return ""
	}
	return p.Survivor
}

// Relatives gives the records of the other patients whom a split or an undone merge ties to this one.
func (p *Person) Relatives() (records record.History) {
	if len(p.family.People) == 1 {
		return nil
	}
	met := map[*Person]bool{p: true, nil: true}
	for _, tie := range p.History {
		if tie.Kind != record.KindMerge && tie.Kind != record.KindSplit {
			continue
		}
		for _, key := range tie.PatientKeys() {
			if other := p.family.Wearer(key); !met[other] {
				met[other] = true
				records = append(records, record.Tail(other.History, record.Reach(len(p.family.People)))...)
			}
		}
	}
	return records
}
