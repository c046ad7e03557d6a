package check_test

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"lifeboat/internal/format/share"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

func blockOf(seal uint64, layer share.Layer) share.Block {
	return share.Block{Span: event.Span{Term: term, From: 1, To: 4}, Seal: seal, Layer: layer}
}

func keepShares(d *check.Disk, seal uint64, count int) {
	for _, layer := range share.Layers {
		d.KeepShare(fmt.Sprint(layer, count), blockOf(seal, layer), count)
	}
}

// release has the site's phones drop their plain copies.
func (s *site) release() {
	for _, d := range s.disks {
		d.Drop("page")
	}
}

func TestSymbolsStandInForCopiesOnlyWhenTheyAreEnough(t *testing.T) {
	for name, c := range map[string]struct {
		want  error
		after func(*site) // the first three phones have half of what decodes
	}{
		"a fourth phone has as much": {nil, func(s *site) { keepShares(s.disks[3], 1, share.Half) }},
		"it has one symbol fewer":    {check.ErrLost, func(s *site) { keepShares(s.disks[3], 1, share.Half-1) }},
		"it has another seal's":      {check.ErrLost, func(s *site) { keepShares(s.disks[3], 2, share.Half) }},
		"it is a clone":              {check.ErrLost, func(s *site) { keepShares(s.NewDisk("clone", 1), 1, share.Half) }},
		"it has one layer":           {check.ErrLost, func(s *site) { s.disks[3].KeepShare("y", blockOf(1, share.Essentials), share.Half) }},
		"a fault took its symbols": {nil, func(s *site) {
			keepShares(s.disks[3], 1, share.Half)
			s.disks[3].Destroy()
		}},
		"it trims them after the release": {check.ErrLost, func(s *site) {
			keepShares(s.disks[3], 1, share.Half)
			s.release()
			keepShares(s.disks[3], 1, 100)
			s.disks[3].ReleasedSymbols(event.Spans{blockOf(1, share.Rest).Span})
			s.disks[3].Drop(fmt.Sprint(share.Rest, share.Half))
		}},
		"a fifth drops its own unasked": {check.ErrLost, func(s *site) {
			fifth := s.NewDisk("fifth", 5)
			keepShares(s.disks[3], 1, share.Half)
			keepShares(fifth, 1, share.Half)
			fifth.Drop(fmt.Sprint(share.Rest, share.Half))
		}},
	} {
		s := newSite()
		for _, d := range s.disks[:3] {
			keepShares(d, 1, share.Half)
		}
		c.after(s)
		s.release()
		if !errors.Is(s.Err(), c.want) {
			t.Errorf("%s: got %v, want %v", name, s.Err(), c.want)
		}
	}
}

func TestSymbolsThatOutliveTwoPhonesMustStillBeTwiceWhatDecodes(t *testing.T) {
	for phones, want := range map[int]error{15: check.ErrLost, 16: nil} {
		s := newSite()
		for n := range phones {
			keepShares(s.NewDisk(fmt.Sprint("more-", n), event.PhoneID(10+n)), 1, share.K/8)
		}
		s.release()
		if !errors.Is(s.Err(), want) {
			t.Errorf("%d phones: got %v, want %v", phones, s.Err(), want)
		}
	}
}

func TestAServerOwesWhatSymbolsDecodeAndMustListTheRest(t *testing.T) {
	s := newSite()
	first, second := s.NewDisk("first", 8), s.NewDisk("second", 9)
	keepShares(first, 1, share.Half)
	keepShares(second, 1, share.Half)
	one := check.Claim{Disks: []*check.Disk{first}, Since: math.MaxInt64}
	both := check.Claim{Disks: []*check.Disk{first, second}, Since: math.MaxInt64}
	if err := s.Includes(nil, one); err != nil {
		t.Errorf("one phone's symbols are owed: %v", err)
	}
	if err := s.Includes(nil, both); !errors.Is(err, check.ErrLost) {
		t.Errorf("two phones' symbols are not owed: %v", err)
	}
	if err := s.Accounts(nil, check.Gaps{}, one); !errors.Is(err, check.ErrHidden) {
		t.Errorf("a page with too few symbols need not be listed: %v", err)
	}
}

func TestTheRightStartOfOneSpoiledShareIsOwed(t *testing.T) {
	for right, want := range map[int]error{share.Half: check.ErrLost, share.Half - 1: nil} {
		s := newSite()
		sound, forger := s.NewDisk("sound", 5), s.NewDisk("forger", 6)
		keepShares(sound, 1, share.Half)
		claim := check.Claim{Disks: []*check.Disk{sound, forger}, Since: math.MaxInt64}
		for _, layer := range share.Layers {
			claim.Remnants = append(claim.Remnants, check.Remnant{Of: forger, Item: share.Item{Block: blockOf(1, layer), Count: right}})
		}
		if err := s.Includes(nil, claim); !errors.Is(err, want) {
			t.Errorf("with %d right symbols: %v", right, err)
		}
	}
}
