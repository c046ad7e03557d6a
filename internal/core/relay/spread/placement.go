package spread

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

const (
	// Copies is how many phones carry each author's writes, beside the hubs. A random third of a site then lacks them
	// less than (2/3)^24 of the time, which is 6 in 100,000.
	Copies = 24
	// However small a ward is, so many of its phones carry each author's.
	leastInWard = 2
)

// A placement says which of some phones carry each author's writes.
//
// Each ward has a quota, by its size. An author is placed on those of the ward's phones that hash lowest with it. So a phone that
// comes or goes changes the place of few authors, and a holder gets one author's consecutive writes, which it can join.
type placement struct {
	wardOf map[event.PhoneID]string
	phones map[string][]event.PhoneID
	quota  map[string]int
}

// placeOn is given each phone's ward.
func placeOn(wardOf map[event.PhoneID]string) placement {
	p := placement{wardOf: wardOf, phones: map[string][]event.PhoneID{}, quota: map[string]int{}}
	for phone, ward := range wardOf {
		p.phones[ward] = append(p.phones[ward], phone)
	}
	wards := slices.Sorted(maps.Keys(p.phones))
	placed := 0
	for _, ward := range wards {
		p.quota[ward] = min(leastInWard, len(p.phones[ward]))
		placed += p.quota[ward]
	}
	for ; placed < min(Copies, len(wardOf)); placed++ {
		// The next goes to the ward with most phones for each copy. That is never one whose phones all have a copy.
		leanest := slices.MaxFunc(wards, func(a, b string) int { return len(p.phones[a])*(p.quota[b]+1) - len(p.phones[b])*(p.quota[a]+1) })
		p.quota[leanest]++
	}
	return p
}

// sparing takes out a ward's slow phones, if the rest are most of the ward and more than its quota. A copy on a slow phone
// takes about seven times the air. The quotas stay as they are, so each write is on as many phones of each ward.
func (p placement) sparing(slow map[event.PhoneID]bool) placement {
	for ward, phones := range p.phones {
		fast := slices.DeleteFunc(slices.Clone(phones), func(phone event.PhoneID) bool { return slow[phone] })
		if 2*len(fast) > len(phones) && len(fast) > p.quota[ward] {
			p.phones[ward] = fast
		}
	}
	return p
}

// takes reports whether a lot of an author's writes is placed on some phone. All that may be joined is in lot zero. Each bulky
// stretch is a lot of its own, so that the pictures of one busy camera do not all fall on the same phones.
type takes func(author event.PhoneID, lot uint32) bool

func (p placement) takes(phone event.PhoneID) takes {
	ward := p.wardOf[phone]
	others, quota := p.phones[ward], p.quota[ward]
	placed := slices.Contains(others, phone)
	return func(author event.PhoneID, lot uint32) bool {
		key := author + event.PhoneID(lot)
		own, ahead := score(key, phone), 0
		for i := 0; i < len(others) && ahead < quota; i++ {
			if others[i] != author && score(key, others[i]) < own {
				ahead++
			}
		}
		return placed && phone != author && ahead < quota
	}
}

// score is SplitMix64's mixing of the two numbers. No two pairs have the same.
func score(author, holder event.PhoneID) uint64 {
	x := uint64(author)<<32 | uint64(holder)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
