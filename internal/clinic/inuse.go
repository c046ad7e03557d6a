package clinic

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// Care tells a server which charts are in use, and what of each the phones need.
type Care struct {
	// ZoneNamed loads the site's time zone, for its judges. Without it they go by UTC.
	ZoneNamed func(string) *time.Location
}

// NewJudge implements census.Care.
func (c Care) NewJudge() census.Judge { return &judge{zoneNamed: c.ZoneNamed} }

// Kinship implements census.Care. Phones store hashes of what it gives, so a change to it needs a new kind of volume
// in the directory.
func (Care) Kinship(entity event.Entity) event.Entity {
	shared, _ := kinship(entity)
	return shared
}

// HasSpellings implements census.Care.
func (Care) HasSpellings(entity event.Entity) bool {
	_, folded := kinship(entity)
	return folded
}

// Routine implements census.Care.
func (Care) Routine(kind string) bool {
	return record.DescriptorOf(kind).Is(kinds.Routine)
}

// Bearing implements census.Care.
func (Care) Bearing(entity event.Entity, e *event.Entry) census.Bearing {
	kind := record.KindOf(e.Kind)
	switch record.TypeOf(entity) {
	case record.UnitType:
		return census.Bearing{Listed: true, Begins: kind == record.KindBloodReceive, Anywhere: true}
	case record.PatientType:
	default:
		return census.Bearing{}
	}
	b := census.Bearing{Listed: true, Begins: kind == record.KindRegister, Ends: kind == record.KindDischarge}
	r := record.NewRecord(e)
	b.TimeInDoubt = clockProvesNothing(r) || b.Ends && !datedWhenWritten(r)
	switch kind {
	case record.KindRegister, record.KindMove:
		if b.Anywhere = e.Body == nil; !b.Anywhere {
			b.Ward = stays.PlaceOf(r).Ward
		}
		stay := r.Field("stay")
		b.Arrives = b.Begins && b.Ward != "" && (stay == "" || stay == stays.New) && !b.TimeInDoubt && datedWhenWritten(r)
		b.AuthorsWard = b.Begins || b.Ward == "" // the ward that a registration names may have no phones
	case record.KindCorrection, record.KindMerge, record.KindSplit, record.KindFiling:
		b.Anywhere = true
	}
	return b
}

// clockProvesNothing is true of any record whose clock a fold might doubt. One that seems slow to arrive, though its author
// had heard from the server that stamped it, may have a slow clock.
func clockProvesNothing(r *record.Record) bool {
	seemsSlow := r.SlowToArrive() && r.Entry.Seen.Last().Term >= r.Position.Term
	return r.Entry.Fields.WrittenWhile(event.ClockUnchecked) || r.ClockJumped() || seemsSlow
}

func datedWhenWritten(r *record.Record) bool {
	return !r.Missing && !r.DoneEarlier() && !r.DatedAhead()
}

// Essential implements census.Care. Releases up to 0.5.0 marked no move, and an early chart does not wait for the pages of theirs.
func (Care) Essential(kind string) bool {
	return record.DescriptorOf(kind).Keep == kinds.Essential && record.KindOf(kind) != record.KindMove
}

// Edition implements census.Care. Releases up to 0.5.0 went by each entry's mark alone.
func (Care) Edition() int { return 1 }

// Attachment implements census.Care.
func (Care) Attachment(kind string) bool {
	d := record.DescriptorOf(kind)
	return d.Keep == kinds.Loose || d.Is(kinds.Bulky)
}

type judge struct {
	zoneNamed func(string) *time.Location
}

// Use takes a patient in care to be in use, and a unit that is in stock or has an open alert. So is every chart that
// must be read with theirs. The alerts of a patient who has left do not count, or the list would grow for ever.
func (j *judge) Use(entity event.Entity, history census.History) (_ census.Use, err error) {
	var errKin error
	defer func() { err = cmp.Or(err, errKin) }()
	kin := func(of event.Entity) []event.Entity {
		found, err := history.Kin(of)
		errKin = cmp.Or(errKin, err)
		return found
	}
	site := Site{Kin: kin, Ward: history.Ward, Staffed: stays.Among(history.Wards), Copied: history.Copied, Unheard: history.Unheard}
	if history.Depth != nil {
		site.MayLack = func(chain event.Entity) bool { return history.Depth(chain) == census.Lacking }
	}
	if j.zoneNamed != nil {
		site.Zone = j.zoneNamed(history.Zone)
	}
	switch record.TypeOf(entity) {
	case record.PatientType:
		site, _ = site.Within(history.Read, Need{SkipLeft: true})
		return site.useOfPatient(entity.Key)
	case record.UnitType:
		site, _ = site.Within(history.Read, Need{})
		return site.useOfUnit(entity.Key)
	}
	return census.Use{}, nil
}

func (s Site) useOfPatient(key string) (use census.Use, err error) {
	f, err := s.family(key)
	if err != nil {
		return use, err
	}
	if use.Family = ifCrowd(f.Chains); !slices.ContainsFunc(f.people(), s.inCare) {
		return use, nil
	}
	use.Charts = slices.Clip(f.Chains)
	donations := map[string]bool{}
	for _, p := range f.people() {
		sum, in := s.outline(p)
		if sum.InCare() {
			use.Wards = append(use.Wards, sum.Wards()...)
			use.Unsettled = use.Unsettled || len(sum.ToSort) > 0 // a patient who may be back is in each ward that gives them care
		}
		alerting, err := blood.Review(in, p.Knowledge, p.History, p.Keys)
		if err != nil {
			return use, err
		}
		for _, unit := range alerting {
			if donation := blood.DonationOf(unit.Key); !donations[donation] {
				donations[donation] = true
				use.Charts = append(use.Charts, s.Kin(unit)...)
			}
		}
	}
	return use, nil
}

func ifCrowd(chains []event.Entity) []event.Entity {
	if len(chains) <= census.Crowd {
		return nil
	}
	return chains
}

func (s Site) useOfUnit(key string) (use census.Use, err error) {
	units, err := s.Blood().Donation(key)
	use.Dormant = true
	for _, u := range units {
		use.Family = ifCrowd(u.Chains)
		use.Dormant = use.Dormant && !u.InStock() && len(u.MaybeUsed) == 0
		if u.InStock() || anyOpen(u.Alerts) {
			use.Charts = u.Chains
		}
		if len(u.MaybeUsed) > 0 {
			for _, other := range u.OtherLabels() {
				use.Charts = slices.Concat(use.Charts, s.Kin(other))
			}
		}
	}
	return use, err
}

func anyOpen(alerts []record.Alert) bool {
	return slices.ContainsFunc(alerts, func(a record.Alert) bool { return !a.Acknowledged })
}
