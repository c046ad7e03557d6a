package server

import (
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/core/server/reading/exposure"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/core/server/rebuild/rollcall"
)

// What a Server's methods return is defined by the parts that make it. It is named here too, so that a host need
// import only this package.

type (
	// State is where a site or a chart stands.
	State = report.State
	// Standing says how far the history can be relied on.
	Standing = report.Standing
	// Status is the site as this server sees it.
	Status = report.Status
	// PhoneStatus is one line of the roster.
	PhoneStatus = report.PhoneStatus
	// PageStatus is how much of one page has been rebuilt.
	PageStatus = report.PageStatus
	// Mirror is a connected spare or copy.
	Mirror = report.Mirror
	// Thin is the entries that have lost their copies.
	Thin = report.Thin
	// Snapshot is the site at one moment.
	Snapshot = report.Snapshot
	// Listing chooses which holes to describe one by one.
	Listing = report.Listing
	// GapList is Missing in a fraction of the memory.
	GapList = report.GapList
	// Missing is every known gap, and where to look for it.
	Missing = report.Missing
	// Range is consecutive positions.
	Range = report.Range
	// EntityGaps is what one chart is known to lack.
	EntityGaps = report.EntityGaps
	// Hole is an entry that an index names, and whose body is missing.
	Hole = report.Hole
	// Lead is a phone to go and find.
	Lead = report.Lead
)

// A RollCallWait says what would end a roll call.
type RollCallWait = rollcall.Wait

type (
	// Chart is one entity's history, with its own standing.
	Chart = charts.Chart
	// Early says what a chart rests on before it has everything.
	Early = charts.Early
	// Glance reads many short charts at once.
	Glance = charts.Glance
)

type (
	// Exposure is what would be lost if the server died now.
	Exposure = exposure.Exposure
	// Age is how well the entries of one stretch of time are copied.
	Age = exposure.Age
	// Room is how near the phones are to being full.
	Room = exposure.Room
	// LargeRoom is the same for large bodies.
	LargeRoom = exposure.LargeRoom
	// Promise says how few phones a rebuild would need.
	Promise = exposure.Promise
)

// These are described in package report.
const (
	Rebuilding      = report.Rebuilding
	Gaps            = report.Gaps
	CaughtUp        = report.CaughtUp
	Whole           = report.Whole
	OutsideAuthor   = report.OutsideAuthor
	MostHolesListed = report.MostHolesListed
)
