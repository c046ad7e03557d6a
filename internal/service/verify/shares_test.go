package verify_test

import (
	"crypto/rand"
	"strings"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/service/verify"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func TestAShareThatIsNotAsItWasSignedIsDamage(t *testing.T) {
	site, st := runtest.NewSite(t, 1, "amal"), memstore.New()
	page := site.Stamp(site.Write(0, "a"))
	site.Fill(st)
	storetest.Must(t, phone.Create(st, wire.Invitation{Site: site.Kit.Site()}, rand.Reader))
	owner, err := phone.IDOf(st)
	storetest.Must(t, err)
	signer := run.Signer{Term: page.Seal.Term, Secret: site.Identity.Server.Secret}
	shortened := share.NewCoder(page, share.Essentials).Share(owner, 9, signer).First(4)
	altered := share.NewCoder(page, share.Rest).Share(owner, 9, signer)
	altered.Symbols[0]++
	share.Open(st).Put(shortened)
	share.Open(st).Put(altered)
	if report := verify.Store(st, site.Kit.Site()); report.Shares != 1 || len(report.Damage) != 1 || !strings.Contains(report.Damage[0], "signed") {
		t.Errorf("got %+v", report)
	}
}
