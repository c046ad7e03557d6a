package cases

import (
	"context"
	"encoding/binary"
	"math"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// periodPrefix is followed by a band. The value is the first and the last time of care in the band's family, and then
// one spelling of the band's key.
const periodPrefix = "period/"

// mostCandidates is more charts than one part of an answer has time for.
const mostCandidates = 20_000

// addPeriod notes when a family's records were. It is told whether any were left out, since those may be of any time.
func (to items) addPeriod(chains []event.Entity, charts []clinic.Case, omitted bool) {
	var first, last int64 = math.MaxInt64, math.MinInt64
	for _, c := range charts {
		for _, r := range c.Timeline {
			at := clinic.CareBegan(r)
			first, last = min(first, at), max(last, at)
		}
	}
	if omitted {
		first, last = math.MinInt64, math.MaxInt64
	}
	for _, chain := range chains {
		times := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(first)), uint64(last))
		to[periodPrefix+bandOf(chain)] = append(times, chain.Key...)
	}
}

// candidates are the bands that may have records of the time that a question asks about.
type candidates struct {
	*moment
	next     []event.Entity // the first of those that are yet to be searched, in order
	progress Progress
}

func (x *Index) candidates(ctx context.Context, q Question, deadline time.Time) (found candidates, _ error) {
	err := x.all.read(ctx, patience{until: deadline}, func(r *reading) error {
		found = candidates{}
		return found.add(r, q)
	})
	return found, err
}

func (c *candidates) add(r *reading, q Question) error {
	c.moment = r.moment
	asked, err := q.filter(r.Now.Location())
	if err != nil {
		return err
	}
	prefix := periodPrefix
	if q.Drug != "" {
		prefix += record.PatientType + "/"
	}
	return r.stored.Scan(prefix, func(key string, value []byte) error {
		first, last := int64(binary.BigEndian.Uint64(value)), int64(binary.BigEndian.Uint64(value[8:]))
		if last < asked.from || first >= asked.to {
			return nil
		}
		c.progress.Of++
		if band := key[len(periodPrefix):]; band <= q.After {
			c.progress.Read++
		} else if len(c.next) < mostCandidates {
			entityType, _, _ := strings.Cut(band, "/")
			c.next = append(c.next, event.Entity{Type: entityType, Key: string(value[16:])})
		}
		return nil
	})
}
