// Package zones knows which time zones every copy of this program has. Go looks in the machine's own files first,
// and those have names that a replacement or a browser may lack.
package zones

import (
	_ "embed"
	"path"
	"strings"
	"time"
	_ "time/tzdata" // Windows, browsers and small images have no time zones of their own
)

// names are the files in Go's lib/time/zoneinfo.zip, from which time/tzdata is made.
//
//go:embed names.txt
var names string

// Name gives a zone's name in the IANA database, or nothing if there is no such zone. It also reads the names by which
// only some machines know one, such as posix/Africa/Nairobi.
func Name(text string) string {
	text = strings.TrimPrefix(strings.TrimPrefix(path.Clean(text), "posix/"), "right/")
	for name := range strings.FieldsSeq(names) {
		if strings.EqualFold(name, text) {
			return name
		}
	}
	return ""
}

// Load gives the zone that Name finds, or nil.
func Load(text string) *time.Location {
	name := Name(text)
	if name == "" {
		return nil
	}
	zone, _ := time.LoadLocation(name) // nil if it fails
	return zone
}
