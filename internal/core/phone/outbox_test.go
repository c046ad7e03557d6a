package phone

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

var write = event.Event{Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte("{}")}

func bootOutbox(t *testing.T, st store.Store, boot uint64) *outbox {
	t.Helper()
	o, err := openOutbox(st, event.ID{Phone: 1, Boot: boot, Counter: 1}, Config{Budget: DefaultBudget, LeaveUnreadableWrites: true})
	storetest.Must(t, err)
	return o
}

// makeSafe gives a write the position with its own number, and releases it.
func makeSafe(o *outbox, id event.ID) Notice {
	w := o.byID[id]
	o.setState(w, event.Stamped, event.Position{Term: event.NewTerm(2, 0), Seq: uint32(w.number)})
	return o.release(event.Spans{w.position.Span()})[0]
}

func TestReceiptsOutliveABootAndGoWithTheirWrites(t *testing.T) {
	st := memstore.New()
	o := bootOutbox(t, st, 1)
	for range 10 {
		o.add(write, "")
	}
	writes := slices.Collect(o.writes.all())
	for term, stamped := range [][]*pending{writes[:8], writes[6:9]} { // two of them are stamped again
		for i, w := range stamped {
			o.setState(w, event.Stamped, event.Position{Term: event.Term(term + 1), Seq: uint32(i + 1)})
		}
		o.saveReceipt(stamped)
	}
	o = bootOutbox(t, st, 2)
	want := event.Spans{{Term: 1, From: 1, To: 6}, {Term: 2, From: 1, To: 3}}
	if !slices.Equal(o.stamped(), want) || len(o.queue) != 1 {
		t.Fatalf("%v are stamped, and %d writes are local", o.stamped(), len(o.queue))
	}
	o.release(want)
	for key := range st.List() {
		if strings.HasPrefix(key, receiptPrefix) {
			t.Errorf("the receipt %q is left", key)
		}
	}
}

func TestABacklogOfPhotosIsNotKeptInMemory(t *testing.T) {
	const photos, size = 100, 300_000
	st, err := diskstore.Open(t.TempDir(), diskstore.Options{NoSync: true})
	storetest.Must(t, err)
	defer st.Close()
	live := func() int64 {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := live()
	for boot := range uint64(2) {
		o := bootOutbox(t, st, 1+boot)
		for range photos {
			photo := write
			photo.Body = make([]byte, size)
			o.add(photo, "")
			storetest.Must(t, st.Sync())
		}
		if held := live() - before; held > photos*size/4 || o.writes.len() != photos*int(1+boot) {
			t.Errorf("%d photos take %d MB of memory", o.writes.len(), held/1e6)
		}
	}
}

func TestABootIsNotLinkedToAWriteThatThePowerCutTook(t *testing.T) {
	cutBetween := false
	for seed := range uint64(100) {
		st := memstore.New()
		o := bootOutbox(t, st, 1)
		first := o.add(write, "").ID
		storetest.Must(t, st.Sync())
		want := o.add(write, "").ID
		makeSafe(o, first)
		st.Crash(rand.New(rand.NewPCG(seed, 0)))
		if o = bootOutbox(t, st, 2); o.byID[want] == nil {
			want, cutBetween = first, true
		}
		if o.link != want || o.lostNewest() {
			t.Fatalf("seed %d: the link is to %s, and not %s, or the newest is called lost (%v)", seed, o.link, want, o.lostNewest())
		}
	}
	if !cutBetween {
		t.Fatal("no power cut took the second write")
	}
}

func TestABootRepeatsItsLinkUntilTheLastOnesWritesAreSafe(t *testing.T) {
	st := memstore.New()
	old := bootOutbox(t, st, 1).add(write, "").ID
	o := bootOutbox(t, st, 2)
	nextLink := func() event.ID { return o.byID[o.add(write, "").ID].cached.After }
	if first, second := nextLink(), nextLink(); first != old || second != old {
		t.Fatalf("the links are %s and %s, while %s is not safe", first, second, old)
	}
	makeSafe(o, old)
	if link := nextLink(); link != (event.ID{}) {
		t.Fatalf("the link %s is still repeated", link)
	}
}

// The live view tells colleagues that only a server can give this phone's writes up to that position.
func TestTheHighestSafePositionOutlivesABootWhicheverWriteHadIt(t *testing.T) {
	st := memstore.New()
	o := bootOutbox(t, st, 1)
	older, newer := o.add(write, "").ID, o.add(write, "").ID
	at := event.Position{Term: event.NewTerm(2, 0)}
	for _, id := range []event.ID{newer, older} {
		at.Seq++
		o.setState(o.byID[id], event.Stamped, at)
		o.release(event.Spans{at.Span()})
	}
	o = bootOutbox(t, st, 2)
	if o.saved.before != at {
		t.Errorf("its saved writes are said to end at %s, not %s", o.saved.before, at)
	}
	if o.link != newer {
		t.Errorf("the boot follows %s, not %s", o.link, newer)
	}
}
