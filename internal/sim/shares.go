package sim

import (
	"bytes"
	"fmt"

	"lifeboat/internal/pack"
	"lifeboat/internal/share"
	"lifeboat/internal/sim/check"
)

// putShare checks a share that a phone is storing against the page that it names, by coding that page again.
// The record can then count symbols, where to decode after every step would be far too slow.
func (d *disk) putShare(key string) {
	var s share.Share
	if pack.Load(d.Store, key, &s) != nil || !s.Valid() {
		return
	}
	lib := &d.world.library
	if coder := lib.coder(s.Block); coder == nil || !sound(s, coder, d) {
		d.forged[key] = true
		if !d.truth.Forges {
			d.world.record.Fail(fmt.Errorf("%w: %s keeps symbols of %v that are not its own of that page", check.ErrStranger, d.truth.Name, s.Block))
		}
		return
	}
	delete(d.forged, key)
	lib.shares[key] = share.Item{Block: s.Block, Count: s.Count()}
	d.touch(key)
}

// sound looks at a share's first and last symbols.
func sound(s share.Share, coder *share.Coder, d *disk) bool {
	last := s.Count() - 1
	return bytes.HasPrefix(s.Symbols, coder.Symbol(d.truth.Enrolment, 0)) && bytes.Equal(s.Symbols[last*s.Width:], coder.Symbol(d.truth.Enrolment, last))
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
