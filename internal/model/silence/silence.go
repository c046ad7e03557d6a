// Package silence names the phones that may hold doses which a reader lacks. Package heard finds them, and the board, the
// forms, the papers and the API all go by its list.
package silence

import "lifeboat/internal/model/event"

// A Silence is one phone that has not been heard, or several. Its times are the site's, in Unix milliseconds.
type Silence struct {
	_     struct{}      `cbor:",toarray"`
	Phone event.PhoneID // zero if it stands for several
	Name  string        // the phone's, which says whom to ask
	Ward  string        // empty if they may serve any
	Heard int64         // when the phone was last heard; zero if that is not known
	InUse bool          // it was in use then, by its own word
	// Row is the number of the phone's newest row that is known of. No earlier one excuses it.
	Row uint64
	// Knew is the latest time at which a relay can have told them of an order or a dose.
	Knew int64
	// Until is the latest time at which they are taken to have been in use.
	Until int64
	// Held, if it is set, is the one chart that this bears on: the server has records of it, which await review.
	Held event.Entity
}

// OfLostRecords stands for records of a chart that awaited review at some time. The server lacks them, and their phone has since
// been written off, so nobody can decide on them.
func OfLostRecords(chart event.Entity, held int64) Silence {
	return Silence{Held: chart, Heard: held, Knew: held, Until: held}
}

// Lost reports whether OfLostRecords made it.
func (s Silence) Lost() bool { return s.Held != (event.Entity{}) && s.Heard != 0 }

// AnyChart is held if the charts that await review are too many to name, or are not known.
var AnyChart = event.Entity{Key: "*"}

// AfterOutage stands for records from before some time, which may be on any chart and on any phone.
func AfterOutage(ended int64) Silence { return Silence{Knew: ended, Until: ended} }

// OfPhones reports whether it stands for phones that may yet be heard, and not for records that are held or lost.
func (s Silence) OfPhones() bool {
	return s.Held == event.Entity{} && (s.Phone != 0 || s.Knew < s.Until)
}
