package checkpoints_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/safety/checkpoints"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

const period = 100 * time.Second

// A bench is a keeper that has the site's own key, as a server restored from a backup does.
type bench struct {
	*historytest.Fixture
	*checkpoints.Keeper
	phones []*clients.Client
	unsafe event.Spans
}

func newBench(t *testing.T) *bench {
	b := &bench{Fixture: historytest.New(t, "amal", "bea", "chen")}
	b.Keeper = checkpoints.Open(b.Store, b.Site.Identity.Server, func() directory.Key { return directory.Key{} }, period)
	b.Attach(b.History)
	for _, m := range b.Roster.Members() {
		phone := &clients.Client{Member: m}
		phone.Ready = true
		b.phones = append(b.phones, phone)
	}
	return b
}

// signedFor is an earlier server's checkpoint of some entries.
func (b *bench) signedFor(entries []event.Entry, serial uint32) checkpoint.Issue {
	var sum event.SiteFingerprint
	for _, e := range event.Pointers(entries) {
		sum.Add(e)
	}
	last := entries[len(entries)-1].Position
	c := checkpoint.Checkpoint{
		Name: checkpoint.Name{Term: last.Term, Serial: serial}, Time: 5000, Events: len(entries),
		Covers: event.Spans{last.Span()}.FromStart(), Fingerprint: sum.Sum(),
	}
	return checkpoint.NewIssue(c, checkpoint.Contacts{b.phones[2].Member.Line: {Time: 4000}}, b.Site.Identity.Server)
}

// bring has the first phone hand over a checkpoint, and runs the checks.
func (b *bench) bring(issue checkpoint.Issue) {
	b.Take(b.phones[0], []checkpoint.Issue{issue})
	b.check()
}

func (b *bench) check() {
	for _, job := range b.Checks(0) {
		b.Checked(job(), 0)
	}
}

func (b *bench) openTerm() {
	b.Site.OpenTerm()
	b.Ledger.OpenTerm(b.Roster.Highest())
}

// sign signs the checkpoint that is due, and gives how many events it covers. That is zero if none is.
func (b *bench) sign(now time.Duration) int {
	draft := b.Due(checkpoints.Site{Unsafe: b.unsafe.Intersect, Contacts: func() checkpoint.Contacts { return nil }}, now)
	if draft == nil {
		return 0
	}
	signed := draft.Sign()
	b.Signed(signed, now)
	return signed.Issue.Checkpoint.Events
}

func TestTheNewestIsFetchedOnceAndItsHoldersVouch(t *testing.T) {
	b := newBench(t)
	entries := b.Stamp(20)
	older := b.signedFor(entries[:5], 1)
	newer := b.signedFor(entries[:12], 2)
	for i, issue := range []checkpoint.Issue{older, newer, newer} {
		b.Heard(b.phones[i], []checkpoint.Name{issue.Checkpoint.Name})
	}
	from, wanted := b.Seek(b.phones)
	if from != b.phones[1] || !slices.Equal(wanted, []checkpoint.Name{newer.Checkpoint.Name}) || !b.Busy() {
		t.Fatalf("it asks for %v", wanted)
	}
	b.Take(from, []checkpoint.Issue{newer})
	if from, _ := b.Seek(b.phones); from != nil {
		t.Errorf("it asks %s as well", from.Member.Name)
	}
	if st := b.Standing(); st.Verdict != checkpoint.Incomplete || st.Lacking != 12 || b.Extent.Len() != 12 {
		t.Errorf("with no history it says %+v, and knows of %v", st, b.Extent)
	}
	b.Hold(b.Seal(entries, run.Page))
	if !b.Busy() || b.Standing().Matches {
		t.Error("it has a verdict before it has compared anything")
	}
	b.check()
	if st := b.Standing(); b.Busy() || !st.Matches || st.Later != 8 || !slices.Equal(st.Vouchers, []string{"bea", "chen"}) {
		t.Errorf("with the history and a later tail it says %+v", st)
	}
	if got, _ := b.LastContact(b.phones[2].Member.Line); got.Unix() != 4000 {
		t.Errorf("the last contact is %v", got)
	}
}

