package roster_test

import (
	"crypto/rand"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

// A testKit makes servers of one site.
type testKit struct {
	t       *testing.T
	site    trust.Key
	root    trust.Secret
	lineage trust.Lineage
}

func drawKit(t *testing.T) testKit {
	root, err := trust.NewSecret(rand.Reader)
	storetest.Must(t, err)
	return testKit{t: t, site: root.Key(), root: root}
}

func (k testKit) server() trust.Server {
	server, err := trust.NewServer(k.root, "Ridgeback", 0, rand.Reader)
	storetest.Must(k.t, err)
	return server.OfLaterKit(k.site, k.lineage)
}

func kitVouchedBy(t *testing.T, server trust.Server) testKit {
	k := drawKit(t)
	k.site, k.lineage = server.Site, server.Vouch(k.root.Key())
	return k
}

// writeTerm opens a term on a roster, and records some changes in it.
func writeTerm(t *testing.T, r *roster.Roster, number uint32, server trust.Server, changes ...roster.Change) {
	for _, change := range append([]roster.Change{{Open: &roster.Opening{Cert: server.Cert}}}, changes...) {
		storetest.Must(t, r.Append(event.NewTerm(number, 0), server.Secret, change))
	}
}

func TestARevokedServerCannotComeBackThroughAKitOfItsOwn(t *testing.T) {
	first := drawKit(t)
	stolen, replacement := first.server(), first.server()
	disguised := kitVouchedBy(t, kitVouchedBy(t, stolen).server()).server()
	r := roster.Load(memstore.New(), first.site)
	revocation := &roster.Revocation{Key: stolen.Cert.Key}
	revocation.Sign(first.root)
	writeTerm(t, r, 1, replacement, roster.Change{RevokeServer: revocation})
	if !r.Refuses(disguised.Cert) || r.Refuses(kitVouchedBy(t, replacement).server().Cert) {
		t.Error("only the stolen server's kits should be refused")
	}
	writeTerm(t, r, 2, disguised, roster.Change{Token: &roster.Token{Name: "thief"}})
	if len(r.Tokens()) > 0 || len(r.Void()) != 1 {
		t.Errorf("its work stands: the tokens are %v, and %v is void", r.Tokens(), r.Void())
	}
}

func TestAReplacedKitEndsNoTokenOrSlip(t *testing.T) {
	first := drawKit(t)
	old := first.server()
	next := kitVouchedBy(t, old)
	r := roster.Load(memstore.New(), first.site)
	writeTerm(t, r, 1, old, roster.Change{Token: &roster.Token{Name: "lab"}})
	change := &roster.KitChange{Lineage: next.lineage, Roster: r.Vector()}
	change.Sign(next.root)
	writeTerm(t, r, 2, next.server(), roster.Change{KitChange: change})
	if r.Refuses(old.Cert) {
		t.Error("a change is in force before its kit is trusted")
	}
	r.TrustKit(next.lineage)
	slip := roster.SlipID{1}
	writeTerm(t, r, 3, first.server(), roster.Change{Token: &roster.Token{Name: "lab", Revoked: true}}, roster.Change{Cancel: &roster.Cancellation{Slip: slip}})
	if r.Tokens()[0].Revoked || r.Cancelled(slip) || len(r.HeldActs()) != 2 {
		t.Errorf("the tokens are %v, and the held acts %v", r.Tokens(), r.HeldActs())
	}
}

func TestACertificateWithAnyByteOfItsLineageAlteredIsFromNoSite(t *testing.T) {
	first := drawKit(t)
	cert := kitVouchedBy(t, first.server()).server().Cert
	var read trust.Cert
	if err := pack.Decode(pack.Encode(cert), &read); err != nil || read != cert || !read.From(first.site) {
		t.Fatalf("it does not come back whole: %v", err)
	}
	for i := range cert.Proof() {
		altered := cert.Proof()
		altered[i] ^= 1
		if trust.CertOf(cert.Key[:], altered).From(first.site) || trust.CertOf(cert.Key[:], altered[:i]).From(first.site) {
			t.Fatalf("it passes when byte %d is altered, or it is cut there", i)
		}
	}
}

func TestAChangeOfKitLeavesInForceTheRevocationsOfServersThatItNames(t *testing.T) {
	first := drawKit(t)
	night, thiefs := first.server(), first.server()
	r := roster.Load(memstore.New(), first.site)
	lab, ward := roster.Token{Name: "lab"}, roster.Token{Name: "ward"}
	ward.Hash[0] = 1
	writeTerm(t, r, 1, night, roster.Change{Token: &lab}, roster.Change{Token: &ward})
	changeTo := func(next testKit, term uint32, named ...trust.Key) trust.Server {
		change := &roster.KitChange{Lineage: next.lineage, Roster: r.Vector(), Servers: named}
		change.Sign(next.root)
		server := next.server()
		writeTerm(t, r, term, server, roster.Change{KitChange: change})
		r.TrustKit(next.lineage)
		return server
	}
	wantOnlyLabRevoked := func(when string) {
		for _, token := range r.Tokens() {
			if token.Revoked != (token.Name == "lab") {
				t.Errorf("%s, the token %s is revoked: %v", when, token.Name, token.Revoked)
			}
		}
	}
	day := changeTo(kitVouchedBy(t, night), 2, night.Cert.Key)
	lab.Revoked, ward.Revoked = true, true
	writeTerm(t, r, 3, night, roster.Change{Token: &lab})
	writeTerm(t, r, 4, thiefs, roster.Change{Token: &ward})
	wantOnlyLabRevoked("after the change")
	changeTo(kitVouchedBy(t, day), 5, night.Cert.Key, thiefs.Cert.Key, day.Cert.Key)
	wantOnlyLabRevoked("after a second change, which names the thief's server")
}
