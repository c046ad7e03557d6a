package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

func TestOldRecordsDoNotWaitForNewerPictures(t *testing.T) {
	f := newFixture(t, 2)
	picture := &f.entries[smallPage+5]
	picture.Kind, picture.Essential = "picture", false
	picture.Body = fmt.Appendf(nil, `{"data": %q}`, bytes.Repeat([]byte("A"), event.LeastPicture))
	picture.Detach()
	f.fetch(run.Index | run.Essential)
	f.receive(f.entries[smallPage:], run.Whole|run.Apart)
	f.work()

	f.receive(f.entries[:smallPage], run.Whole)
	body, _, err := f.runStore.Add(signer(t, smallTerm).SealAll([]event.Entry{*picture}, run.Whole, codec.Quick)[0])
	storetest.Must(t, err)
	f.Absorb(body)
	f.Jobs(1)[0]()()
	if held := f.View().Events(); f.Behind() || !f.LacksPicture(picture.Position) {
		t.Errorf("the first job took in the picture, and left %d entries held", held)
	}
	f.work()
	f.check(all)
}

// A page that leaves out a picture still lacks a body once it is held, so it could seem to wait for its run a second time.
func TestAHeldPageThatIsFetchedAgainCanBeRead(t *testing.T) {
	f := newFixture(t, 1)
	picture := &f.entries[5]
	picture.Kind, picture.Essential = "picture", false
	picture.Body = fmt.Appendf(nil, `{"data": %q}`, bytes.Repeat([]byte("A"), event.LeastPicture))
	picture.Detach()
	f.rebuild(run.Index|run.Essential, run.Whole|run.Apart)
	if !f.HoldPostponed() {
		t.Fatal("the page was not postponed")
	}
	f.AbsorbFetched(f.runStore.Items()[0])
	f.work()
	if f.HoldPostponed() {
		t.Fatal("it is held twice over, and its reader would wait for itself")
	}
	f.check(func(e event.Entry) bool { return e.Position != picture.Position })
}
