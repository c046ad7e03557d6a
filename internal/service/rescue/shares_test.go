package rescue

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/service/rescue/bundle"
)

const codedNotes = "abcdef"

// codedSite has six phones that hold one page only in shares. Any four give all of it, and any two its index.
func codedSite(t *testing.T) (phones []bundle.Bundle) {
	site := runtest.NewSite(t, 1, "amal", "bea", "chen", "dev", "eun", "femi")
	var writes []event.Event
	for _, note := range codedNotes {
		writes = append(writes, site.Write(0, string(note)))
	}
	page := site.Stamp(writes...)
	signer := run.Signer{Term: page.Seal.Term, Secret: site.Identity.Server.Secret}
	for n := range 6 {
		b := phoneOf(site, n, nil)
		b.Shares = []share.Share{
			share.NewCoder(page, share.Essentials).Share(b.Self.Phone, share.Half, signer),
			share.NewCoder(page, share.Rest).Share(b.Self.Phone, share.Quarter+1, signer),
		}
		phones = append(phones, b)
	}
	return phones
}

func TestAnyFourPhonesGiveBackACodedPage(t *testing.T) {
	phones := codedSite(t)
	for first := range phones {
		for second := range first {
			four := slices.Delete(slices.Delete(slices.Clone(phones), first, first+1), second, second+1)
			if report, _, notes := merge(t, four...); notes != codedNotes || len(report.Missing)+len(report.Damage)+report.MorePhones > 0 {
				t.Errorf("without phones %d and %d: got %q and %+v", second, first, notes, report)
			}
		}
	}
}

func TestTooFewPhonesSayWhatIsMissingAndHowManyMore(t *testing.T) {
	phones := codedSite(t)
	for given := 1; given < 4; given++ {
		twice := append(slices.Clone(phones[:given]), phones[0]) // a clone adds nothing
		if report, _, notes := merge(t, twice...); notes != "" || report.Missing.Len() != len(codedNotes) || report.MorePhones != 4-given {
			t.Errorf("%d phones: got %q and %+v", given, notes, report)
		}
	}
}

func TestAForgedShareIsNamedAndLeftOut(t *testing.T) {
	phones := codedSite(t)[:5]
	phones[0].Shares[1].Symbols[0]++
	report, _, notes := merge(t, phones...)
	if notes != codedNotes || len(report.Damage) != 1 || !strings.HasPrefix(report.Damage[0], "amal: the share of") {
		t.Errorf("got %q and %+v", notes, report)
	}
}

func TestTheRightSymbolsOfAForgedShareAreUsed(t *testing.T) {
	phones := codedSite(t)[:4]
	phones[0].Shares[1].Symbol(share.Quarter)[0]++
	if report, _, notes := merge(t, phones...); notes != codedNotes || len(report.Damage) != 1 {
		t.Errorf("got %q and %+v", notes, report)
	}
}

func TestSharesOfAPhoneThatHasLostItsIdentityCount(t *testing.T) {
	phones := codedSite(t)[:4]
	phones[2].Self = roster.Member{Name: "a folder"}
	if report, _, notes := merge(t, phones...); notes != codedNotes || len(report.Damage) > 0 {
		t.Errorf("got %q and %+v", notes, report)
	}
}

func TestARescueFileOfVersion1IsRead(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal")
	b := phoneOf(site, 0, nil, site.Stamp(site.Write(0, "a")))
	body := pack.Encode([]any{b.Site, b.Self, b.Roster, b.Runs, b.Outbox, b.Aside, b.Damage})
	sum := event.Digest(body)
	got, err := bundle.Parse(fmt.Appendf(nil, "lifeboat phone bundle 1\n%s%s", sum[:], body))
	if err != nil || !bytes.Equal(got.Marshal(), b.Marshal()) {
		t.Errorf("got %+v, %v", got, err)
	}
}
