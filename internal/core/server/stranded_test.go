package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
)

func TestSharesFindTheirOwnEssentialsOnAnotherPhone(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(1)
	page := must(s.phones[0].RunStore().Read(s.phones[0].RunStore().Items()[0]))
	signer := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret}
	resealed := signer.Seal(must(page.Open()), run.Whole, 0)
	s.settle()
	for _, p := range s.phones {
		for _, it := range slices.Clone(p.Shares().Items()) {
			if it.Block.Layer == share.Essentials {
				p.Shares().Remove(it.Block)
			}
		}
	}
	for n, r := range []run.Run{resealed, page} {
		_, _, err := s.phones[n].RunStore().Add(r.Only(share.Essentials.Parts()))
		check(t, err)
	}

	s.rebuildFrom(s.phones[0])
	s.connect(s.phones[1:]...)
	s.run(5 * time.Second)
	if got := s.server.Status().Events; got != sharesPage {
		t.Fatalf("%d of %d events are back", got, sharesPage)
	}
}
