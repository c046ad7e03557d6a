package live

import (
	"math"
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A boot's newest writes are news, and go ahead of any backlog.
	freshWrites = 4
	// Beyond a boot's newest writes, only as many of a chart's notes and vital signs are posted as a hub would keep.
	routineWrites = 64
	// Signing is slow in a browser. A long outbox is posted so many writes at a time, and no faster than it is sent.
	writesAtOnce = 128
)

// never is a position that no chart reaches.
var never = event.Position{Term: math.MaxUint64, Seq: 1}

// author is the phone's part in posting its own writes.
type author struct {
	ready    bool           // it knows what its hub has
	posted   stretch.Ranges // the writes that the hub has, that are queued for it, or that need no post
	withheld bool           // one of those is a record of care that is too large to post
	done     bool           // at the last look, every write had been dealt with
	row      uint64         // the number of the phone's row when it was last done
	routine  map[series]int // how many notes and vital signs it has dealt with since it was last done
}

// A series is one boot's posts on one topic.
type series struct {
	boot  uint64
	topic post.Topic
}

// postOwnWrites posts what the hub lacks, the newest first.
func (v *View) postOwnWrites(o Offering) {
	a := &v.author
	if !a.ready || !v.hub && v.uplink == nil {
		return
	}
	outbox, _ := v.cfg.Phone.Outbox()
	newest := v.newestCounter(outbox)
	room := writesAtOnce
	if !v.hub {
		room -= v.uplink.feed.countLate()
	}
	for _, r := range slices.Backward(outbox.Minus(a.posted).Minus(v.leftTo(o))) {
		for counter := r.To; counter >= r.From; counter-- {
			age := uint32(math.MaxUint32) // how many writes have come since
			if r.Boot == v.cfg.Boot {
				age = newest - counter
			}
			if room--; room < 0 && age >= freshWrites && !v.skipping() {
				break
			}
			if e, ok := v.cfg.Phone.OwnWrite(r.At(counter)); ok {
				v.post(&e, age)
			}
		}
	}
	saved, before := v.cfg.Phone.LastSaved()
	for i := range slices.Backward(saved) {
		if !a.posted.Has(saved[i].ID) {
			v.post(&saved[i], math.MaxUint32)
		}
	}
	wasDone := a.done
	if a.done = len(outbox.Minus(a.posted)) == 0; a.done {
		a.routine = nil
		if a.withheld {
			before = never
		}
		row := v.cfg.Table.Row(v.cfg.Self)
		if v.uplink != nil && (!wasDone || row.Number != a.row && len(row.Unsaved) > 0) {
			v.uplink.feed.owesHeard = true
		}
		a.row = row.Number
		v.heard[v.cfg.Self] = hearing{at: v.clock, unposted: before, posted: slices.Clone(a.posted), row: a.row}
	}
}

func (v *View) newestCounter(outbox stretch.Ranges) (newest uint32) {
	for _, r := range outbox {
		if r.Boot == v.cfg.Boot {
			newest = r.To
		}
	}
	return newest
}

// post deals with one write, after which so many others have been made.
func (v *View) post(e *event.Event, age uint32) {
	if it := v.sign(e, age); it != nil && !v.hub {
		v.uplink.feed.queue(it, age < freshWrites)
	}
}

// sign makes and keeps the post of a write, which the caller must get to the hub. It is nil if the write has none.
func (v *View) sign(e *event.Event, age uint32) *Item {
	v.author.posted.Add(e.ID)
	topics := v.Topics(e)
	routine := post.AllRoutine(topics)
	if len(topics) == 0 || routine && !v.author.countRoutine(series{e.ID.Boot, topics[0]}) && age >= routineWrites {
		return nil
	}
	it := v.item(post.Sign(v.cfg.Site, v.cfg.Secret, e), e)
	if len(it.post) > post.MaxBytes {
		v.author.withheld = v.author.withheld || !routine
		return nil
	}
	v.add(nil, it, age < freshWrites)
	return it
}

// countRoutine counts one more write of a series, the newest first, and reports whether a hub would keep it.
func (a *author) countRoutine(s series) (kept bool) {
	if a.routine == nil {
		a.routine = map[series]int{}
	}
	a.routine[s]++
	return a.routine[s] <= s.topic.Limit()
}

// resume takes a new hub's word on which of the phone's writes it has.
func (a *author) resume(yours *wire.Heard) {
	*a = author{ready: true, posted: yours.Posted, withheld: yours.Unposted == never}
}
