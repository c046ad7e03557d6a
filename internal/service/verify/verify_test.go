package verify_test

import (
	"strings"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/verify"
	"lifeboat/internal/storage/store/memstore"
)

// Each fault is stored with a good checksum, so that only the deeper checks can find it.
func TestPlantedFaultsAreNamed(t *testing.T) {
	for want, plant := range map[string]func(*runtest.Site, *run.Run){
		"":                        func(*runtest.Site, *run.Run) {},
		"is not the site's":       func(_ *runtest.Site, r *run.Run) { r.Seal.Time++ },
		"does not match its seal": func(_ *runtest.Site, r *run.Run) { r.Data[2][0]++ },
		"a chain does not match": func(site *runtest.Site, r *run.Run) {
			site.Entries[0].Body = []byte(`{"text":"altered"}`)
			*r = r.Only(run.Index | run.Heads | run.Authors)
			r.Slice = &run.Slice{Chains: run.ChainSet{1}, Bodies: codec.EncodeBodies([]*event.Entry{&site.Entries[0]}, codec.Best)}
		},
	} {
		site, st := runtest.NewSite(t, 1, "amal"), memstore.New()
		planted, sound := site.Stamp(site.Write(0, "a")), site.Stamp(site.Write(0, "b"))
		plant(site, &planted)
		site.Fill(st, planted, sound)
		report := verify.Store(st, site.Kit.Site())
		if got := strings.Join(report.Damage, "\n"); !strings.Contains(got, want) || (got == "") != (want == "") || report.Runs+len(report.Damage) != 2 {
			t.Errorf("want %q, got %+v", want, report)
		}
	}
}

func TestAnotherSitesRosterIsDamage(t *testing.T) {
	st := memstore.New()
	runtest.NewSite(t, 1).Fill(st)
	if report := verify.Store(st, trust.Key{1}); len(report.Damage) != 1 || !strings.Contains(report.Damage[0], "roster") {
		t.Errorf("got %+v", report)
	}
}

func TestARevokedServersRunsAreNotDamage(t *testing.T) {
	site, st := runtest.NewSite(t, 1, "amal"), memstore.New()
	late := site.Stamp(site.Write(0, "a"))
	revocation := &roster.Revocation{Key: site.Identity.Server.Cert.Key}
	revocation.Sign(site.Kit.Root())
	site.Change(roster.Change{RevokeServer: revocation})
	site.Fill(st, late)
	if report := verify.Store(st, site.Kit.Site()); len(report.Damage) > 0 || report.Entries != 1 {
		t.Errorf("got %+v", report)
	}
}
