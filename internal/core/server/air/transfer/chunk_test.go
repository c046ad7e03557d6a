package transfer

import (
	"testing"

	"lifeboat/internal/core/server/air/answer"
	"lifeboat/internal/format/wire"
)

func TestAChunkThatWasNotAskedForIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		chunk    wire.Chunk
		admitted bool
	}{
		"the bytes asked for":      {wire.Chunk{From: 100, Size: 1000, Data: make([]byte, 100)}, true},
		"their first part":         {wire.Chunk{From: 100, Size: 1000, Data: make([]byte, 10), More: true}, true},
		"a byte too many":          {wire.Chunk{From: 100, Size: 1000, Data: make([]byte, 101)}, false},
		"too few, as the last":     {wire.Chunk{From: 100, Size: 1000, Data: make([]byte, 10)}, false},
		"from another place":       {wire.Chunk{From: 101, Size: 1000, Data: make([]byte, 99)}, false},
		"of an answer of new size": {wire.Chunk{From: 100, Size: 2000, Data: make([]byte, 100)}, false},
	} {
		u := &Upload{answer: &answer.Answer{Key: answer.Key{Size: 1000}}}
		r := read{upload: u, asked: answer.Range{From: 100, To: 200}, next: 100}
		if err := r.admit(&c.chunk); (err == nil) != c.admitted {
			t.Errorf("%s: %v", name, err)
		}
	}
}
