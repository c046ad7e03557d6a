package control

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

// A reviewSite is a server that does nothing unless it is called, and that counts the reads which it makes meanwhile.
type reviewSite struct {
	Backend
	server      *server.Server
	inTurn      bool
	readsInTurn int
}

func (s *reviewSite) Do(_ context.Context, f func(*server.Server)) error {
	s.inTurn = true
	f(s.server)
	s.inTurn = false
	return nil
}

// siteHolding holds notes of 1 MiB, whose ids are in the reverse of the order in which they were written.
func siteHolding(t *testing.T, notes int) (_ *reviewSite, ids []event.ID) {
	secret, err := trust.NewSecret(rand.Reader)
	storetest.Must(t, err)
	identity, err := trust.NewServer(secret, "test", 0, rand.Reader)
	storetest.Must(t, err)
	site, st := &reviewSite{}, memstore.New()
	site.server, err = server.Open(st, memstore.NewFileCache(), server.Config{Identity: identity, New: true}, clock.System()())
	storetest.Must(t, err)
	for n := range notes + 1 {
		e := event.Event{ID: event.ID{Phone: event.PhoneID(7 + n), Boot: 1, Counter: 1}, Time: int64(notes - n), Kind: "note"}
		e.Entities, e.Body = []event.Entity{{Type: "patient", Key: "P"}}, fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", 1<<20))
		if n == notes { // which opens a term
			_, err = site.server.Import(e, 0)
			storetest.Must(t, err)
			break
		}
		site.server.HeldForReview().HoldAll([]event.Event{e})
		ids = append(ids, e.ID)
	}
	site.server.Commit()
	site.server.Snapshot()
	st.FailReads(func(string) bool {
		if site.inTurn {
			site.readsInTurn++
		}
		return false
	})
	return site, ids
}

func TestAListForReviewIsReadOffTheServersThread(t *testing.T) {
	site, ids := siteHolding(t, 10)
	list, err := ListForReview(t.Context(), site)
	storetest.Must(t, err)
	var listed []event.ID
	for _, item := range slices.Backward(list.Waiting) {
		held, err := list.Read(item)
		if listed = append(listed, held.ID); err != nil || len(held.Body) < 1<<20 {
			t.Errorf("%v has %d bytes: %v", item.ID, len(held.Body), err)
		}
	}
	if !slices.Equal(listed, ids) || site.readsInTurn > 0 {
		t.Errorf("it took %d reads on the thread, and lists %v", site.readsInTurn, listed)
	}
}

func TestALargeAcceptanceGoesInSmallPartsAndInOrder(t *testing.T) {
	const notes = 24
	site, ids := siteHolding(t, notes)
	left := slices.Clone(ids)
	change := func(accept func(*server.Server) error) error {
		err := accept(site.server)
		now := site.server.HeldForReview().IDs()
		if !slices.Equal(now, left[:len(now)]) || len(left)-len(now) > notes/2 {
			t.Errorf("one turn took the held events from %v to %v", left, now)
		}
		left = now
		return err
	}
	stranger := event.ID{Phone: 99, Boot: 1, Counter: 1}
	if err := AcceptInParts(t.Context(), site, append(slices.Clone(ids), stranger), change); err == nil || len(left) < notes {
		t.Errorf("with one that is not held, %d are left: %v", len(left), err)
	}
	if err := AcceptInParts(t.Context(), site, ids, change); err != nil || len(left) > 0 {
		t.Errorf("%d are left: %v", len(left), err)
	}
}
