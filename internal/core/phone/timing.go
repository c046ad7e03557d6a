package phone

import (
	"math"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

// onTiming helps the server to measure this phone's radio. It answers with the time between the two messages of a pair.
func (p *Phone) onTiming(now clock.Now, m *wire.Timing) {
	if len(m.Padding) == 0 {
		p.link.timingBegan = now.Mono
		return
	}
	took := now.Mono - p.link.timingBegan
	p.send(&wire.Timed{Micros: uint32(min(took.Microseconds(), math.MaxUint32))})
}