func TestAnotherHistoryIsDoubtedAndItsEvidenceIsKept(t *testing.T) {
	b := newBench(t)
	entries := b.Stamp(10)
	issue := b.signedFor(entries, 1)
	entries[4].Body = []byte(`{"text":"forged"}`)
	b.Hold(b.Seal(entries, run.Page))
	b.bring(issue)
	if lines, doubted := b.Exceptions(); !doubted || len(lines) != 1 || b.Standing().Verdict != checkpoint.Differs {
		t.Errorf("it says %v, %+v", lines, b.Standing())
	}
	b.openTerm()
	if b.sign(0) != 0 {
		t.Error("it signs one that would replace the phones' evidence")
	}
}

func TestAWriteOffIsAnExceptionAndIsLeftOutOfTheNext(t *testing.T) {
	b := newBench(t)
	entries := b.Stamp(10)
	b.Hold(b.Seal(entries[:3], run.Whole))
	b.Hold(b.Seal(entries[5:], run.Whole))
	b.bring(b.signedFor(entries, 1))
	b.Site.Change(roster.Change{WriteOff: &roster.WriteOff{Gap: b.Extent.Minus(b.Ledger.Known())}})
	if lines, doubted := b.Exceptions(); doubted || len(lines) != 1 || b.Standing().Verdict != checkpoint.Excepted {
		t.Errorf("it says %v, %+v", lines, b.Standing())
	}
	b.openTerm()
	if events := b.sign(0); events != 8 {
		t.Errorf("the next covers %d events", events)
	}
}

func TestWhenOneIsSignedAndWhatItCovers(t *testing.T) {
	b := newBench(t)
	b.openTerm()
	stamp := func(n int) {
		for range n {
			b.Ledger.Stamp(b.Site.Write(0, "a note"), 0, false)
		}
	}
	expect := func(why string, now time.Duration, events int) {
		t.Helper()
		if got := b.sign(now); got != events {
			t.Fatalf("%s: it signs for %d events, want %d", why, got, events)
		}
	}
	stamp(10)
	b.unsafe = event.Spans{{Term: b.Term(), From: 7, To: 7}}
	expect("up to the first that is not safe", 0, 6)
	b.unsafe = event.Spans{{Term: b.Term(), From: 2, To: 2}}
	expect("what was covered stays so", time.Second, 10)
	expect("nothing is new", 2*time.Second, 0)
	b.Give(b.phones[0])
	stamp(1)
	expect("a phone has it, and others may yet vouch", 3*time.Second, 0)
	stamp(250)
	expect("a page has ended", 4*time.Second, 261)
	expect("a sync period has passed", 4*time.Second+period, 261)
}

func TestWhatOnlyARevokedServerClaimedOfAnothersTermIsNoLongerMissing(t *testing.T) {
	b := newBench(t)
	honest := b.Site.Identity
	entries := b.Stamp(100)
	b.Hold(b.Seal(entries[:10], run.Whole))
	b.bring(b.signedFor(entries[:12], 1))

	stolen, err := b.Site.Kit.NewIdentity(rand.NewChaCha8([32]byte{2}))
	storetest.Must(t, err)
	b.Site.Identity = stolen
	b.Site.OpenTerm()
	forged := b.signedFor(b.Stamp(5), 1).Checkpoint
	forged.Covers = forged.Covers.Union(event.Spans{entries[99].Position.Span()}.FromStart())
	b.bring(checkpoint.NewIssue(forged, nil, stolen.Server))
	b.Extend(event.Spans{entries[10].Position.Span()}) // a phone reports one of them
	if missing, _ := b.Missing(); missing != 95 {
		t.Fatalf("%d are missing before the revocation", missing)
	}

	b.Site.Identity = honest
	b.Site.OpenTerm()
	revocation := &roster.Revocation{Key: stolen.Server.Cert.Key, Positions: b.Extent, Roster: b.Roster.Vector()}
	revocation.Sign(b.Site.Kit.Root())
	b.Site.Change(roster.Change{RevokeServer: revocation})
	b.ApplyRevocations()
	b.DropRevoked()
	if missing, _ := b.Missing(); missing != 7 {
		t.Errorf("%d are missing, want 2 of the honest checkpoint and 5 that the revocation allows", missing)
	}
}

func TestTheNewestIsSoughtThoughAPowerCutHasBroughtAnOldOneBack(t *testing.T) {
	b := newBench(t)
	newest := b.signedFor(b.Stamp(5), 1).Checkpoint.Name
	b.Heard(b.phones[0], append(make([]checkpoint.Name, checkpoint.MostKeys), newest))
	if _, wanted := b.Seek(b.phones); !slices.Contains(wanted, newest) {
		t.Fatalf("it asks for %v", wanted)
	}
}
