package move

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

const home, spare, standby, second, third = "https://10.0.0.2:1", "https://10.0.0.3:1", "https://10.0.0.4:1", "https://10.2.0.2:1", "https://10.3.0.2:1"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAMoveLastsUntilEveryPhoneKnowsTheAddress(t *testing.T) {
	random, disk := rand.NewChaCha8([32]byte{1}), memstore.New()
	server := must(trust.NewServer(must(trust.NewSecret(random)), "test", 0, random))
	members := roster.Load(disk, server.Site)
	record := func(c roster.Change) { must(0, members.Append(1<<32|4, server.Secret, c)) }
	record(roster.Change{Open: &roster.Opening{Cert: server.Cert}})
	for _, name := range []string{"amal", "bea", "chen"} {
		record(roster.Change{Enrol: &roster.Enrolment{Key: must(trust.NewSecret(random)).Key(), Name: name, Early: true}})
	}
	record(roster.Change{Address: spare})
	record(roster.Change{Standby: &roster.Standby{Key: trust.Key{1}, URL: standby}})
	record(roster.Change{Address: home})

	var w *Watch
	var table *clients.Table
	startAt := func(what, url string, untold int) {
		t.Helper()
		w, table = Open(disk), clients.NewTable(members, false)
		w.Arrive(1, url, members)
		record(roster.Change{Address: url})
		if move := w.At(url, members); len(move.Untold) != untold || untold > 0 && (!slices.Contains(move.Known, home) || slices.Contains(move.Known, second)) {
			t.Fatalf("%s: %+v, and %d should be untold", what, move, untold)
		}
	}
	connect := func(phone int) {
		table.Phone(members.Members()[phone]).Session = &clients.Session{Fenced: true, LastHeard: 2}
		w.Tend(members, table)
	}
	startAt("a spare takes over", spare, 0)
	startAt("the standby takes over", standby, 0)
	startAt("a new router", second, 3)
	connect(0)
	startAt("a restart before the router is up", "https://127.0.0.1:1", 2)
	startAt("the router comes up", second, 2)
	startAt("another router", third, 3)
	connect(0)
	connect(1)
	record(roster.Change{WriteOff: &roster.WriteOff{Line: members.Members()[2].Line}})
	w.Tend(members, table)
	startAt("all have come, or are written off", third, 0)
	startAt("an address that all now know", second, 0)
}
