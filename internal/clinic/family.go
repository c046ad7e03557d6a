package clinic

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// A person is one patient's chart: that of a key, of its other spellings and of every key merged with it, less the
// records that splits took away and with those that they brought.
type person struct {
	history
	keys     []string // as they were written, sorted
	survivor string   // the key that stands for them all
	implied  history  // see impliedArrivals
	family   *family
	way      *passage
}

// A family is the patients whose chains must be read together, since a merge or a split has named them together.
// Nearly every family is one patient.
type family struct {
	chains   []event.Entity // all that were read
	read     chains
	all      history
	links    Links
	people   []*person
	byBand   map[string]*person // by the band that survives
	unsorted map[*person][]doubt
	cutShort bool // not every doubt was looked for

	writtenOff event.Spans
	lastLoss   event.Position
}

// A band is a wristband, as KeyOf gives it. band is the one that a record counts for.
func (r *Record) band() string {
	if r.keyed == "" {
		r.keyed = KeyOf(r.Key(PatientType))
	}
	return r.keyed
}

// patientKeys are the keys of all the patients that a record is on.
func (r *Record) patientKeys() (keys []string) {
	if r.refiled != "" {
		return []string{r.refiled}
	}
	for _, e := range r.Entities {
		if TypeOf(e) == PatientType {
			keys = append(keys, e.Key)
		}
	}
	return keys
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
	read := chains{}
	for queue := []string{key}; len(queue) > 0; queue = queue[1:] {
		added, err := s.readKin(read, event.Entity{Type: PatientType, Key: queue[0]})
		if err != nil {
			return nil, err
		}
		for _, h := range added {
			for _, r := range h {
				if (r.Kind == KindMerge || r.Kind == KindSplit) && !r.Missing {
					queue = append(queue, r.patientKeys()...)
				}
			}
		}
	}
	f := &family{chains: read.entities(), read: read, all: read.together(), byBand: map[string]*person{}, writtenOff: s.WrittenOff}
	for _, merge := range f.all.of(KindMerge) {
		f.links.Add(merge)
	}
	f.lastLoss = s.lastLoss(f)
	f.all.refile()
	f.returnStops()
	f.gather(read)
	for _, p := range f.people {
		p.implied = s.impliedArrivals(p)
	}
	f.unsorted = f.doubts()
	return f, nil
}

// wearer gives the patient who has a key, or nil if nobody in the family has.
func (f *family) wearer(key string) *person { return f.byBand[f.links.Survivor(KeyOf(key))] }

// gather makes the family's people, and gives each their keys and their records.
func (f *family) gather(read chains) {
	for _, entity := range f.chains {
		p := f.wearer(entity.Key)
		if p == nil {
			p = &person{family: f, survivor: entity.Key, way: &passage{}}
			f.byBand[f.links.Survivor(KeyOf(entity.Key))] = p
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
		f.people[0].history = f.all
		return
	}
	for _, r := range f.all {
		for _, key := range r.patientKeys() {
			if p := f.wearer(key); p != nil && (len(p.history) == 0 || p.last().ID != r.ID) {
				own := *r
				p.history = append(p.history, &own)
			}
		}
	}
	undone := f.all.struck()
	for _, p := range f.people {
		p.strike()
		for _, r := range p.history {
			if r.Kind == KindMerge || r.Kind == KindSplit { // either side can undo these
				r.Struck = undone[r.ID]
			}
		}
	}
}

// registeredAs gives a band as it was first registered, if it has been.
func (p person) registeredAs(band string) string {
	for _, r := range p.of(KindRegister) {
		for _, key := range r.patientKeys() {
			if KeyOf(key) == band {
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
		other, met := first[KeyOf(entity.Key)]
		if h := f.read[entity]; len(h) > 0 && (!met || h[0].before(f.read[other][0])) {
			first[KeyOf(entity.Key)] = entity
		}
	}
	return first
}
