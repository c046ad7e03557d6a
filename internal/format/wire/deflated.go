package wire

import (
	"errors"

	"lifeboat/internal/model/pack"
)

// Some messages list every term several times over, and a mission of months has hundreds of terms. Once such a message is
// long, its fields are deflated, and sent after a zero byte. A CBOR array never starts with that.
const (
	deflatedMark  = 0
	leastDeflated = 1 << 10
)

// shrink deflates a message's encoded fields, if that is worth doing.
func shrink(m Message, fields []byte) []byte {
	if len(fields) < leastDeflated || len(fields) > MaxMessage {
		return fields
	}
	if repeatsItself(m) {
		if deflated := pack.Deflate(fields); len(deflated) < len(fields) {
			return append([]byte{deflatedMark}, deflated...)
		}
	}
	return fields
}

func repeatsItself(m Message) bool {
	switch m := m.(type) {
	case *Proof, *Roster, *Welcome, *Report, *Plan, *SiteStanding, *AskCharts:
		return true
	case *Chart:
		return len(m.Order) > 0 // the rest is packed already
	case *List:
		return len(m.Silences) > 1 // likewise
	}
	return false
}

// expand undoes shrink.
func expand(fields []byte) ([]byte, error) {
	if len(fields) == 0 || fields[0] != deflatedMark {
		return fields, nil
	}
	fields, err := pack.Inflate(fields[1:], MaxMessage+1)
	if len(fields) > MaxMessage {
		return nil, errors.New("it is too long")
	}
	return fields, err
}
