package admission

import (
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	founderKey = "sf"
	// A site whose phones have all been connected for this long, with no more on their way, is set up.
	setUpAfter = 10 * time.Second
)

// A Founding is a site's first days. Its first phones must be able to join one by one, with no other awake to witness it.
// Only the disk that enrolled them then knows that it has them all, until it closes their list with a roster.Founding.
type Founding struct {
	store   store.Store
	roster  *roster.Roster
	clients *clients.Table
	slips   *Slips

	founder bool          // this is that disk, undamaged and not a copy, and the list is still open
	resumed bool          // it was so before this start, and a snapshot of it would say the same
	apart   time.Duration // when some phone was last not connected; zero until there are three
}

// LoadFounding works out whether a store is the founder's. A copy of the store has another name for its disk.
// Damage ends the claim for good, since what it took is unknown.
func LoadFounding(st store.Store, r *roster.Roster, table *clients.Table, slips *Slips, newSite bool, disk string) *Founding {
	f := &Founding{store: st, roster: r, clients: table, slips: slips}
	var original string
	marked := pack.Load(st, founderKey, &original) == nil
	switch {
	case newSite && r.Highest() == 0:
		f.founder = true
		st.Put(founderKey, pack.Record(disk))
	case !marked:
	case r.Torn() || r.Highest() == 0:
		f.resign()
	default:
		f.founder = original == disk
		f.resumed = f.founder
	}
	return f
}

// Founder reports whether this disk knows all of the site's first phones, and may add to them.
func (f *Founding) Founder() bool { return f.founder }

// Exceptions says what a founder with no phone cannot vouch for, unless the site began with this very start. Nothing else
// would show that another copy of its disk has had phones and records. It is told whether a new site's folder is a copy.
func (f *Founding) Exceptions(copied bool) []string {
	if !f.founder || !f.resumed && !copied || f.roster.Size() > 0 {
		return nil
	}
	return []string{"any phone that joined another copy of this server, if there is one; none has joined this"}
}

func (f *Founding) resign() {
	f.founder = false
	f.store.Put(founderKey, nil)
}

// Merge takes in another copy of the roster. If that adds to the first phones, some other disk has been the founder too:
// this one is a copy from before its first start, or a snapshot. It then gives up its claim.
func (f *Founding) Merge(pieces []roster.Piece) error {
	before := f.firstPhones()
	err := f.roster.Merge(pieces)
	if f.founder && f.firstPhones() > before {
		f.resign()
	}
	return err
}

// firstPhones counts the enrolments that had no witness.
func (f *Founding) firstPhones() (n int) {
	for _, m := range f.roster.Members() {
		if m.Early && m.Line == m.Phone {
			n++
		}
	}
	return n
}

// Consider returns a record that the roster now needs, if any, and reports whether Close must then be called. The list
// closes once there are three phones, and either something to lose or a site that is set up. It is told which positions
// exist, and whether anything has been stamped at all.
func (f *Founding) Consider(now time.Duration, extent event.Spans, begun bool) (change *roster.Change, closed bool) {
	switch {
	case !f.founder:
		return nil, false
	case f.roster.Founded(extent):
		return nil, true
	case f.clients.ExpectedLines() >= event.SafeCopies && (begun || f.setUp(now)):
		return &roster.Change{Founding: &roster.Founding{}}, true
	case begun && f.roster.Size() > 0 && !f.roster.BeganSmall():
		return &roster.Change{BeganSmall: true}, false
	}
	return nil, false
}

// Close ends the site's first days.
func (f *Founding) Close() {
	f.founder = false
	f.store.Delete(founderKey)
}

func (f *Founding) setUp(now time.Duration) bool {
	if f.apart == 0 || f.clients.CountOnline() < f.clients.ExpectedLines() {
		f.apart = now
	}
	if now-f.apart < setUpAfter {
		return false
	}
	f.apart = now // slips are looked at only now and then
	unused, err := f.slips.Unused()
	return err == nil && len(unused) == 0
}
