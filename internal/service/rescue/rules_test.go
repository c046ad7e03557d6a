package rescue

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// revokeServer has a replacement revoke the site's server, knowing only some of its positions and of its roster.
func revokeServer(t *testing.T, site *runtest.Site, positions event.Spans, known roster.Vector) {
	revocation := &roster.Revocation{Key: site.Identity.Server.Cert.Key, Positions: positions, Roster: known}
	revocation.Sign(site.Kit.Root())
	replacement, err := site.Kit.NewIdentity(rand.Reader)
	must(t, err)
	site.Identity = replacement
	site.OpenTerm()
	site.Change(roster.Change{RevokeServer: revocation})
}

func TestARescueLacksWhateverAServerOfTheSamePhonesWould(t *testing.T) {
	for _, sign := range []string{"a vouching", "an archive", "a checkpoint", "a void index", "a void share"} {
		site := runtest.NewSite(t, 1, "amal")
		first, last := site.Stamp(site.Write(0, "a")), site.Stamp(site.Write(0, "b"))
		both, runs := event.Spans{last.Seal.Span()}.FromStart(), []run.Run{first}
		var shares []share.Share
		var issues []checkpoint.Issue
		switch server := site.Identity.Server; sign {
		case "a vouching":
			revokeServer(t, site, both, site.Roster.Vector())
			site.Change(roster.Change{Vouch: []roster.Vouching{{Positions: both}}})
		case "an archive":
			site.Change(roster.Change{Close: &roster.Closing{Archived: both}})
		case "a checkpoint":
			c := checkpoint.Checkpoint{Site: site.Kit.Site(), Name: checkpoint.Name{Term: both[0].Term}, Covers: both}
			issues = append(issues, checkpoint.NewIssue(c, nil, server))
		case "a void index":
			revokeServer(t, site, event.Spans{first.Seal.Span()}, site.Roster.Vector())
			runs = append(runs, last.Only(run.Index))
		case "a void share":
			revokeServer(t, site, event.Spans{first.Seal.Span()}, site.Roster.Vector())
			signer := run.Signer{Term: last.Seal.Term, Secret: server.Secret}
			shares = append(shares, share.NewCoder(last, share.Essentials).Share(site.Roster.Members()[0].Phone, 1, signer))
		}
		phone := phoneOf(site, 0, nil, runs...)
		phone.Checkpoints, phone.Shares = issues, shares
		if got, _, _ := merge(t, phone); got.Missing.Len()+got.Unreviewed.Len() != 1 {
			t.Errorf("with only %s to tell of the second write: %+v", sign, got)
		}
	}
}

func TestTheOutboxOfAPhoneThatARevokedServerEnrolledIsForReview(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "night")
	night := phoneOf(site, 1, []event.Event{site.Write(1, "a")})
	enrolment := night.Self.Record
	revokeServer(t, site, nil, event.Spans{{Term: enrolment.Term, From: 1, To: enrolment.Seq - 1}})
	if got, _, notes := merge(t, phoneOf(site, 0, nil), night); notes != "" || got.ForReview != 1 {
		t.Errorf("the history has %q: %+v", notes, got)
	}
}

func TestWhatARevokedServerStampedStaysRejected(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal")
	forged := site.Write(0, "a")
	page := site.Stamp(forged)
	revokeServer(t, site, nil, site.Roster.Vector())
	site.Change(roster.Change{Reject: []event.ID{forged.ID}})
	if got, export, _ := merge(t, phoneOf(site, 0, nil, page)); export != "" || len(got.Aside) != 1 || len(got.Missing) > 0 {
		t.Errorf("%+v: %s", got, export)
	}
}

func TestAWriteIsNotFlaggedIfItsPhonesRevocationTrustsItsSecondStamp(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal")
	write := site.Write(0, "a")
	first := site.Stamp(write)
	site.OpenTerm()
	second := site.Stamp(write)
	site.Change(roster.Change{Revoke: write.ID.Phone, Bounded: true, Stamped: event.Spans{second.Seal.Span()}})
	if _, export, notes := merge(t, phoneOf(site, 0, nil, first, second)); notes != "a" || strings.Contains(export, report.AfterRevocation) {
		t.Error(export)
	}
}

func TestAWriteThatItsAuthorBearsOutKeepsARevokedServersStamp(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "bea")
	first := site.Stamp(site.Write(1, "a"))
	b, c := site.Write(0, "b"), site.Write(0, "c")
	void := site.Stamp(b)
	revokeServer(t, site, event.Spans{first.Seal.Span()}, site.Roster.Vector())
	got, export, notes := merge(t, phoneOf(site, 0, []event.Event{b, c}, first), phoneOf(site, 1, nil, void))
	if notes != "abc" || got.Unstamped != 1 || got.ForReview > 0 || got.HasGaps() {
		t.Errorf("the history has %q: %+v", notes, got)
	}
	survey, err := SurveyOf(strings.NewReader(export))
	if must(t, err); !slices.Equal(survey.Extent, event.Spans{void.Seal.Span()}.FromStart()) || len(survey.Unused) > 0 {
		t.Errorf("a site that imported it would await %v, but for %v", survey.Extent, survey.Unused)
	}
}
