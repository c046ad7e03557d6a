package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// A person is one patient's chart: that of a key, of its other spellings and of every key merged with it, less the
// records that splits took away and with those that they brought.
type person struct {
	record.History
	keys     []string // as they were written, sorted
	survivor string   // the key that stands for them all
	family   *family
	stays    *stays.Chart
}

// A family is the patients whose chains must be read together, since a merge or a split has named them together.
// Nearly every family is one patient.
type family struct {
	chains   []event.Entity // all that were read
	read     record.Chains
	all      record.History
	links    record.Links
	people   []*person
	byBand   map[string]*person // by the band that survives
	unsorted map[*person][]doubt
	cutShort bool // not every doubt was looked for

	site      record.Site
	drugTable *drugs.Table
}

// person reads one patient's chart.
func (s Site) person(key string) (person, error) {
	f, err := s.family(key)
	if err != nil {
		return person{}, err
	}
	return *f.wearer(key), nil
}

// readFamily is one reading of a family's chains.
func (s Site) readFamily(key string) (*family, error) {
	read := record.Chains{}
	for queue := []string{key}; len(queue) > 0; queue = queue[1:] {
		added, err := record.Site(s).ReadKin(read, event.Entity{Type: record.PatientType, Key: queue[0]})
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
	f := &family{chains: read.Entities(), read: read, all: read.Together(), byBand: map[string]*person{}, site: record.Site(s)}
	for _, merge := range f.all.Of(record.KindMerge) {
		f.links.Add(merge)
	}
	table, err := drugs.ParseTable(s.Drugs, s.DrugClasses)
	if err != nil {
		return nil, err
	}
	f.drugTable = table
	f.all.Refile()
	f.returnStops()
	f.gather(read)
	for _, p := range f.people {
		p.stays = stays.File(p.History, record.NewKnowledge(p.History))
	}
	f.unsorted = f.doubts()
	return f, nil
}

// wearer gives the patient who has a key, or nil if nobody in the family has.
func (f *family) wearer(key string) *person { return f.byBand[f.links.Survivor(record.KeyOf(key))] }

// gather makes the family's people, and gives each their keys and their records.
func (f *family) gather(read record.Chains) {
	for _, entity := range f.chains {
		p := f.wearer(entity.Key)
		if p == nil {
			p = &person{family: f, survivor: entity.Key}
			f.byBand[f.links.Survivor(record.KeyOf(entity.Key))] = p
			f.people = append(f.people, p)
		}
		if len(read[entity]) > 0 {
			p.keys = append(p.keys, entity.Key)
		}
	}
	f.shareOut()
	written := f.firstSpellings()
	for band, p := range f.byBand {
		p.survivor = cmp.Or(p.registeredAs(band), written[band].Key, p.survivor)
		if len(p.keys) == 0 {
			p.keys = []string{p.survivor}
		}
		p.keys = slices.Compact(p.keys)
	}
}

// shareOut puts each record on the charts that it names. Each has its own copy, since a correction counts only on the
// charts that the correction is on.
func (f *family) shareOut() {
	if len(f.people) == 1 {
		f.people[0].History = f.all
		return
	}
	for _, r := range f.all {
		for _, key := range r.PatientKeys() {
			if p := f.wearer(key); p != nil && (len(p.History) == 0 || p.Last().ID != r.ID) {
				own := *r
				p.History = append(p.History, &own)
			}
		}
	}
	undone := f.all.Struck()
	for _, p := range f.people {
		p.Strike()
		for _, r := range p.History {
			if r.Kind == record.KindMerge || r.Kind == record.KindSplit { // either side can undo these
				r.Struck = undone[r.ID]
			}
		}
	}
}

// registeredAs gives a band as it was first registered, if it has been.
func (p person) registeredAs(band string) string {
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
func (f *family) firstSpellings() map[string]event.Entity {
	first := map[string]event.Entity{}
	for _, entity := range f.chains {
		other, met := first[record.KeyOf(entity.Key)]
		if h := f.read[entity]; len(h) > 0 && (!met || h[0].Before(f.read[other][0])) {
			first[record.KeyOf(entity.Key)] = entity
		}
	}
	return first
}

func (p person) knowledge() record.Knowledge { return p.stays.Knowledge }

// onePatient is the default for a site's OnePatient. It takes nothing from the fold's allowance, whose chart would
// otherwise be cut and counted by this reading and not by its own.
func (s Site) onePatient(keys []string) (string, []event.Entity) {
	if a := s.allowance(); a != nil {
		s, _ = s.Within(a.read, Need{Kinds: AmendingKinds})
	}
	f, err := s.family(keys[0])
	if err != nil {
		return "", nil
	}
	return f.wearerOfAll(keys), f.chains
}

// wearerOfAll gives the key of the patient who has all of some wristbands, or nothing.
func (f *family) wearerOfAll(keys []string) string {
	p := f.wearer(keys[0])
	if p == nil || slices.ContainsFunc(keys, func(key string) bool { return f.wearer(key) != p }) {
		return ""
	}
	return p.survivor
}
