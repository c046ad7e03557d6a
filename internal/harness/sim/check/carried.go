package check

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/model/event"
)

// This file is promise 11: a copied write is on three enrolments, outlives any two, and reaches a server without its author.

// carrying is what the record knows of a write's copies on other phones.
type carrying struct {
	copied bool                   // its author has been told so
	ever   map[event.PhoneID]bool // the enrolments that have had it durably
	lost   map[event.PhoneID]bool // those of them that a fault has taken it from
}

// A stretch is one record of carried writes.
type stretch struct {
	writes []*write
	spread bool // it counts for no claim that a write is copied
}

// Number counts the record's disks from zero.
func (d *Disk) Number() int { return slices.Index(d.record.disks, d) }

// Carries reports whether the disk is known to have a stretch.
func (d *Disk) Carries(key string) bool { return d.stretches[key] != nil }

// Carry notes that a stretch of other phones' writes is durable. Each must be what its author wrote.
func (d *Disk) Carry(key string, events []event.Event, spread bool) {
	s := &stretch{spread: spread}
	for _, e := range events {
		w := d.record.writes[e.ID]
		if w == nil || !sameEvent(e, w.Event) {
			d.record.Fail(finding(ErrStranger, "%s carries %s %.14s, which is not what was written", d.Name, e.ID, e.Body))
			return
		}
		if w.carrying.ever == nil {
			w.carrying.ever, w.carrying.lost = map[event.PhoneID]bool{}, map[event.PhoneID]bool{}
		}
		if !spread {
			w.carrying.ever[d.Enrolment] = true
			d.firstCopies[w]++
		}
		if _, had := d.carriedSince[w]; !had {
			d.carriedSince[w] = d.record.now()
		}
		s.writes = append(s.writes, w)
	}
	d.stretches[key] = s
}

// CarriesOnly notes that the phone has deleted every stretch but some.
func (d *Disk) CarriesOnly(keys map[string]bool) {
	for _, key := range slices.Sorted(maps.Keys(d.stretches)) {
		if !keys[key] {
			d.removeStretch(key, false)
		}
	}
}

func (d *Disk) removeStretch(key string, byFault bool) {
	s := d.stretches[key]
	if s == nil {
		return
	}
	delete(d.stretches, key)
	for _, w := range s.writes {
		if !d.hasStretchWith(w) {
			delete(d.carriedSince, w)
		}
		if s.spread {
			continue
		}
		w.carrying.lost[d.Enrolment] = w.carrying.lost[d.Enrolment] || byFault
		if d.firstCopies[w]--; d.firstCopies[w] == 0 {
			d.record.checkCopied(w)
		}
	}
}

func (d *Disk) hasStretchWith(w *write) bool {
	for _, s := range d.stretches {
		if slices.Contains(s.writes, w) {
			return true
		}
	}
	return false
}

// LeavesToReview notes that a retiring holder may drop a revoked phone's write. Such a holder counts as one of the two phones
// that the write must outlive.
func (d *Disk) LeavesToReview(id event.ID) {
	if w := d.record.writes[id]; w != nil && w.carrying.lost != nil {
		w.carrying.lost[d.Enrolment] = true
	}
}

// Wards is where enrolments work, as an author knows it.
type Wards struct {
	Of    map[event.PhoneID]string
	InUse int
}

// Suffice reports whether a write that some different enrolments hold may be called copied.
func (wards Wards) Suffice(phones []event.PhoneID) bool {
	among := map[string]bool{}
	for _, phone := range phones {
		among[wards.Of[phone]] = true
	}
	delete(among, "")
	return len(phones) >= event.SafeCopies && len(among) >= min(2, wards.InUse)
}

// ToldCopied notes that an author was told that its write is copied.
func (r *Record) ToldCopied(id event.ID, wards Wards) {
	w := r.writes[id]
	phones := slices.Sorted(maps.Keys(w.carrying.ever))
	if !w.carrying.ever[id.Phone] {
		phones = append(phones, id.Phone)
	}
	if !wards.Suffice(phones) {
		r.Fail(finding(ErrHidden, "%s was called copied, and only phones %08x have had it, in too few wards or too few", w, phones))
	}
	w.carrying.copied = true
	r.checkCopied(w)
}

// checkCopied demands that a copied write outlives any two phones, less as many as faults have taken it from. A holder's
// copy may give way to a keeper's, and that to symbols.
func (r *Record) checkCopied(w *write) {
	if !w.carrying.copied || w.archived {
		return
	}
	accounted := map[event.PhoneID]bool{} // the enrolments that carry it, or have lost it to a fault
	for _, d := range r.disks {
		if d.firstCopies[w] > 0 || w.carrying.lost[d.Enrolment] || d.Enrolment != 0 && w.lost[d.Enrolment] {
			accounted[d.Enrolment] = true
		}
	}
	others := slices.DeleteFunc(slices.Clone(r.disks), func(d *Disk) bool { return d.Enrolment == 0 || accounted[d.Enrolment] })
	short := event.SafeCopies - len(accounted)
	if len(plainHolders(w, others)) < short && !r.outlives(w, others, short-1) {
		r.Fail(finding(ErrLost, "%s is copied, but only %d phones carry it or have lost it to faults, and only %08x keep it", w, len(accounted), plainHolders(w, others)))
	}
}

// carriedIn finds a disk of a claim that has carried a write since before the claim's time.
func (c Claim) carriedIn(w *write) (_ *Disk, since time.Duration) {
	if w.carrying.ever == nil || c.UnderReview != nil && c.UnderReview(w.ID.Phone) {
		return nil, 0
	}
	for _, d := range c.Disks {
		if since, carries := d.carriedSince[w]; carries && since < c.Since {
			return d, since
		}
	}
	return nil, 0
}
