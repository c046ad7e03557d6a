package main

import (
	"cmp"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"lifeboat/internal/core/server"
)

// printHubs says whether phones could copy each other's writes if the server died.
func printHubs(t table, x *server.Exposure) {
	const effect = "With no server, each new record would stay only on the phone that made it."
	switch {
	case x.Hubs > 0:
		t.row("hubs\t%s that others have reached can pass on copies while there is no server", english.Plural(x.Hubs, "phone", ""))
	case x.Listening > 0:
		t.row("hubs\tnone: no phone has been reached by another. Check firewalls, and turn off client isolation on the access point.")
		t.row("\t%s", effect)
	default:
		t.row("hubs\tnone: no connected phone listens for others. Browsers cannot, and the Android app and `lifeboat phone run` do.")
		t.row("\t%s", effect)
	}
}

// printCarried says what phones have brought on behalf of others.
func (r statusReport) printCarried(t table) {
	if r.FromHolders > 0 {
		t.row("from holders\t%s came from phones that held copies for others", english.Plural(r.FromHolders, "record", ""))
	}
	for _, p := range r.Phones {
		if !p.KnownUntil.IsZero() {
			t.row("\t%s's records are known up to %s. It may have written more.", p.Name, localTime(p.KnownUntil))
		}
	}
}

// printLocked names the phones that have really woken in a pocket and synced. It prints nothing at a site that has none.
func (r statusReport) printLocked(t table) {
	var lately, earlier []string
	inUse := 0
	for _, p := range r.Phones {
		if p.Revoked || p.WrittenOff {
			continue
		}
		inUse++
		if time.Since(p.CopiedLocked) < time.Hour {
			lately = append(lately, p.Name)
		} else if !p.CopiedLocked.IsZero() {
			earlier = append(earlier, p.Name)
		}
	}
	if len(lately)+len(earlier) == 0 {
		return
	}
	t.row("while locked\t%d of %d phones have copied in the last hour: %s", len(lately), inUse, cmp.Or(strings.Join(lately, ", "), "none"))
	if len(earlier) > 0 {
		t.row("\tOnly before that: %s", strings.Join(earlier, ", "))
	}
}
