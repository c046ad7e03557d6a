package post

import "encoding/binary"

// numbers reads varints that may have come from anyone. After a fault it is empty, and gives zeros.
type numbers struct {
	rest []byte
	err  error
}

func (r *numbers) next(limit uint64) uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || n > limit {
		r.rest, r.err = nil, ErrMalformed
		return 0
	}
	r.rest = r.rest[size:]
	return n
}
