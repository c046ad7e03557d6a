package directory

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const (
	// A snapshot and the open term's last volume grow by so many pages at a time. At a busy hospital the pages that they
	// have yet to cover are then mostly those of the last few hours, which a rebuild fetches first in any case.
	growthPages = VolumePages / 2
	// Each phone takes a new snapshot once in so many pages, at a page that goes by its number. So a snapshot crosses to
	// a few phones at each page, and some phone always has a fresh one.
	renewalPages = 3 * VolumePages
	// FreshWithin is the most pages that follow the newest snapshot that a server would make.
	FreshWithin = growthPages
)

// A Plan is the parts that a history should have.
type Plan struct {
	extent  event.Spans
	volumes []event.Span // in order
}

// PlanFor divides the positions that exist. A volume is of known positions alone, and in the open term it grows by
// growthPages at a time. A history that is no longer than one volume has none.
func PlanFor(extent, known event.Spans, open event.Term) Plan {
	p := Plan{extent: extent}
	if p.pagesAfter(event.Position{}) <= VolumePages {
		return p
	}
	for _, span := range extent {
		for span.Valid() {
			bounds := Bounds(span.First())
			volume := event.Span{Term: span.Term, From: bounds.From, To: min(span.To, bounds.To)}
			span.From = volume.To + 1
			if volume.Term == open && volume != bounds {
				volume.To -= uint32(volume.Len() % (growthPages * volume.Page().Len()))
			}
			if volume.Valid() && known.Covers(volume) && extent.Covers(volume) {
				p.volumes = append(p.volumes, volume)
			}
		}
	}
	return p
}

// pagesAfter is how many pages' worth of positions follow one.
func (p Plan) pagesAfter(at event.Position) int {
	pages := 0.0
	for _, span := range p.extent {
		if span.Term == at.Term {
			span.From = max(span.From, at.Seq+1)
		}
		if span.Term >= at.Term && span.Valid() {
			pages += float64(span.Len()) / float64(span.Page().Len())
		}
	}
	return int(pages)
}

// Covers is the positions that a snapshot should cover.
func (p Plan) Covers() event.Spans { return event.SpansOf(slices.Clone(p.volumes)...) }

// Owed is what a phone with a holding should be sent.
func (p Plan) Owed(has Holding, phone event.PhoneID) (owed Holding) {
	for _, volume := range p.volumes {
		if !has.Volumes.Covers(volume) {
			owed.Volumes = owed.Volumes.Extend(volume)
		}
	}
	if len(p.volumes) == 0 {
		return owed
	}
	last := p.volumes[len(p.volumes)-1]
	if len(has.Snapshot) == 0 || has.Snapshot[0].Last().Before(last.Last()) && p.renewalDue(has.Snapshot[0].Last(), phone) {
		owed.Snapshot = event.Spans{last}
	}
	return owed
}

// renewalDue reports whether a phone's page for renewal lies after the end of its snapshot, and is sure to be covered by a new one.
func (p Plan) renewalDue(held event.Position, phone event.PhoneID) bool {
	round := func(page int) int { return (page + int(phone%renewalPages)) / renewalPages }
	pages := p.pagesAfter(event.Position{})
	return round(pages-growthPages+1) > round(pages-p.pagesAfter(held))
}

// A Source is the history that parts are made from.
type Source struct {
	census.History
	ChartsIn func(page event.Span) ([]event.Entity, error)
	// Sealed gives a page's seal, and the fingerprint of what is under it. It fails unless it is sure of both.
	Sealed func(page event.Span) (seal uint64, fingerprint event.Hash, ok bool)
	Ends   []int64 // for each span that the plan's snapshot covers, a time by which all of it was stamped
	// Shortlist has the charts that were found to be in use, and a time. The press adds the others.
	Shortlist census.Shortlist
	// Complete says that those are all the charts in use, and were found with every record that the snapshot covers.
	Complete bool
	Lately   event.Spans // the positions that may have been stamped from that time on
	Care     census.Care
}

// A Press makes and signs parts, and holds those that it has made. It never changes, so any goroutine may read it.
// The zero value has none.
type Press struct {
	plan     Plan // that it was last made to
	volumes  map[event.Span]Part
	snapshot event.Spans // the span in its name, if one has been made
	sections []Part
	entries  int // in those
}

