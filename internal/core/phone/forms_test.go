package phone

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func expectRecorded(t *testing.T, o *outbox, token string, want Notice) {
	t.Helper()
	if got, _, err := o.recorded(token); got != want {
		t.Fatalf("the form %q was %+v, and is now %+v, %v", token, want, got, err)
	}
}

func TestAFormCountsOnceHoweverManyFollowIt(t *testing.T) {
	const forms = 7000 // a phone's part of 1.2 million among 180
	dir := t.TempDir()
	var notices []Notice
	for boot := range uint64(3) {
		st, err := diskstore.Open(dir, diskstore.Options{Budget: 400_000, NoSync: true, Vital: Vital, Spillable: Spillable})
		storetest.Must(t, err)
		o := bootOutbox(t, st, 1+boot)
		for n, first := range notices {
			expectRecorded(t, o, fmt.Sprint(n), first)
		}
		for range min(forms/2, forms-len(notices)) {
			notices = append(notices, makeSafe(o, o.add(write, fmt.Sprint(len(notices))).ID))
		}
		storetest.Must(t, st.Close())
		if _, peak := st.Size(); peak > 400_000 {
			t.Errorf("with %d forms the folder took %d bytes", len(notices), peak)
		}
	}
}

func TestASafeWriteStaysSafeWhateverAPowerCutUndoes(t *testing.T) {
	for seed := range uint64(200) {
		st := memstore.New()
		o := bootOutbox(t, st, 1)
		w, unsaved := o.byID[o.add(write, "form").ID], o.add(write, "").ID
		o.setState(w, event.Stamped, event.Position{Term: event.NewTerm(2, 0), Seq: 1})
		o.saveReceipt([]*pending{w})
		storetest.Must(t, st.Sync())
		safe := o.release(event.Spans{w.position.Span()})[0]
		told := seed%2 == 0
		if told {
			storetest.Must(t, st.Sync())
		}
		st.Crash(rand.New(rand.NewPCG(seed, 1)))
		o = bootOutbox(t, st, 2)
		if back := o.byID[w.id] != nil; back && (told || o.safe.earlier.IDs.Has(w.id)) || o.byID[unsaved] == nil {
			t.Fatalf("seed %d: the outbox has %v", seed, o.ids)
		} else if back {
			o.release(event.Spans{safe.Position.Span()})
		}
		if expectRecorded(t, o, "form", safe); len(o.forms.forms) != 1 {
			t.Fatalf("seed %d: one form is remembered %d times", seed, len(o.forms.forms))
		}
	}
}

func TestAFormWhoseWriteThePowerCutTookIsTakenAgain(t *testing.T) {
	for seed := range uint64(200) {
		st := memstore.New()
		bootOutbox(t, st, 1).add(write, "form")
		st.Crash(rand.New(rand.NewPCG(seed, 1)))
		o := bootOutbox(t, st, 2)
		if notice, found, err := o.recorded("form"); found != (o.writes.len() == 1) || err != nil {
			t.Fatalf("seed %d: with %d writes it gives %+v, %v", seed, o.writes.len(), notice, err)
		}
	}
}

func TestTheLargestBlockOfFormsFitsAVitalValue(t *testing.T) {
	forms := make([]form, formsInBlock)
	for i := 0; i < len(forms); i += 2 {
		forms[i].id = event.ID{Phone: math.MaxUint32, Boot: 1<<event.BootBits - 1, Counter: math.MaxUint32}
		forms[i].safeAt = event.Position{Term: math.MaxUint64, Seq: math.MaxUint32}
	}
	if block := encodeForms(forms); len(block) > math.MaxUint8 || fmt.Sprint(decodeForms(block)) != fmt.Sprint(forms) {
		t.Errorf("%d bytes decode to %v", len(block), decodeForms(block))
	}
}

// The records are as 0.6.0 stored them: a safe form, one whose write is stamped, and a mark for each.
func TestTheFormsOfAnEarlierReleaseStillCountOnce(t *testing.T) {
	st := memstore.New()
	keyOf := func(token string) string { return "f" + event.Digest([]byte("f" + token)).String()[:32] }
	markOf := func(token string) []byte { sum := event.Digest([]byte(keyOf(token))); return sum[:4] }
	safe := Notice{ID: event.ID{Phone: 1, Boot: 1, Counter: 1}, State: event.Safe, Position: event.Position{Term: 1, Seq: 1}}
	stamped := Notice{ID: event.ID{Phone: 1, Boot: 1, Counter: 2}, State: event.Stamped, Position: event.Position{Term: 1, Seq: 2}}
	e := write
	e.ID = stamped.ID
	st.Put(keyOf("safe"), pack.Record(trace{Number: 1, ID: safe.ID, Position: safe.Position}))
	st.Put(numberedKey("o", 2), pack.Record(pendingRecord{Event: e.Append(nil), At: event.Spans{stamped.Position.Span()}, Form: "stamped"}))
	st.Put("pf", []byte{1})
	st.Put("pf\x00\x00\x00\x00", append(markOf("safe"), markOf("stamped")...))

	st.FailReads(func(key string) bool { return key == numberedKey("o", 2) })
	o := bootOutbox(t, st, 2)
	_, _, errHidden := o.recorded("stamped")
	_, _, errNew := o.recorded("new")
	if !errors.Is(errHidden, ErrFormUnread) || errNew != nil {
		t.Fatalf("the unread form gives %v, and a new one %v", errHidden, errNew)
	}
	st.FailReads(nil)
	for boot := range uint64(2) {
		o = bootOutbox(t, st, 3+boot)
		expectRecorded(t, o, "safe", safe)
		expectRecorded(t, o, "stamped", stamped)
	}
}
