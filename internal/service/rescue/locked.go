package rescue

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A write whose copies a rescue cannot unlock may never have had a position, and a site knows its gaps by position. So those
// writes are given the positions of a made-up term, which the rescue's first line lists last among the missing. The line
// names the writes too, so that a later import which brings them closes the gap. The same goes for a write that awaits review,
// and that none of the phones has.

// These bound the writes that are named, so that a line stays within event.MaxLine. Any others stay missing.
const (
	mostLockedRanges = 200
	mostLockedWrites = 1 << 20
)

// standInsFor gives the last of those positions. Other writes have another term.
func standInsFor(locked stretch.Ranges, unsent event.Term) event.Position {
	sum := event.Digest(pack.Encode(locked))
	term := event.NewTerm(unsent.Number(), binary.BigEndian.Uint32(sum[:])|1<<31).WithPageSize(event.MaxPageSize)
	return event.Position{Term: term, Seq: uint32(locked.Len())}
}

// nameLocked adds the first and last id of each range to a line that has just been written.
func nameLocked(line []byte, locked stretch.Ranges) []byte {
	var named [][2]event.ID
	writes := 0
	for _, r := range locked {
		if writes += r.Len(); writes <= mostLockedWrites && len(named) < mostLockedRanges {
			named = append(named, [2]event.ID{r.At(r.From), r.At(r.To)})
		}
	}
	if len(named) == 0 {
		return line
	}
	text, _ := json.Marshal(named) // ids always can be
	return fmt.Appendf(bytes.TrimSuffix(line, []byte("}\n")), `,"missing_writes":%s}`+"\n", text)
}

// locked undoes nameLocked.
func (in *lineFields) locked() (*roster.LockedWrites, error) {
	if len(in.MissingWrites) == 0 {
		return nil, nil
	}
	var ids stretch.Ranges
	wellFormed := len(in.Own) > 0
	for _, ends := range in.MissingWrites {
		r := stretch.Only(ends[0])
		r.To = ends[1].Counter
		wellFormed = wellFormed && r.At(r.To) == ends[1]
		ids = append(ids, r)
	}
	if !wellFormed || !ids.Valid() || ids.Len() > mostLockedWrites {
		return nil, errors.New(`"missing_writes" is not as a rescue writes it`)
	}
	return &roster.LockedWrites{IDs: ids, StandIns: in.Own[len(in.Own)-1].Term}, nil
}
