package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/wire"
)

func TestASlipIsJoinedOnlyOnceItsPhoneIsLetIn(t *testing.T) {
	s, _ := working(t, "a", "b", "c")
	replaced := must(s.server.Invite("d", "", false))
	slip := must(s.server.Invite("d", "", false))
	expect := func(of wire.Invitation, want admission.SlipState) {
		t.Helper()
		if got := must(s.server.SlipStates())[admission.SlipName(of.Token)]; got != want {
			t.Fatalf("the slip is %q, want %q", got, want)
		}
	}
	expect(replaced, "")
	expect(slip, admission.SlipUnused)

	// The enrolment is recorded, and reaches no witness.
	s.passes = func(m wire.Message) bool {
		_, roster := m.(*wire.Roster)
		return !roster
	}
	s.joinWith(slip)
	expect(slip, admission.SlipJoining)

	s.passes = nil
	s.restart()
	s.connect(s.phones...)
	s.run(5 * time.Second)
	expect(slip, admission.SlipJoined)
}
