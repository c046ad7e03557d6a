package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestWhatARevokedPhoneWritesWhileItStaysConnectedComesToReview(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "found")
	check(t, s.server.Revoke("found"))
	s.wake(phones[3])
	for n := 1; n <= 2; n++ {
		s.allergy(phones[3])
		s.run(5 * time.Second)
		s.expectReview(n)
	}
}

// mislaid is a site that knows of a photo only by its index. The body is on its author's phone alone, which is revoked.
func mislaid(t *testing.T) (s *site, author handset, photo event.Event) {
	s, phones := working(t, "a", "b", "c", "d", "mislaid")
	author = phones[4]
	s.putAway(phones[:4]...)
	photo = event.Event{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "attachment"}
	pixels := make([]byte, 30000)
	must(s.random.Read(pixels))
	photo.Body = fmt.Appendf(nil, `{"data":"%x"}`, pixels)
	photo.ID = must(author.Write(s.now, event.Write{Entities: photo.Entities, Kind: photo.Kind, Body: photo.Body}))
	photo.Time = s.now.Wall
	// The server dies once the author has the index, and before the body's stamped copy follows.
	indexed := false
	s.passes = func(m wire.Message) bool {
		arrives := !indexed
		_, isRuns := m.(*wire.Runs)
		indexed = indexed || isRuns
		return arrives
	}
	s.run(2 * time.Second)
	s.passes = nil
	s.replace()
	s.wake(phones[:4]...)
	check(t, s.server.Revoke("mislaid"))
	return s, author, photo
}

func TestARevokedPhonesStampedWriteWhoseBodyWasLostIsHeldAndCanBeAccepted(t *testing.T) {
	s, author, photo := mislaid(t)
	s.wake(author)
	s.run(15 * time.Second)
	if st := s.server.Status(); st.State != server.Gaps || st.ForReview != 1 || len(must(s.server.Intruded())) > 0 {
		t.Fatalf("it should be a gap, and be listed once: %+v", st)
	}
	check(t, s.server.AcceptEvents(s.expectReview(1)))
	s.run(3 * time.Second)
	if st := s.expect(server.Whole, 2); st.ForReview+st.Unsafe+len(st.Pending) > 0 {
		t.Errorf("after it is accepted: %+v", st)
	}
	if state, _, _ := s.server.WriteState(photo.ID); state != event.Safe {
		t.Errorf("it is %q", state)
	}
	if !slices.ContainsFunc(s.history(), func(line string) bool { return strings.HasSuffix(line, string(photo.Body)) }) {
		t.Error("the history lacks its body")
	}
}

func TestAHeldCopyThatDiffersFromWhatWasStampedIsNotAccepted(t *testing.T) {
	s, author, altered := mislaid(t)
	altered.Fields = altered.Fields.WithEdges([]event.ID{{Phone: 9, Boot: 9, Counter: 9}}, nil)
	check(t, s.server.ImportUndecided(altered, event.Position{}))
	s.wake(author)
	s.run(15 * time.Second)
	if err := s.server.AcceptEvents(s.expectReview(1)); err == nil || !strings.Contains(err.Error(), "differs") {
		t.Fatalf("accepting it gave %v", err)
	}
	if s.server.Roster().Reviewed()[altered.ID] {
		t.Error("the roster says that it was accepted")
	}
}