// Lacks says what the press must make before it can send what a plan owes a phone.
func (p Press) Lacks(plan Plan, owed Holding) (volumes, snapshot bool) {
	volumes = len(owed.Volumes) > 0 && !slices.Equal(plan.volumes, p.plan.volumes)
	snapshot = len(owed.Snapshot) > 0 && !slices.Equal(owed.Snapshot, p.snapshot) && p.outgrownBy(plan)
	return volumes, snapshot
}

// outgrownBy reports whether there is enough new history to be worth another snapshot: as many entries as the last had. That
// keeps the work a small share of the server's time, however many charts are in use. A snapshot of one section always is.
func (p Press) outgrownBy(plan Plan) bool {
	if len(p.sections) <= 1 {
		return true
	}
	end := p.snapshot[0].Last()
	return plan.pagesAfter(end)*end.Page().Len() >= p.entries
}

// Parts is what the press has that a phone is owed, as far as the whole directory fits its room for that. The snapshot
// comes first, but leaves a quarter of the room if volumes need it, since a patient who came after it needs them all.
func (p Press) Parts(now Plan, has Holding, phone event.PhoneID, room int64) (parts []Part) {
	_, reserved := p.volumesFor(has, phone, room/4)
	sections, taken := fitting(p.sections, phone, room-reserved)
	newer := len(p.snapshot) > 0 && (len(has.Snapshot) == 0 || has.Snapshot[0].Last().Before(p.snapshot[0].Last()))
	if newer && len(now.Owed(has, phone).Snapshot) > 0 {
		parts = sections
	}
	volumes, _ := p.volumesFor(has, phone, room-taken)
	return append(parts, volumes...)
}

// Volumes is those of Parts that are sure to fit beside a snapshot that is still to be made.
func (p Press) Volumes(has Holding, phone event.PhoneID, room int64) []Part {
	volumes, _ := p.volumesFor(has, phone, room/4)
	return volumes
}

// volumesFor chooses a phone's volumes. It gives those that the phone lacks, and the room that they all take.
func (p Press) volumesFor(has Holding, phone event.PhoneID, room int64) (lacked []Part, taken int64) {
	var volumes []Part
	for _, span := range p.plan.volumes {
		volumes = append(volumes, p.volumes[span])
	}
	volumes, taken = fitting(volumes, phone, room)
	return slices.DeleteFunc(volumes, func(v Part) bool { return has.Volumes.Covers(v.Name.Span[0]) }), taken
}

// size is about what the part takes on a phone's disk.
func (p Part) size() int64 {
	const wrapping = 140 + store.Overhead
	return int64(len(p.Data)) + wrapping
}

// Make is the press with all of a plan's volumes, and with its snapshot if that is asked for.
func (p Press) Make(plan Plan, snapshot bool, from Source, signer Signer) (Press, error) {
	tags := map[event.Entity]Tag{}
	var unread error
	chartsIn := func(page event.Span) (in []Tag) {
		entities, err := from.ChartsIn(page)
		unread = cmp.Or(unread, err)
		for _, entity := range entities {
			if _, met := tags[entity]; !met {
				if len(tags) >= mostNamed {
					clear(tags)
				}
				tags[entity] = TagOf(from.Care.Kinship(entity))
			}
			in = append(in, tags[entity])
		}
		return in
	}
	before, made := p, p.volumes
	p.plan = plan
	p.volumes = make(map[event.Span]Part, len(plan.volumes))
	for _, span := range plan.volumes {
		p.volumes[span] = made[span]
		if made[span].Data != nil {
			continue
		}
		charts, err := signer.remembered(OfVolume, span, func() ([]byte, error) {
			data := packVolume(span, chartsIn)
			return data, unread
		})
		if err != nil {
			return before, err
		}
		p.volumes[span] = signer.sign(OfVolume, span, slices.Concat(charts, packFingerprints(span, from.Sealed)))
	}
	if !snapshot || len(plan.volumes) == 0 {
		return p, nil
	}
	taken, err := p.take(from)
	if err != nil {
		return p, err
	}
	last := plan.volumes[len(plan.volumes)-1]
	p.snapshot = event.Spans{last}
	p.sections = nil
	p.entries = 0
	for number, section := range taken {
		p.sections = append(p.sections, signer.Section(last, number, section))
		p.entries += section.entries
	}
	return p, nil
}
