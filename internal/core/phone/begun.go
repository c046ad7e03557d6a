package phone

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
)

// begun is the downloads that were cut, so that a message which is larger than any connection lasts for still comes.
// They are only in memory.
type begun struct {
	starts []start       // the most recently cut first
	told   time.Duration // when a server was last told of them
}

type start struct {
	name  wire.Start
	bytes wire.Assembly
}

// keep takes the downloads of a connection that has ended.
func (b *begun) keep(downloads map[uint32]*download) {
	for _, id := range slices.Sorted(maps.Keys(downloads)) {
		if d := downloads[id]; d.Len() > 0 {
			b.starts = slices.Insert(b.starts, 0, start{d.Start(), d.Assembly})
		}
	}
	bytes := 0
	for i, s := range b.starts {
		if bytes += s.name.Bytes; i == wire.MaxStarts || bytes > wire.MaxTransfer {
			b.starts = slices.Delete(b.starts, i, len(b.starts))
			return
		}
	}
}

// take removes the start that a chunk goes on from. It is empty if there is none.
func (b *begun) take(c *wire.Chunk) (bytes wire.Assembly) {
	i := slices.IndexFunc(b.starts, func(s start) bool {
		return c.Sum != nil && s.name == wire.Start{Size: c.Size, Bytes: c.From, Sum: *c.Sum}
	})
	if i >= 0 {
		bytes = b.starts[i].bytes
		b.starts = slices.Delete(b.starts, i, i+1)
	}
	return bytes
}

// expire drops them all, well after the server has stopped relying on them.
func (b *begun) expire(now time.Duration) {
	if now-b.told > 2*wire.ResumeWithin {
		b.starts = nil
	}
}

// tellBegun follows a connection's first welcome.
func (p *Phone) tellBegun(now time.Duration) {
	if p.link.revoked {
		p.begun.starts = nil
	}
	if len(p.begun.starts) == 0 {
		return
	}
	m := &wire.Begun{}
	for _, s := range p.begun.starts {
		m.Starts = append(m.Starts, s.name)
	}
	p.begun.told = now
	p.send(m)
}
