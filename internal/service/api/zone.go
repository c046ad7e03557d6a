package api

import (
	"sync"
	"time"

	"lifeboat/internal/core/server"
)

// zones has each zone that the site has had, by name, since loading one reads a file.
var zones sync.Map

// zoneOf is the site's time zone or, until it has one, the server's.
func zoneOf(site *server.Snapshot) *time.Location {
	if zone, loaded := zones.Load(site.Zone()); loaded {
		return zone.(*time.Location)
	}
	zone, err := time.LoadLocation(site.Zone())
	if err != nil || site.Zone() == "" {
		zone = time.Local
	}
	zones.Store(site.Zone(), zone)
	return zone
}
