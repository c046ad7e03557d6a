package identity

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Unsorted names the records on a chart that may be another patient's, until a split says whose they are.
type Unsorted struct {
	Other   string     `json:"other"` // that patient's key
	Records []event.ID `json:"records"`
}

// A doubt is the records of one chart that were written by someone who took two patients for one.
type doubt struct {
	holder, other *Person
	records       record.History
	why           phrase.Phrase
	stops         bool // the stopping of an order is in doubt too: it stands, but may have been meant for the other
}

// doubts finds the records that were written while a merge or a split stood that is now undone, and those written without knowing
// of a split. Both patients are given each doubt.
func (f *Family) doubts() map[*Person][]doubt {
	if len(f.People) == 1 {
		return nil
	}
	found := map[*Person][]doubt{}
	add := func(d doubt, suspect func(*record.Record) bool) {
		for _, r := range d.holder.History {
			if r.Stands() && (r.Movable() || d.stops && r.Kind == record.KindOrder) && suspect(r) {
				d.records = append(d.records, r)
			}
		}
		d.records = d.unsorted()
		if len(d.records) > 0 {
			found[d.holder] = append(found[d.holder], d)
			found[d.other] = append(found[d.other], d)
		}
	}
	undoing := map[event.ID]*record.Record{}
	for _, r := range f.All.Of(record.KindCorrection) {
		undoing[r.Ref("target")] = r
	}
	ties := slices.DeleteFunc(slices.Clone(f.All), func(tie *record.Record) bool {
		return tie.Missing || (tie.Kind != record.KindMerge || undoing[tie.ID] == nil) && tie.Kind != record.KindSplit
	})
	f.cutShort = len(ties) > record.MostTies
	for _, tie := range record.Tail(ties, record.MostTies) {
		fromKey, intoKey := tie.Merged()
		from := f.Wearer(fromKey)
		into := f.Wearer(intoKey)
		switch undo := undoing[tie.ID]; {
		case from == into:
		case tie.Kind == record.KindMerge && undo != nil:
			why := phrase.Say("alert.whileMerged")
			whileMerged := func(r *record.Record) bool { return r.Knew(tie) && !r.Knew(undo) }
			add(doubt{holder: from, other: into, why: why, stops: true}, whileMerged)
			add(doubt{holder: into, other: from, why: why, stops: true}, whileMerged)
		case tie.Kind == record.KindSplit && !tie.Struck && len(tie.MovedRecords()) > 0:
			add(doubt{holder: from, other: into, why: phrase.Say("alert.unawareOfSplit")}, from.unawareOf(tie))
		case tie.Kind == record.KindSplit && tie.Struck && undo != nil && len(tie.MovedRecords()) > 0:
			whileSplit := func(r *record.Record) bool { return r.Knew(tie) && !r.Knew(undo) }
			add(doubt{holder: into, other: from, why: phrase.Say("alert.whileSplit")}, whileSplit)
		}
	}
	return found
}

// unawareOf tells the records that a split may have missed: those written at the same time as it, whichever was stamped
// first, and all of a wristband that was merged in by someone who had not heard of it.
func (p *Person) unawareOf(split *record.Record) func(*record.Record) bool {
	var seen, aware record.Links // by the merges that the split's author knew of, and by those too that knew of the split
	for _, merge := range p.Of(record.KindMerge) {
		if split.Knew(merge) {
			seen.Add(merge)
		}
		if split.GoesBy(merge) || merge.Knew(split) || merge.ByOutsider() {
			aware.Add(merge)
		}
	}
	from, _ := split.Merged()
	joins := func(links *record.Links, r *record.Record) bool {
		return links.Survivor(r.Band()) == links.Survivor(record.KeyOf(from))
	}
	var newestShown event.Position // of the observations
	for _, r := range p.History {
		if record.Observation(r.Kind) && (split.Entry.Seen.All.Has(r.Position) || split.Entry.Seen.All.Has(r.Entry.FirstStamp())) {
			newestShown = r.Place()
		}
	}
	return func(r *record.Record) bool {
		switch {
		case !joins(&aware, r):
			return true
		case r.ByOutsider():
			return false
		case split.Before(r) && !split.Names(r), split.ByOutsider() && !split.SentFromOutsideAfter(r):
			return !r.Knew(split)
		}
		// An outside system names nothing that it had seen, and a phone lets old observations go.
		letGo := record.Observation(r.Kind) && (r.Place().Term != split.Place().Term || r.Place().Before(newestShown))
		return joins(&seen, r) && !split.ByOutsider() && !letGo && !split.Knew(r)
	}
}

// unsorted leaves out the records that the author of a split between the two patients had seen, or has moved.
func (d doubt) unsorted() record.History {
	splits := slices.DeleteFunc(record.Tail(d.holder.Of(record.KindSplit), record.MostTies), func(split *record.Record) bool {
		from, into := split.Merged()
		return d.holder.family.Wearer(from) != d.holder || d.holder.family.Wearer(into) != d.other
	})
	k := d.holder.Knowledge
	return slices.DeleteFunc(d.records, func(r *record.Record) bool {
		return r.Refiled != "" && r.Movable() || slices.ContainsFunc(splits, func(split *record.Record) bool { return k.WroteAfter(split, r) })
	})
}

func (p *Person) doubts() []doubt { return p.family.unsorted[p.family.Wearer(p.Survivor)] }

// InDoubt gives the records on this patient's chart that may be another's, and those on other charts that may be theirs.
func (p *Person) InDoubt() (own, others record.History) {
	for _, d := range p.doubts() {
		if d.holder.Survivor == p.Survivor {
			own = append(own, d.records...)
		} else {
			others = append(others, d.records...)
		}
	}
	return own, others
}

// Unsorted raises each such doubt, and lists those that are to be settled on this chart. Records are put in words by say.
func (p *Person) Unsorted(in *record.Inbox, say record.Describer) (all []Unsorted) {
	in.CutShort = in.CutShort || p.family.cutShort
	for _, d := range p.doubts() {
		const mostNamed = 3
		named := d.records[max(len(d.records)-mostNamed, 0):]
		headline := phrase.Say("alert.unsorted", "why", d.why, "holder", d.holder.Survivor, "other", d.other.Survivor)
		if more := len(d.records) - len(named); more > 0 {
			headline += phrase.Comma + phrase.Say("alert.unsortedMore", "count", more)
		}
		alert := in.Raise(record.AlertUnsorted, headline, named, say)
		alert.Remedy = phrase.Label("remedy.sort", d.holder.Survivor)
		if d.holder.Survivor != p.Survivor {
			continue
		}
		unsorted := Unsorted{Other: d.other.Survivor}
		for _, r := range d.records {
			unsorted.Records = append(unsorted.Records, r.ID)
		}
		all = append(all, unsorted)
	}
	return all
}
