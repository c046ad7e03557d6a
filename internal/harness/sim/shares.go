package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/format/share"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A forgedShare names a share that the simulator has altered.
type forgedShare struct {
	of    event.PhoneID
	block share.Block
}

// examineShare checks a stored share against the page that it names, by coding that page again. The record can then
// count symbols, where to decode after every step would be far too slow.
func (d *disk) examineShare(key string) {
	lib := &d.world.library
	d.spoiled[key] = true
	var s share.Share
	if pack.Load(d.Store, key, &s) != nil || !s.Valid() {
		return
	}
	forged := lib.forgedShares[forgedShare{d.truth.Enrolment, s.Block}]
	if coder := lib.coder(s.Block); coder != nil && sound(s, coder, d.truth.Enrolment, forged) {
		delete(d.spoiled, key)
		lib.shares[key] = share.Item{Block: s.Block, Count: s.Count()}
		d.cutFromForgery[key] = forged && (s.Proof == nil || s.Proof.Dropped != event.Hash{})
	} else if !forged {
		d.world.record.Fail(fmt.Errorf("%w: %s keeps symbols of %v that are not its own of that page", check.ErrStranger, d.truth.Name, s.Block))
	}
}

// remnants is the right start of each of the disk's forged shares.
func (d *disk) remnants() (remnants []check.Remnant) {
	for _, key := range slices.Sorted(maps.Keys(d.spoiled)) {
		var s share.Share
		if d.rotten[key] || pack.Load(d.Store, key, &s) != nil || !s.Valid() {
			continue
		}
		coder := d.world.library.coder(s.Block)
		right := 0
		for right < s.Count() && bytes.Equal(s.Symbol(right), coder.Symbol(d.truth.Enrolment, right)) {
			right++
		}
		remnants = append(remnants, check.Remnant{Of: d.truth, Item: share.Item{Block: s.Block, Count: right}})
	}
	return remnants
}

// outlivedByRemnant reports whether all of a share is still on the disk, at the start of a forged one that the record
// does not count. A phone rightly keeps the longer of two that both fail their proofs.
func (d *disk) outlivedByRemnant(key string) bool {
	gone, isShare := d.world.library.shares[key]
	return isShare && slices.ContainsFunc(d.remnants(), func(r check.Remnant) bool { return r.Block == gone.Block && r.Count >= gone.Count })
}

// gaveWayToResent reports whether a share that was cut from a forgery, and so fails its proof though it is right, has
// made way for one that a server has sent anew.
func (d *disk) gaveWayToResent(key string) bool {
	shares := d.world.library.shares
	for other := range d.held {
		if d.cutFromForgery[key] && shares[other].Block == shares[key].Block && !d.cutFromForgery[other] && !d.spoiled[other] {
			return true
		}
	}
	return false
}

// sound looks at a share's last symbol, and at all the others if it is in doubt.
func sound(s share.Share, coder *share.Coder, of event.PhoneID, doubted bool) bool {
	for n := s.Count() - 1; n >= 0 && (doubted || n == s.Count()-1); n-- {
		if !bytes.Equal(s.Symbols[n*s.Width:][:s.Width], coder.Symbol(of, n)) {
			return false
		}
	}
	return true
}

// noteShare records which of the cases that shares add a story has come to.
func (d *disk) noteShare(key string) {
	it := d.world.library.shares[key]
	w := d.world
	if it.Block.Layer == share.Large {
		w.reach(LargeCoded)
		return
	}
	w.reach(PageCoded)
	for block := range w.library.coders {
		if block.Layer != share.Large && block.Seal != it.Block.Seal && block.Span.Page() == it.Block.Span.Page() {
			w.reach(SealedTwice)
		}
	}
}

// coder is nil for a block of a run that no disk has ever had whole.
func (lib *library) coder(block share.Block) *share.Coder {
	if r, known := lib.whole[block.Seal]; known && lib.coders[block] == nil {
		lib.coders[block] = share.NewCoder(r, block.Layer)
	}
	return lib.coders[block]
}

// Coded is how many safe writes owe their safety to symbols.
func (w *World) Coded() int { return w.record.Coded(w.disksBut(func(int) bool { return false })) }

// anyShares draws so many of the disk's shares.
func (d *disk) anyShares(count int) []string {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(d.List())), func(key string) bool { return !strings.HasPrefix(key, shareKeys) })
	d.world.dice.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:min(count, len(keys))]
}

// spoilShares alters some of the phone's shares while its app is stopped. A rotten one cannot be read. A forged one
// can, and has one wrong byte in each symbol from some point on.
func (d *device) spoilShares(l line) {
	w := d.world
	d.hangUp()
	d.stop()
	d.disk.crash()
	for _, key := range d.disk.anyShares(l.number("n", 1)) {
		var s share.Share
		if pack.Load(d.disk.Store, key, &s) != nil {
			continue
		}
		d.harm()
		d.disk.truth.Spoil(key)
		d.disk.standing.deletions++
		value := []byte("rot")
		if l.verb == "phone_forges_symbols" {
			for n := w.dice.IntN(s.Count()); n < s.Count(); n++ {
				s.Symbols[n*s.Width+w.dice.IntN(s.Width)] ^= 1 << w.dice.IntN(8)
			}
			value = pack.Record(s)
			w.library.forgedShares[forgedShare{d.id, s.Block}] = true
		}
		d.disk.Store.Put(key, value)
		w.reach(SymbolsSpoiled)
	}
	w.record.Fail(d.disk.Store.Sync())
	d.disk.crash()
	d.boot()
}
