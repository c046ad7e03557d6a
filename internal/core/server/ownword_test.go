package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// This is a limit of promise 7. A checkpoint that a thief has signed looks like a true one whose last entries are lost.
// So its positions are listed as missing, and whatever fills one after the revocation is listed as an exception.
func TestPositionsOnARevokedServersOwnWordAreAGapAndWhatFillsThemIsAnException(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "carrier")
	thief, disk := s.cfg.Identity, phones[3].disk
	invented := event.Span{Term: s.server.Term(), From: 2, To: 100}
	claim := checkpoint.Checkpoint{Name: checkpoint.Name{Term: invented.Term, Serial: 1000}, Covers: event.Spans{invented}.FromStart(), Events: 100}
	stolenKey, forged := s.forge()
	s.putAway(phones...)
	checkpoint.Open(disk).Keep(checkpoint.NewIssue(claim, nil, thief))
	phones[3] = s.boot(disk)
	s.replace()
	s.wake(phones...)
	s.run(time.Minute)
	check(t, s.server.RevokeServer(s.root, thief.Cert.Key))
	if missing := s.expect(server.Gaps, 1).Missing; missing != invented.Len() {
		t.Fatalf("%d are said to be missing", missing)
	}

	for _, seq := range []uint32{invented.To, invented.To + 1} {
		forged[0].Position.Seq = seq
		forged[0].ID.Counter = seq
		_, _, err := phones[3].RunStore().Add(stolenKey.Seal(forged[:1], run.Whole, codec.Quick))
		check(t, err)
	}
	s.putAway(phones[3])
	s.wake(s.boot(disk))
	s.run(time.Minute)
	s.expect(server.Gaps, 2)
	s.expectException("1 entries that came only after a server was revoked")
	if held := s.expectReview(1); held[0].Counter != invented.To+1 {
		t.Errorf("%v is held, and not the entry beyond the checkpoint", held)
	}
}
