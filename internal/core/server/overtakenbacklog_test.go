package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// The server adds a note to each of these writes, so their author cannot make the sealed run again from its outbox.
func TestABacklogThatComesAfterItsPhonesNewestWriteGetsItsReceipts(t *testing.T) {
	const backlog = 600
	s, phones := working(t, "a", "b", "c")
	author := phones[0]
	s.putAway(author)
	for i := range backlog {
		must(author.Write(s.now, pressure(i)))
	}
	newest := author.Outbox()[backlog-1].Event
	check(t, s.server.ReceiveWrites(author.Status().Self.Key, []event.Event{newest}, &server.ReceivedWrites{}))
	s.pass(time.Minute)
	s.restart() // outlines are sent during a rebuild
	s.wake(phones...)
	s.run(5 * time.Second) // a phone that hangs up fails the test
	s.expect(server.Whole, 1+backlog)
	s.expectAllSafe()
}
