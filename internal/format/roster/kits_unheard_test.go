package roster_test

import (
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// The night shift's server cannot be told from the thief's in TestAChangeOfKitLeavesInForceTheRevocationsOfServersThatItNames.
func TestAChangeOfKitHoldsTheRevocationOfAServerThatItNeverHeardOfUntilItIsMadeAgain(t *testing.T) {
	first := drawKit(t)
	day, night := first.server(), first.server()
	r, lab := roster.Load(memstore.New(), first.site), roster.Token{Name: "lab"}
	writeTerm(t, r, 1, day, roster.Change{Token: &lab})
	next := kitVouchedBy(t, day)
	change := &roster.KitChange{Lineage: next.lineage, Roster: r.Vector(), Servers: []trust.Key{day.Cert.Key}}
	change.Sign(next.root)
	lab.Revoked = true
	writeTerm(t, r, 2, night, roster.Change{Token: &lab})
	if !r.Tokens()[0].Revoked {
		t.Fatal("the revocation has no force before the change")
	}
	writeTerm(t, r, 3, next.server(), roster.Change{KitChange: change})
	r.TrustKit(next.lineage)
	if held := r.HeldActs(); len(held) != 1 || *held[0].Change.Token != lab {
		t.Fatalf("the held acts are %+v", held)
	}
	writeTerm(t, r, 4, next.server(), roster.Change{Token: &lab})
	if !r.Tokens()[0].Revoked || len(r.HeldActs()) > 0 {
		t.Errorf("made again, it leaves the token %+v, and %d acts held", r.Tokens()[0], len(r.HeldActs()))
	}
}
