package server

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

// These time what the server's one thread does at every step or message of a large site.

// BenchmarkPing has 10,000 outboxes waiting, which the answer should not visit.
func BenchmarkPing(b *testing.B) {
	c, ping := newCrowd(b, 10_000), wire.Encode(&wire.Ping{})
	c.declare(0, c.phones...)
	for b.Loop() {
		c.Receive(*c.now, c.phones[0].Conn, ping)
		c.out = Output{}
	}
}

// BenchmarkPump has 2,000 long messages waiting for a full channel, which should not be visited.
func BenchmarkPump(b *testing.B) {
	c := newCrowd(b, 2000)
	c.occupy(delivery.Express, c.phones...)
	for b.Loop() {
		c.pump()
	}
}

// BenchmarkCountCopies has 16,000 phones, of which only the keepers should be visited.
func BenchmarkCountCopies(b *testing.B) {
	c := newCrowd(b, 16_000)
	c.stamp(1000)
	for _, phone := range c.phones {
		c.writes.replicator.Reported(phone.Client)
	}
	c.spreadCopies()
	for b.Loop() {
		c.now.Mono += time.Second
		c.writes.replicator.Recount()
		c.countCopies()
	}
}

// BenchmarkSurveyEssentials asks what is held of a page that has only its essential bodies, in thousands of spans.
func BenchmarkSurveyEssentials(b *testing.B) {
	first, c := newCrowd(b, 0), newCrowd(b, 0)
	for i, e := range first.notes(0, DefaultPageSize) {
		first.ledger.Stamp(e, 0, i%4 == 0)
	}
	page := event.Position{Term: first.terms.Open(), Seq: 1}.Page()
	read, _ := first.ledger.Reader(page)
	entries, _ := read() // they are in memory
	c.closeTerm()
	_, err := c.keep(first.air.sealer.Signer().Seal(entries, run.Page, codec.Best).Only(run.Index | run.Essential))
	storetest.Must(b, err)
	c.ledger.Jobs(1)[0]()()
	if spans := len(c.ledger.HeldIn(page)); spans != DefaultPageSize/4 {
		b.Fatalf("the page is held in %d spans", spans)
	}
	b.ReportAllocs()
	for b.Loop() {
		c.rebuild.fetcher.Has(page, run.Whole)
	}
}
