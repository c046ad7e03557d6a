package roster

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// The values of a word on a write-off. To wait is the safer.
const (
	awaited = "awaited"
	givenUp = "given up"
)

func wordOnWriteOff(at event.Position, c *Change) word {
	if c.WriteOff.Undo {
		return wordOf(at, c, awaited, 1)
	}
	return wordOf(at, c, givenUp, 0)
}

// writeOffLine changes nothing by a write-off that only repeats another.
func (r *Roster) writeOffLine(at event.Position, c *Change) {
	line := c.WriteOff.Line
	kept := r.say(subject{about: aboutWriteOff, line: line}, wordOnWriteOff(at, c))
	off := kept.value == givenUp
	i, listed := r.byLine[line]
	if !listed || c.Asked != nil && r.members[i].WrittenOff == off && !r.members[i].Superseded && r.members[i].MayWrite() {
		return
	}
	r.members[i].WrittenOff, r.members[i].Superseded = off, false
	r.noteDeparture(line, kept.change.Stamped)
	r.losses.noteGone(line, kept.record.Term)
	r.writtenOffWhole = slices.DeleteFunc(slices.Clone(r.writtenOffWhole), func(other event.PhoneID) bool { return other == line })
	if off && len(kept.change.Stamped) == 0 { // as in releases up to 0.7.0
		r.writtenOffWhole = append(r.writtenOffWhole, line)
	}
}

// writeOffGaps leaves alone the positions of any act that comes after this one.
func (r *Roster) writeOffGaps(at event.Position, c *Change) {
	gap, unsent, s := c.WriteOff.Gap, c.Unsent, subject{about: aboutGaps}
	if !c.WriteOff.Undo {
		r.givenUp = r.givenUp.Union(gap)
	}
	r.say(s, wordOnWriteOff(at, c))
	for _, later := range slices.Backward(r.words[s]) {
		if later.record == at {
			break
		}
		gap, unsent = gap.Minus(later.change.WriteOff.Gap), unsent.Minus(later.change.Unsent)
	}
	if c.WriteOff.Undo {
		r.writtenOff, r.unsentOff = r.writtenOff.Minus(gap), r.unsentOff.Minus(unsent)
	} else {
		r.writtenOff, r.unsentOff = r.writtenOff.Union(gap), r.unsentOff.Union(unsent)
	}
}

func (c *Change) sharesGapWith(other *Change) bool {
	return len(c.WriteOff.Gap.Intersect(other.WriteOff.Gap))+len(c.Unsent.Intersect(other.Unsent)) > 0
}

// WriteOffOf is the act by which a line is written off, or is waited for again. It is zero if there is none.
func (r *Roster) WriteOffOf(line event.PhoneID) Act {
	w, said := r.inForce(subject{about: aboutWriteOff, line: line})
	if !said {
		return Act{}
	}
	return Act{Record: w.record, Change: *w.change}
}

// WrittenOffWhole reports whether a phone was written off by a release that listed no skipped writes. That gave those up too.
func (r *Roster) WrittenOffWhole(phone event.PhoneID) bool {
	return slices.Contains(r.writtenOffWhole, phone)
}

// UnsentWrittenOff is the writes with no position that the operator has stopped waiting for. It is not to be changed.
func (r *Roster) UnsentWrittenOff() stretch.Ranges { return r.unsentOff }
