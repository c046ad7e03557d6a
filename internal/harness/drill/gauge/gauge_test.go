package gauge_test

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/harness/drill/radio"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

var old, fresh = event.NewTerm(1, 0), event.NewTerm(2, 0)

func upTo(seq uint32) event.Spans { return event.Spans{{Term: old, From: 1, To: seq}} }

func holding(seq uint32, outbox ...event.ID) pool.Holding {
	return pool.Holding{Index: upTo(seq), Essential: upTo(seq), Bodies: upTo(seq), Outbox: outbox}
}

func write(book *logbook.Book, counter uint32, due float64, timed bool) event.ID {
	id := event.ID{Phone: 1, Boot: 1, Counter: counter}
	book.Wrote(workload.Event{Line: int(counter), T: due, Write: event.Write{Entities: []event.Entity{{}}}}, id, nil, timed)
	return id
}

func TestTimesFollowWhatThePhonesHeldAndNotWhatTheServerSays(t *testing.T) {
	book := logbook.New(3)
	backlog := write(book, 1, 50, false)
	g := gauge.New(book, 100, []gauge.Phone{
		{N: 0, Awake: true, Held: holding(10, backlog)},
		{N: 1, Held: holding(20)}, // comes later
		{N: 2, Held: holding(30)}, // never comes
	})
	g.Begin(gauge.Reading{T: 100, Air: radio.Counters{Up: 1000}})
	stamp := event.Position{Term: fresh, Seq: 1}
	read := func(at float64, bodies, essential uint32, stamped ...event.Span) bool {
		return g.Observe(gauge.Reading{
			T: at, State: "whole", Term: fresh, Air: radio.Counters{Up: int64(at) * 10},
			Held: upTo(bodies).Union(stamped), Essential: upTo(essential).Union(stamped),
		})
	}
	if read(101, 5, 10) {
		t.Error("the server's word that it is whole ended the rebuild")
	}
	write(book, 2, 101.5, true) // behind the backlog
	book.Told(102, []phone.Notice{{ID: backlog, State: event.Stamped, Position: stamp}})
	book.Told(102.75, []phone.Notice{{ID: write(book, 3, 102.5, true), State: event.Stamped}})
	read(103, 5, 10, stamp.Span())
	if !read(104, 10, 10, stamp.Span()) {
		t.Error("all that the awake phone held did not end the rebuild")
	}
	book.Told(106, []phone.Notice{{ID: backlog, State: event.Safe, Position: stamp}})
	read(106, 10, 10, stamp.Span())
	g.Came(1)
	read(400, 20, 20, stamp.Span())

	r := g.Result(500)
	got := [...]float64{*r.EssentialsS, *r.RebuildS, *r.BacklogSafeS, *r.AllPhonesS, float64(r.AirBytes), float64(r.WriteSamples), r.WriteP99Ms}
	if want := [...]float64{3, 4, 6, 300, 40, 1, 250}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	// The write behind the backlog was never stamped, and counts with its wait until the end.
	if *r.SettledS != 6 || r.AllSamples != 2 || r.AllStampedP99Ms != 398_500 || r.AllSafeP99Ms != 398_500 {
		t.Errorf("settled at %v; %d writes, stamped in %v and safe in %v", *r.SettledS, r.AllSamples, r.AllStampedP99Ms, r.AllSafeP99Ms)
	}
	if waiting, _ := g.Waiting(); len(waiting) != 1 {
		t.Errorf("phones %v are waiting, though one has writes from the rebuild that are not safe", waiting)
	}
	g.Came(2)
	if r := g.Result(500); r.AllPhonesS != nil {
		t.Errorf("all_phones_s is %v, though a phone came and was not emptied", *r.AllPhonesS)
	}
}

func TestALostPhoneIsNotWaitedFor(t *testing.T) {
	g := gauge.New(logbook.New(2), 0, []gauge.Phone{{N: 0, Awake: true, Held: holding(10)}, {N: 1, Awake: true, Held: holding(20)}})
	g.Begin(gauge.Reading{})
	reading := gauge.Reading{T: 1, Term: fresh, Held: upTo(10), Essential: upTo(10)}
	if g.Observe(reading) || g.Result(1).RebuildS != nil {
		t.Fatal("half of what was held ended the rebuild")
	}
	if g.Excuse(1); !g.Observe(reading) {
		t.Error("the rebuild still waits for the lost phone")
	}
}

// A sleeper's writes are in once their holders have delivered them, however late the sleeper gets its receipts.
func TestASleeperWhoseWritesWereCarriedBringsNothingNew(t *testing.T) {
	book := logbook.New(2)
	carried := write(book, 1, 50, false)
	holder := holding(10)
	holder.Carried.Add(carried)
	g := gauge.New(book, 100, []gauge.Phone{{N: 0, Awake: true, Held: holder}, {N: 1, Held: holding(10, carried)}})
	g.Begin(gauge.Reading{T: 100})
	stamp := event.Position{Term: fresh, Seq: 1}
	g.Observe(gauge.Reading{T: 101, Term: fresh, Held: upTo(10)})
	delivered := gauge.Reading{T: 102, Term: fresh, Held: upTo(10).Extend(stamp.Span()), Delivered: holder.Carried}
	g.Observe(delivered)
	g.Came(1)
	delivered.T = 400
	g.Observe(delivered)
	book.Told(401, []phone.Notice{{ID: carried, State: event.Stamped, Position: stamp}})
	delivered.T = 401
	g.Observe(delivered)
	if r := g.Result(500); *r.RebuildS != 2 || *r.AllPhonesS != 2 {
		t.Errorf("rebuilt after %v s, and all phones after %v s; want 2 s for both", *r.RebuildS, *r.AllPhonesS)
	}
}
