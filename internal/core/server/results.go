package server

import (
	"lifeboat/internal/core/charts"
	"lifeboat/internal/core/exposure"
	"lifeboat/internal/core/report"
	"lifeboat/internal/core/rollcall"
)

// What a Server's methods return is defined by the parts that make it. It is named here too, so that a host need
// import only this package.

// These are described in package report.
type (
	State       = report.State
	Standing    = report.Standing
	Status      = report.Status
	PhoneStatus = report.PhoneStatus
	PageStatus  = report.PageStatus
	Mirror      = report.Mirror
	Thin        = report.Thin
	Snapshot    = report.Snapshot
	Listing     = report.Listing
	GapList     = report.GapList
	Missing     = report.Missing
	Range       = report.Range
	EntityGaps  = report.EntityGaps
	Hole        = report.Hole
	Lead        = report.Lead
)

// A RollCallWait says what would end a roll call.
type RollCallWait = rollcall.Wait

// These are described in package charts.
type (
	Chart    = charts.Chart
	Early    = charts.Early
	Glance   = charts.Glance
	Versions = charts.Versions
)

// These are described in package exposure.
type (
	Exposure  = exposure.Exposure
	Age       = exposure.Age
	Room      = exposure.Room
	LargeRoom = exposure.LargeRoom
	Promise   = exposure.Promise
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
