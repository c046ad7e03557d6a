package kit

import (
	"crypto/rand"
	"crypto/x509"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/model/trust"
)

// laterKits is a site's first kit, and its successors. Each is read back from its printed page.
func laterKits(changes int) []*Kit {
	kits := []*Kit{must(New("Ridgeback", []string{"203.0.113.7", "ridgeback.example"}, time.Unix(1<<30, 0), rand.Reader))}
	for i := range changes {
		next := must(must(kits[i].NewIdentity(rand.Reader)).Successor(NewDraft()))
		kits = append(kits, must(Parse(next.Printable())))
	}
	return kits
}

func TestEveryLaterKitMakesServersOfTheSameSiteWithNewKeys(t *testing.T) {
	kits := laterKits(trust.MostKitChanges)
	first := must(kits[0].NewIdentity(rand.Reader))
	before := first
	for _, k := range kits[1:] {
		id := must(k.NewIdentity(rand.Reader))
		id = must(id.Lock().Unlock(id.UnlockKey()))
		switch {
		case !id.Server.Cert.From(first.Server.Site) || !k.Succeeds(before.Server) || k.Matches(id.Server) != nil:
			t.Fatalf("%s is not the site's", k.Origin())
		case must(x509.ParseCertificate(id.Issuer)).CheckSignatureFrom(must(x509.ParseCertificate(first.Authority))) != nil:
			t.Fatalf("browsers would refuse %s", k.Origin())
		case id.DiskKey() == before.DiskKey() || id.Dealer().Secret == before.Dealer().Secret || id.HandoverKey().Equal(before.HandoverKey()):
			t.Fatalf("%s has a key of the one before", k.Origin())
		case id.EarlierDiskKeys()[0] != before.DiskKey() || !slices.Contains(id.EarlierDiskKeys(), first.DiskKey()):
			t.Fatalf("%s lacks an earlier key", k.Origin())
		}
		before = id
	}
	if _, err := before.Successor(NewDraft()); err == nil {
		t.Error("a kit was made whose certificates no phone would accept")
	}
}

func TestAKitCannotClaimASiteThatHasNotVouchedForIt(t *testing.T) {
	forged := *laterKits(1)[1]
	forged.Seed[0] ^= 1
	if _, err := Parse(forged.Marshal()); err == nil {
		t.Error("another seed was taken with a real kit's heritage")
	}
}

// A later kit has only the signatures of two certificates, so every release must go on making the rest in the same way.
func TestALaterKitOfRelease070StillMakesAServer(t *testing.T) {
	if _, err := must(Load("testdata/second-kit.txt")).NewIdentity(rand.Reader); err != nil {
		t.Fatal(err)
	}
}

func TestAServerOfEveryReleaseCanVouchForANewKit(t *testing.T) {
	for _, release := range []string{"0.3.0", "0.4.0", "0.5.0", "0.6.0"} {
		dir := filepath.Join("../../harness/e2e/testdata", release)
		id, _, err := LoadIdentity(filepath.Join(dir, "server/identity"))
		if err == nil && release == "0.3.0" { // its intermediate has no name constraints until it is started with its kit
			err = must(Load(filepath.Join(dir, "kit"))).Certify(id)
		}
		if err == nil {
			_, err = id.Successor(NewDraft())
		}
		if err != nil {
			t.Errorf("%s: %v", release, err)
		}
	}
}
