package clinic

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// AmendingKinds are the records that change what else counts on a chart, or that say which key stands for it.
// Stops and acknowledgements are among them, since a split takes a correction only where its target goes.
// A referral's cover brings with it every copy and FHIR dose, since one can strike another as a repeat.
// An item's kind is among them, since one record ends another.
var AmendingKinds = slices.Concat([]string{record.KindCorrection, record.KindMerge, record.KindSplit, record.KindRegister, record.KindOrder, record.KindAcknowledge, record.KindReferralReceived}, record.CustodyKinds, record.ListedKinds)

// Amendments says what counts on the charts that are folded together: a family, a donation, or one chart of any other
// type. It is for a reader of the whole history, who has each record and cannot keep the charts.
type Amendments struct {
	// Chains are the entities that it speaks for, and that have records.
	Chains []event.Entity

	charts   map[event.Entity]*amended   // by the type that was meant, and the key as it was written
	moved    map[event.ID]string         // the key that a split gave each record
	followed map[event.ID]string         // and the key of each correction that went with one
	wrong    map[event.ID]bool           // the records whose authors' clocks were wrong
	replaced map[event.ID]record.History // the earlier versions of each FHIR dose
	closed   map[event.ID]int64          // when each item was ended
	restated map[event.ID]bool           // the records whose care another record counts
	ordered  map[event.ID]string         // the drug of each order
	versions int                         // the bytes in the earlier versions
	zone     *time.Location              // in which a date alone is read
}

type amended struct {
	key    string // that stands for the chart
	struck map[event.ID]bool
}

// Meant is an entity with its type as it was meant.
func Meant(entity event.Entity) event.Entity {
	return event.Entity{Type: record.TypeOf(entity), Key: entity.Key}
}

// Amendments folds an entity's chart and those that must be read with it. It needs only their records of AmendingKinds.
func (s Site) Amendments(entity event.Entity) (*Amendments, error) {
	a, _, err := s.amendments(entity)
	return a, err
}

// amendments gives a patient's family too.
func (s Site) amendments(entity event.Entity) (a *Amendments, f *family, err error) {
	a = &Amendments{charts: map[event.Entity]*amended{}, replaced: map[event.ID]record.History{}, closed: map[event.ID]int64{}, zone: s.Zone}
	switch record.TypeOf(entity) {
	case record.PatientType:
		f, err = s.family(entity.Key)
		if err == nil {
			err = a.addFamily(s, f)
			a.addChains(s, f.ByChain)
		}
	case record.UnitType:
		var bags map[string]record.Chains
		bags, err = s.Blood().Chains(entity.Key)
		for _, key := range slices.Sorted(maps.Keys(bags)) {
			chart := &amended{key: key, struck: bags[key].Together().Struck()}
			for label := range bags[key] {
				a.charts[Meant(label)] = chart
			}
			a.addChains(s, bags[key])
		}
	default:
		var h record.History
		h, err = record.Site(s).ReadChain(entity)
		a.charts[entity] = &amended{key: entity.Key, struck: h.Struck()}
		a.addChains(s, record.Chains{entity: h})
	}
	return a, f, err
}

func (a *Amendments) addFamily(s Site, f *family) error {
	charts := map[person]*amended{}
	a.restated, a.ordered = map[event.ID]bool{}, map[event.ID]string{}
	for _, p := range f.people() {
		charts[p] = &amended{key: p.Survivor, struck: p.Struck()}
		if _, err := blood.Review(record.Site(s).NewInbox(event.Entity{}, nil), p.Knowledge, p.Of(record.KindTransfusion), nil); err != nil {
			return err
		}
		for _, r := range p.History {
			if r.Kind == record.KindMerge || r.Kind == record.KindSplit || r.Kind == record.KindTransfusion { // either side can undo these, and undo that
				charts[p].struck[r.ID] = r.Struck
			}
			a.keepVersions(r)
			if r.Restated {
				a.restated[r.ID] = true
			}
			if r.Kind == record.KindOrder && !r.Stops() {
				a.ordered[r.ID] = strings.Clone(drugs.DrugOf(r))
			}
		}
		for _, id := range restatedVitals(p.History, charts[p].struck) {
			a.restated[id] = true
		}
		for _, item := range p.Items() {
			if item.Closer != nil {
				a.closed[item.ID] = item.Closer.At()
			}
		}
	}
	for _, entity := range f.Chains {
		a.charts[Meant(entity)] = charts[f.wearer(entity.Key)]
	}
	a.moved = f.All.Moves()
	a.followed = map[event.ID]string{}
	for _, r := range f.All {
		if r.Refiled != "" {
			a.followed[r.ID] = r.Refiled
		}
	}
	return nil
}

