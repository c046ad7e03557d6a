package checkpoint_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

var contacts = checkpoint.Contacts{
	7: {Time: 1_799_999_000, Pages: event.Spans{{Term: 1, From: 1, To: 4}}},
	9: {Time: 1_800_000_000, Pages: event.Spans{{Term: 1, From: 5, To: 8}}},
}

func issueOf(site *runtest.Site, serial uint32) checkpoint.Issue {
	term := site.Roster.Highest()
	c := checkpoint.Checkpoint{
		Name: checkpoint.Name{Term: term, Serial: serial}, Time: 1_800_000_000, Events: 300, Fingerprint: event.Digest([]byte("x")),
		Covers: event.Spans{{Term: term, From: 1, To: 100}, {Term: term, From: 120, To: 319}},
	}
	return checkpoint.NewIssue(c, contacts, site.Identity.Server)
}

func TestTextIsReadBackAsPeopleSaveIt(t *testing.T) {
	want := issueOf(runtest.NewSite(t, 1), 1).Checkpoint
	text := string(want.Text())
	for _, saved := range []string{text, "\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n"), "\n  " + strings.ReplaceAll(text, "\n", " \n\n  ")} {
		if got, err := checkpoint.Parse([]byte(saved)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v from %q", got, err, saved)
		}
	}
}

func TestEveryChangeOfALetterOrALineIsRefused(t *testing.T) {
	text := issueOf(runtest.NewSite(t, 1), 1).Checkpoint.Text()
	for i := range text {
		changed := bytes.Clone(text)
		changed[i] ^= 1
		if _, err := checkpoint.Parse(changed); err == nil && text[i] != '\n' {
			t.Errorf("a change of byte %d passed:\n%s", i, changed)
		}
	}
	lines := slices.Collect(bytes.Lines(text))
	for i := range lines {
		for _, changed := range [][][]byte{slices.Delete(slices.Clone(lines), i, i+1), slices.Insert(slices.Clone(lines), i, lines[i])} {
			if _, err := checkpoint.Parse(bytes.Join(changed, nil)); err == nil {
				t.Errorf("line %d could be dropped or doubled", i)
			}
		}
	}
}

// revoking is a roster in which every server has been revoked.
type revoking struct{ checkpoint.Signers }

func (revoking) ServerRevoked(trust.Key) bool { return true }

func TestOnlyTheTermsOwnServerIsBelieved(t *testing.T) {
	site := runtest.NewSite(t, 1)
	issue := issueOf(site, 1)
	if !issue.Genuine(site.Kit.Site(), site.Roster) || !reflect.DeepEqual(issue.LastContacts(), contacts) {
		t.Fatalf("the issue should be genuine, with its contacts; it has %v", issue.LastContacts())
	}
	edited := issue
	edited.Contacts = edited.Contacts[:6]
	if edited.Genuine(site.Kit.Site(), site.Roster) || issueOf(runtest.NewSite(t, 2), 1).Genuine(site.Kit.Site(), site.Roster) {
		t.Error("edited contacts, or another site's checkpoint, passed")
	}
	if issue.Genuine(site.Kit.Site(), revoking{site.Roster}) {
		t.Error("a revoked server's checkpoint passed")
	}
}

func TestAStoreKeepsTheNewestOfEachKey(t *testing.T) {
	one := runtest.NewSite(t, 1)
	other := runtest.NewSite(t, 2)
	other.OpenTerm()
	disk := memstore.New()
	held := checkpoint.Open(disk)
	for _, issue := range []checkpoint.Issue{issueOf(other, 1), issueOf(one, 4), issueOf(one, 5), issueOf(one, 3)} {
		held.Keep(issue)
	}
	want := []checkpoint.Name{{Term: one.Roster.Highest(), Serial: 5}, {Term: other.Roster.Highest(), Serial: 1}}
	if got := checkpoint.Open(disk).Names(); !slices.Equal(got, want) {
		t.Errorf("it has %v, want %v", got, want)
	}
	if !held.DropRevoked(revoking{one.Roster}) || len(disk.List()) > 0 {
		t.Error("revoked servers' checkpoints are still on the disk")
	}
}
