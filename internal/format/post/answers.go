package post

import (
	"encoding/binary"
	"math"

	"lifeboat/internal/model/event"
)

// Answers is a list of them as it is sent. A whole ward answers for each dose, and its answers share their term, as one
// phone's share their boot. So each such number is written as its difference from the last, which mostly takes one byte.
type Answers []Answer

// MarshalBinary gives the list's bytes.
func (list Answers) MarshalBinary() (b []byte, _ error) {
	put := func(numbers ...uint64) {
		for _, n := range numbers {
			b = binary.AppendUvarint(b, n)
		}
	}
	var last Answer
	var boot uint64
	for _, a := range list {
		put(uint64(a.Phone^last.Phone), uint64(a.Unposted.Term^last.Unposted.Term), uint64(a.Unposted.Seq^last.Unposted.Seq), uint64(len(a.Listed)))
		for _, id := range a.Listed {
			put(uint64(id.Phone^a.Phone), id.Boot^boot, uint64(id.Counter))
			boot = id.Boot
		}
		put(uint64(len(a.Proof)))
		b, last = append(b, a.Proof...), a
	}
	return b, nil
}

// UnmarshalBinary reads them back.
func (list *Answers) UnmarshalBinary(b []byte) error {
	r := numbers{rest: b}
	var a Answer
	var boot uint64
	for *list = nil; len(r.rest) > 0; *list = append(*list, a) {
		a.Phone ^= event.PhoneID(r.next(math.MaxUint32))
		a.Unposted.Term ^= event.Term(r.next(math.MaxUint64))
		a.Unposted.Seq ^= uint32(r.next(math.MaxUint32))
		a.Listed = nil
		for range r.next(MaxListed) {
			phone := a.Phone ^ event.PhoneID(r.next(math.MaxUint32))
			boot ^= r.next(math.MaxUint64)
			a.Listed = append(a.Listed, event.ID{Phone: phone, Boot: boot, Counter: uint32(r.next(math.MaxUint32))})
		}
		size := r.next(proofBytes)
		if size > uint64(len(r.rest)) || len(*list) == maxAnswers {
			return ErrMalformed
		}
		a.Proof, r.rest = append([]byte(nil), r.rest[:size]...), r.rest[size:]
	}
	return r.err
}

// maxAnswers is more than the phones that one form may call.
const maxAnswers = 1 << 14
