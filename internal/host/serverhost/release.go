package serverhost

import (
	"sync/atomic"
	"time"

	"lifeboat/internal/format/wire"
)

// A phone that is turned away keeps calling, so one that has not called for this long has been upgraded or has gone.
const otherReleaseFor = time.Minute

const (
	olderCallers = "A phone or spare of an older release is being turned away. It keeps its writes, and hands over none. " +
		"Give it this server's release."
	newerCallers = "A phone or spare of a newer release is being turned away. It keeps its writes, and hands over none. " +
		"Upgrade this server."
)

// otherReleases notes when callers last spoke another protocol. They never get as far as giving a name, so without this
// the operator would see only that phones are unheard. Any goroutine may use it.
type otherReleases struct {
	older, newer atomic.Pointer[time.Time]
}

// hear takes the first message of a link.
func (o *otherReleases) hear(first []byte, now time.Time) {
	m, _ := wire.Decode(first) // the server deals with one that is malformed
	hello, isHello := m.(*wire.Hello)
	switch {
	case !isHello:
	case hello.Version < wire.Version:
		o.older.Store(&now)
	case hello.Version > wire.Version:
		o.newer.Store(&now)
	}
}

// warning is empty unless such a caller has come lately. An outdated server matters more than an outdated phone.
func (o *otherReleases) warning(now time.Time) string {
	lately := func(at *time.Time) bool { return at != nil && now.Sub(*at) < otherReleaseFor }
	switch {
	case lately(o.newer.Load()):
		return newerCallers
	case lately(o.older.Load()):
		return olderCallers
	}
	return ""
}
