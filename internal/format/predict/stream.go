package predict

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is returned for a batch that no sender could have made, or that is beyond the receiver's limits.
var ErrMalformed = errors.New("a malformed batch of records")

// A Stream is one direction of one link. Both ends must see every batch, in order. After an error it is of no more use.
type Stream struct {
	model *model
}

// Pack codes some records, of which none is empty. A small model takes 20 kB in place of 160, and packs less well.
// To change between the two starts the learning again.
func (s *Stream) Pack(records [][]byte, small bool) []byte {
	c := newEncoder()
	m := s.begin(&c, small)
	for _, record := range records {
		for _, part := range [][]byte{binary.AppendUvarint(nil, uint64(len(record))), record} {
			for _, b := range part {
				m.code(&c, b)
			}
		}
	}
	m.code(&c, 0)
	return c.finish()
}

// Unpack undoes Pack. It fails once the records pass so many bytes, counting some more for each.
func (s *Stream) Unpack(packed []byte, limit, perRecord int) (records [][]byte, _ error) {
	c := newDecoder(packed)
	r := reader{s.begin(&c, false), &c}
	for {
		size, err := binary.ReadUvarint(r)
		switch {
		case err != nil || size > uint64(max(limit-perRecord, 0)):
			return nil, ErrMalformed
		case size == 0:
			return records, nil
		}
		limit -= int(size) + perRecord
		var record []byte
		for range size {
			b, err := r.ReadByte()
			if err != nil {
				return nil, err
			}
			record = append(record, b)
		}
		records = append(records, record)
	}
}

func (s *Stream) begin(c *coder, small bool) *model {
	size := largeHistory
	if c.bit(certain/2, one(small)) == 1 {
		size = smallHistory
	}
	if s.model == nil || len(s.model.history) != size {
		s.model = newModel(size)
	}
	return s.model
}

type reader struct {
	*model
	from *coder
}

func (r reader) ReadByte() (byte, error) {
	b := r.code(r.from, 0)
	if r.from.exhausted() {
		return 0, ErrMalformed
	}
	return b, nil
}