// keepVersions copies what a record Replaced, which would otherwise keep its whole chart in memory.
func (a *Amendments) keepVersions(r *record.Record) {
	for _, old := range r.Replaced {
		entry := *old.Entry
		entry.Body = bytes.Clone(entry.Body)
		kept := record.NewRecord(&entry)
		kept.Zone, kept.WrongClock = old.Zone, old.WrongClock
		kept.StatedTime() // now, since it remembers the answer, and readers share it
		a.replaced[r.ID] = append(a.replaced[r.ID], kept)
		a.versions += entry.Weight()
	}
}

func (a *Amendments) addChains(s Site, read record.Chains) {
	for _, entity := range read.Entities() {
		if len(read[entity]) == 0 {
			continue
		}
		a.Chains = append(a.Chains, entity)
		if wrong := record.Site(s).WrongClocks(entity, read[entity]); len(a.wrong) == 0 {
			a.wrong = wrong
		} else {
			maps.Copy(a.wrong, wrong)
		}
	}
}

// Size is how many things it remembers.
func (a *Amendments) Size() int {
	const bytesEach = 60
	size := len(a.charts) + len(a.moved) + len(a.followed) + len(a.wrong) + len(a.closed) + len(a.restated) + len(a.ordered) + a.versions/bytesEach
	for _, chart := range a.charts {
		size += len(chart.struck) / len(a.charts) // merged keys share one
	}
	return size
}

// Home is the entity whose amendments apply to an entry: its first patient or, with none, its first entity.
func Home(e *event.Entry) event.Entity {
	for _, entity := range e.Entities {
		if record.TypeOf(entity) == record.PatientType {
			return entity
		}
	}
	return e.Entities[0]
}

// Record gives an entry as the chart of its Home has it: struck or not, at its true time, and on the patient that a
// split gave it to.
func (a *Amendments) Record(e *event.Entry) *record.Record {
	r := record.NewRecord(e)
	r.Zone = a.zone
	r.WrongClock = a.wrong[e.ID]
	r.Replaced = a.replaced[e.ID]
	r.Restated = a.restated[e.ID]
	switch {
	case len(a.moved)+len(a.followed) == 0:
	case r.Movable():
		r.RefileTo(a.moved[r.ID])
	default:
		r.RefileTo(a.followed[r.ID])
	}
	on := Meant(Home(e))
	on.Key = cmp.Or(r.Refiled, on.Key)
	r.Struck = a.charts[on] != nil && a.charts[on].struck[r.ID]
	return r
}

// OrderedDrug gives the drug of a dose or a stop that names only its order, and is empty for any other record.
func (a *Amendments) OrderedDrug(r *record.Record) string {
	if r.Kind != record.KindDose && r.Kind != record.KindOrder || drugs.DrugOf(r) != "" {
		return ""
	}
	return cmp.Or(a.ordered[drugs.OrderOf(r)], a.ordered[r.Ref("stop")])
}

// Closed gives when an item was ended, or zero if it is open.
func (a *Amendments) Closed(item event.ID) int64 { return a.closed[item] }

// KeyFor gives the key that stands for the patient or the bag that has a key.
func (a *Amendments) KeyFor(entityType, key string) string {
	if chart := a.charts[event.Entity{Type: entityType, Key: key}]; chart != nil {
		return chart.key
	}
	return key
}
