// Package silence names the phones that may hold doses which no server has. A server's roll call finds them, and the
// server's own readers and every app go by the same list.
package silence

import "lifeboat/internal/model/event"

// A Silence is one phone that has not been heard, or several. Its times are the site's, in Unix milliseconds.
type Silence struct {
	_     struct{}      `cbor:",toarray"`
	Phone event.PhoneID // zero if it stands for several
	Ward  string        // empty if they may serve any
	// Knew is the latest time of an order or a dose that they can have known of.
	Knew int64
	// Until is the latest time at which they are taken to have been in use.
	Until int64
	// Held, if it is set, is the one chart that this bears on: the server has records of it, which await review.
	Held   event.Entity
	Opened Opened
}

// AnyChart is held if the charts that await review are too many to name, or are not known.
var AnyChart = event.Entity{Key: "*"}

// AfterOutage stands for all the phones that have not been heard since an outage ended.
func AfterOutage(ended int64) Silence { return Silence{Knew: ended, Until: ended} }
