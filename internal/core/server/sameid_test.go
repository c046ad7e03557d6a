package server_test

import (
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestASecondWriteUnderOneIDIsKept(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c", "cloned"})
	cloned := phones[3]
	s.putAway(cloned)
	s.allergy(cloned)
	first := cloned.Outbox()[0].Event
	second := first
	second.Body = []byte(`{"substance":"iodine"}`)
	var tally server.ReceivedWrites
	check(t, s.server.ReceiveWrites(cloned.Key(), []event.Event{first, second}, &tally))
	knownbug.Expect(t, "R21", tally.New+tally.ForReview == 2, "two writes of a device that was cloned with its memory gave %+v", tally)
}
