package shareplan

import (
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// A RunningTally is a Tally that is kept from one plan to the next. Counting a phone takes a search of the pages for
// each stretch that it holds, while seeing that it has not changed takes only a comparison. It is always equal to a
// fresh tally of the phones as they were last set.
type RunningTally struct {
	*Tally
	counted map[event.PhoneID]Keeper
}

// Over gives a tally of some pages: this one if it is of the same, or else one with no phones. The receiver may be nil.
func (r *RunningTally) Over(pages Pages) *RunningTally {
	if r != nil && slices.Equal(r.pages, pages) {
		return r
	}
	return &RunningTally{Tally: NewTally(pages), counted: map[event.PhoneID]Keeper{}}
}

// Set counts a phone as it is now, in place of how it was.
func (r *RunningTally) Set(phone event.PhoneID, k Keeper) {
	if old, counted := r.counted[phone]; counted && old.equal(k) {
		return
	}
	r.Drop(phone)
	r.Add(k)
	r.counted[phone] = k.clone()
}

// Drop stops counting a phone, if it was counted.
func (r *RunningTally) Drop(phone event.PhoneID) {
	if old, counted := r.counted[phone]; counted {
		r.Remove(old)
		delete(r.counted, phone)
	}
}

func (k Keeper) equal(other Keeper) bool {
	sameShares := slices.EqualFunc(k.Shares, other.Shares, func(a, b share.Holding) bool {
		return a.Layer == b.Layer && a.Count == b.Count && slices.Equal(a.Spans, b.Spans)
	})
	sameRoom := (k.Room == nil) == (other.Room == nil) && (k.Room == nil || *k.Room == *other.Room)
	sameCopies := slices.Equal(k.Duty, other.Duty) && slices.Equal(k.Whole, other.Whole)
	return sameShares && sameRoom && sameCopies && k.Proved == other.Proved && k.Present == other.Present
}

// clone shares no memory with the keeper, so that what is taken out of a tally is just what was put in.
func (k Keeper) clone() Keeper {
	k.Duty = slices.Clone(k.Duty)
	k.Whole = slices.Clone(k.Whole)
	k.Shares = slices.Clone(k.Shares)
	for i := range k.Shares {
		k.Shares[i].Spans = slices.Clone(k.Shares[i].Spans)
	}
	if k.Room != nil {
		k.Room = new(*k.Room)
	}
	return k
}
