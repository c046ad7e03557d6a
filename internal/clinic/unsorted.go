package clinic

import (
	"slices"
	"strconv"

	"lifeboat/internal/model/event"
)

// Unsorted names the records on a chart that may be another patient's, until a split says whose they are.
type Unsorted struct {
	Other   string     `json:"other"` // that patient's key
	Records []event.ID `json:"records"`
}

// A doubt is the records of one chart that were written by someone who took two patients for one.
type doubt struct {
	holder, other *person
	records       history
	why           string
	stops         bool // the stopping of an order is in doubt too: it stands, but may have been meant for the other
}

// mostTies is how many splits and undone merges of one family are looked into. More make its charts too large.
const mostTies = 64

// doubts finds the records that were written while a merge or a split stood that is now undone, and those written without knowing
// of a split. Both patients are given each doubt.
func (f *family) doubts() map[*person][]doubt {
	if len(f.people) == 1 {
		return nil
	}
	found := map[*person][]doubt{}
	add := func(d doubt, suspect func(*Record) bool) {
		for _, r := range d.holder.history {
			if r.stands() && (r.movable() || d.stops && r.Kind == KindOrder) && suspect(r) {
				d.records = append(d.records, r)
			}
		}
		d.records = d.unsorted()
		if len(d.records) > 0 {
			found[d.holder] = append(found[d.holder], d)
			found[d.other] = append(found[d.other], d)
		}
	}
	undoing := map[event.ID]*Record{}
	for _, r := range f.all.of(KindCorrection) {
		undoing[r.Ref("target")] = r
	}
	ties := slices.DeleteFunc(slices.Clone(f.all), func(tie *Record) bool {
		return tie.Missing || (tie.Kind != KindMerge || undoing[tie.ID] == nil) && tie.Kind != KindSplit
	})
	f.cutShort = len(ties) > mostTies
	for _, tie := range tail(ties, mostTies) {
		fromKey, intoKey := tie.Merged()
		from := f.wearer(fromKey)
		into := f.wearer(intoKey)
		switch undo := undoing[tie.ID]; {
		case from == into:
		case tie.Kind == KindMerge && undo != nil:
			const why = "Written while the two were merged"
			whileMerged := func(r *Record) bool { return r.knew(tie) && !r.knew(undo) }
			add(doubt{holder: from, other: into, why: why, stops: true}, whileMerged)
			add(doubt{holder: into, other: from, why: why, stops: true}, whileMerged)
		case tie.Kind == KindSplit && !tie.Struck && len(tie.moved()) > 0:
			add(doubt{holder: from, other: into, why: "Written without knowing that they are two patients"}, from.unawareOf(tie))
		case tie.Kind == KindSplit && tie.Struck && undo != nil && len(tie.moved()) > 0:
			whileSplit := func(r *Record) bool { return r.knew(tie) && !r.knew(undo) }
			add(doubt{holder: into, other: from, why: "Written while a split stood that is now undone"}, whileSplit)
		}
	}
	return found
}

// unawareOf tells the records that a split may have missed: those written at the same time as it, whichever was stamped
// first, and all of a wristband that was merged in by someone who had not heard of it.
func (p person) unawareOf(split *Record) func(*Record) bool {
	var seen, aware Links // by the merges that the split's author knew of, and by those too that knew of the split
	for _, merge := range p.of(KindMerge) {
		if split.knew(merge) {
			seen.Add(merge)
		}
		if split.knew(merge) || merge.knew(split) || merge.byOutsider() || split.byOutsider() && merge.before(split) {
			aware.Add(merge)
		}
	}
	from, _ := split.Merged()
	joins := func(links *Links, r *Record) bool { return links.Survivor(r.band()) == links.Survivor(KeyOf(from)) }
	var newestShown event.Position // of the observations
	for _, r := range p.history {
		if Observation(r.Kind) && (split.entry.Seen.All.Has(r.Position) || split.entry.Seen.All.Has(r.place())) {
			newestShown = r.place()
		}
	}
	return func(r *Record) bool {
		switch {
		case !joins(&aware, r):
			return true
		case r.byOutsider():
			return false
		case split.before(r):
			return !r.knew(split)
		}
		// An outside system names nothing that it had seen, and a phone lets old observations go.
		letGo := Observation(r.Kind) && (r.place().Term != split.place().Term || r.place().Before(newestShown))
		return joins(&seen, r) && !split.byOutsider() && !letGo && !split.knew(r)
	}
}

// knew reports whether a record was written by someone who held another.
func (r *Record) knew(other *Record) bool { return other.before(r) && r.held(other) }

// goesBy is knew, for a merge. An outside system is taken to go by those that came before its write.
func (r *Record) goesBy(merge *Record) bool {
	return r.knew(merge) || r.byOutsider() && merge.before(r)
}

// byOutsider reports whether an outside system wrote the record. Those are shown no chart, and choose a key for themselves.
func (r *Record) byOutsider() bool { return r.ID.Phone == 0 }

// unsorted leaves out the records that the author of a split between the two patients had seen, or has moved.
func (d doubt) unsorted() history {
	splits := slices.DeleteFunc(tail(d.holder.of(KindSplit), mostTies), func(split *Record) bool {
		from, into := split.Merged()
		return d.holder.family.wearer(from) != d.holder || d.holder.family.wearer(into) != d.other
	})
	k := d.holder.passage().knowledge
	return slices.DeleteFunc(d.records, func(r *Record) bool {
		return r.refiled != "" && r.movable() || slices.ContainsFunc(splits, func(split *Record) bool { return r.before(split) && k.saw(split, r) })
	})
}

// allergies has the patient's own, and those on another chart that may be theirs.
func (p person) allergies() []Allergy { return append(p.history.allergies(), p.allergiesInDoubt()...) }

func (p person) allergiesInDoubt() (all []Allergy) {
	for _, d := range p.doubts() {
		if d.holder.survivor != p.survivor {
			all = append(all, d.records.allergies()...)
		}
	}
	return all
}

func (p person) doubts() []doubt { return p.family.unsorted[p.family.wearer(p.survivor)] }

// unsorted raises each doubt on both charts. Until a split ends it, a blood group in it shows on neither.
func (in *inbox) unsorted(p person, sum *Summary) {
	in.cutShort = in.cutShort || p.family.cutShort
	for _, d := range p.doubts() {
		const mostNamed = 3
		named := d.records[max(len(d.records)-mostNamed, 0):]
		headline := d.why + ", so these records on " + d.holder.survivor + " may belong to " + d.other.survivor
		if more := len(d.records) - len(named); more > 0 {
			headline += ", as may " + strconv.Itoa(more) + " before them"
		}
		alert := in.raise(AlertUnsorted, headline, named, (*Record).Describe)
		alert.Remedy = "Open " + d.holder.survivor + " and sort its records to settle it."
		if d.holder.survivor != p.survivor {
			continue
		}
		unsorted := Unsorted{Other: d.other.survivor}
		for _, r := range d.records {
			unsorted.Records = append(unsorted.Records, r.ID)
		}
		sum.Unsorted = append(sum.Unsorted, unsorted)
		if len(d.records.groupings()) > 0 {
			sum.withholdGroup()
		}
	}
}
