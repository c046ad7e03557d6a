package cases

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/service/zones"
)

// A Backend is a server, running or read from its folder.
type Backend interface {
	// Do calls f with the server to itself, and returns once all that f saw or did is durable.
	Do(ctx context.Context, f func(*server.Server)) error
}

// A View is the site at one moment. It can be read on any goroutine.
type View struct {
	*server.Snapshot
	Charts event.ChartReader
	// Now is the site's time, in the site's zone.
	Now time.Time
}

// Look takes a view of a server.
func Look(ctx context.Context, backend Backend) (view View, err error) {
	err = backend.Do(ctx, func(s *server.Server) { view = ViewOf(s) })
	return view, err
}

// ViewOf is Look for a caller who has the server to itself.
func ViewOf(s *server.Server) View {
	view := View{Snapshot: s.Snapshot(), Charts: s.Charts()}
	view.Now = s.SiteTime().In(ZoneOf(view.Snapshot))
	return view
}

// A Roster is what a fold must know of a site besides its history.
type Roster interface {
	// Author names the phone that wrote an event, and Ward gives that phone's ward.
	Author(event.ID) string
	Ward(event.ID) string
	// CopiedPhones are those that have been on more than one device.
	CopiedPhones() []event.PhoneID
	// Unheard is as a roster.Roster gives it.
	Unheard() map[event.Term][]event.Unheard
	// Holdings are as a roster.Roster gives them.
	Holdings() roster.Holdings
	// WrittenOff is the positions that were given up for lost.
	WrittenOff() event.Spans
	// Cleared is those of them that can hide no entry of a chart, which has a kinship.
	Cleared(entity, kinship event.Entity) event.Spans
	// Sought is the other positions that may hide one, and that no reachable phone has.
	Sought(entity, kinship event.Entity) event.Spans
	// Unended is as a roster.Roster gives it.
	Unended() roster.Unended
	// BlindSpells is as a roster.Roster gives it.
	BlindSpells() []roster.BlindSpell
	// Awaiting says whether history is still being gathered, and which phones may hold doses that it lacks.
	Awaiting() (rebuilding bool, silences []silence.Silence)
	// Wards are those that have a phone.
	Wards() []string
	// Zone names the site's time zone, or is empty if it has none.
	Zone() string
	// DrugClasses is the site's table for warnings of allergy, or empty for the default.
	DrugClasses() string
	// Drugs is the site's own table of drugs.
	Drugs() string
	// Scores is the site's table of early warning scores, or empty for the default.
	Scores() string
}

// SiteOf gives what a fold needs, but for its reader. Every reader on a server folds by it, so that all agree.
func SiteOf(site Roster, kin func(event.Entity) []event.Entity) clinic.Site {
	copied, unheard := site.CopiedPhones(), site.Unheard()
	rebuilding, silences := site.Awaiting()
	return clinic.Site{
		Doubt:      record.Doubt{Rebuilding: rebuilding, Silences: silences},
		WrittenOff: site.WrittenOff(),
		Cleared:    func(chain event.Entity) event.Spans { return site.Cleared(chain, clinic.Care{}.Kinship(chain)) },
		Sought:     func(chain event.Entity) event.Spans { return site.Sought(chain, clinic.Care{}.Kinship(chain)) },
		Unheard:    func(term event.Term) []event.Unheard { return unheard[term] },
		Holdings:   site.Holdings(),
		Copied:     func(phone event.PhoneID) bool { return slices.Contains(copied, phone) },
		Kin:        kin, Staffed: stays.Among(site.Wards()), Author: site.Author, Ward: site.Ward, Zone: ZoneOf(site), DrugClasses: site.DrugClasses(),
		Drugs: site.Drugs(), Scores: site.Scores(), BlindSpells: site.BlindSpells(), Unended: site.Unended(),
	}
}

// Site is SiteOf the view.
func (v View) Site(kin func(event.Entity) []event.Entity) clinic.Site { return SiteOf(v, kin) }

// loadedZones has each zone that the site has had, by name, since loading one reads a file.
var loadedZones sync.Map

// ZoneOf is the site's time zone or, until it has one, the server's.
func ZoneOf(site Roster) *time.Location { return zoneNamed(site.Zone()) }

func zoneNamed(name string) *time.Location {
	if zone, loaded := loadedZones.Load(name); loaded {
		return zone.(*time.Location)
	}
	zone := cmp.Or(zones.Load(name), time.Local)
	loadedZones.Store(name, zone)
	return zone
}

// Care is a server's, which reads dates as its folds do.
func Care() clinic.Care { return clinic.Care{ZoneNamed: zoneNamed} }
