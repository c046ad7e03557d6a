package phone

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// This file says how far each of the phone's own writes has got. One that is neither Unsaved nor Saved has been lost by
// this disk: see Restore.

// Progress is how far a write of the outbox has got.
type Progress struct {
	Notice
	Verdict    Verdict
	Copied     bool // other phones hold it too
	Elsewhere  bool // it is a picture that the phones have no room for, and a spare, a mirror or a USB copy has
	Dismissed  bool // see Phone.Dismiss
	Unreadable bool // the disk cannot give it just now
}

func (p *Phone) progressOf(w *pending) Progress {
	return Progress{
		Notice: w.notice(), Verdict: p.verdictOn(w), Copied: p.mesh.Copied().Has(w.id), Dismissed: p.isDismissed(w),
		Unreadable: p.outbox.byID[w.id] == nil, Elsewhere: w.detached && p.elsewhere().Has(w.position),
	}
}

// Unsaved lists the writes of the outbox: the unreadable ones, and then the rest, oldest first. It reads nothing from the disk.
func (p *Phone) Unsaved() (writes []Progress) {
	for _, w := range slices.AppendSeq(slices.Clone(p.outbox.suspended), p.outbox.writes.all()) {
		writes = append(writes, p.progressOf(w))
	}
	return writes
}

// ProgressOf gives one write of Unsaved, if it is among them.
func (p *Phone) ProgressOf(id event.ID) (_ Progress, unsaved bool) {
	if w := p.outbox.byID[id]; w != nil {
		return p.progressOf(w), true
	}
	if i := slices.IndexFunc(p.outbox.suspended, func(w *pending) bool { return w.id == id }); i >= 0 {
		return p.progressOf(p.outbox.suspended[i]), true
	}
	return Progress{}, false
}

// Saved reports whether a server has told this phone that one of its writes is safe. The position is zero if it is not known.
func (p *Phone) Saved(id event.ID, at event.Position) bool {
	s := &p.outbox.safe
	return p.outbox.byID[id] == nil && (s.latest.Has(id) || s.earlier.IDs.Has(id) || at.Seq != 0 && !s.earlier.Through.Before(at))
}

// The list of safe writes grows with each boot, so the part that keeps changing is stored apart.
const (
	latestSafeKey  = "psafe"
	earlierSafeKey = "psafe-earlier"
)

// safeWrites names the writes that have left the outbox because they were safe.
type safeWrites struct {
	latest  stretch.Ranges // those that did in this boot
	earlier earlierSafe
}

type earlierSafe struct {
	IDs stretch.Ranges
	// Through is the highest position that was seen safe before the list began. Releases up to 0.7.0 kept nothing more.
	Through event.Position
}

// loadSafeWrites is told the highest position of any write that this disk has seen safe.
func loadSafeWrites(st store.Store, highest event.Position) (s safeWrites) {
	if pack.Load(st, earlierSafeKey, &s.earlier) != nil {
		s.earlier = earlierSafe{Through: highest}
	}
	var last stretch.Ranges
	if pack.Load(st, latestSafeKey, &last) == nil {
		s.earlier.IDs = s.earlier.IDs.Union(last)
	}
	return s
}

// add must come before the writes' records are deleted.
func (s *safeWrites) add(st store.Store, writes []*pending) {
	if len(writes) == 0 {
		return
	}
	if len(s.latest) == 0 {
		st.Put(earlierSafeKey, pack.Record(s.earlier))
	}
	for _, w := range writes {
		s.latest.Add(w.id)
	}
	st.Put(latestSafeKey, pack.Record(s.latest))
}
