package server_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/storage/store/memstore"
)

// An arriving is a site, and one write whose phone has been away since it made it.
type arriving struct {
	*site
	others []handset
	author handset
	secret trust.Secret
	write  event.Event
	twin   event.Event // another write with its id
}

const ownBody, twinsBody = `{"substance":"latex"}`, `{"substance":"iodine"}`

func newArriving(t *testing.T) *arriving {
	s, others := withRoles(t, []string{"a", "b", "c", "d"})
	seed, disk := bytes.Repeat([]byte{7}, 32), memstore.New()
	check(t, phone.Create(disk, must(s.server.Invite("author", "", false)), bytes.NewReader(seed)))
	a := &arriving{site: s, others: others, author: s.boot(disk), secret: must(trust.NewSecret(bytes.NewReader(seed)))}
	s.wake(a.author)
	s.allergy(others[0])
	s.putAway(a.author)
	must(a.author.Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "allergy", Body: []byte(ownBody)}))
	a.write = a.author.Outbox()[0].Event
	a.twin = a.write
	a.twin.Body, a.twin.Time = []byte(twinsBody), a.write.Time+5000
	return a
}

func (a *arriving) handIn(e event.Event) {
	check(a.t, a.server.ReceiveWrites(a.author.Key(), []event.Event{e}, &server.ReceivedWrites{}))
	a.syncAll()
}

func (a *arriving) signed() stretch.Chain {
	return stretch.Sign(a.root.Key(), a.secret, event.Hash{}, []event.Event{a.write})
}

// rescued is the lines of a rescue from some phones.
func (a *arriving) rescued(bundles ...bundle.Bundle) (lines []rescue.Line, text string) {
	var pool rescue.Pool
	for _, b := range bundles {
		check(a.t, pool.Add(b))
	}
	var out strings.Builder
	check(a.t, must(pool.Merge()).WriteLines(&out))
	for line, err := range rescue.Lines(strings.NewReader(out.String())) {
		check(a.t, err)
		lines = append(lines, line)
	}
	return lines, out.String()
}

// An outcome is where the two writes with one id have ended up.
type outcome struct{ history, review string }

func (o *outcome) note(body []byte, forReview bool) {
	name := map[string]string{ownBody: "W", twinsBody: "T"}[string(body)]
	list := map[bool]*string{false: &o.history, true: &o.review}[forReview]
	*list = strings.Join(slices.Sorted(strings.SplitSeq(*list+name, "")), "")
}

func (a *arriving) onServer() (o outcome) {
	a.run(15 * time.Second)
	check(a.t, a.server.Snapshot().History(func(e *event.Entry) error {
		o.note(e.Body, false)
		return nil
	}))
	for _, e := range a.server.ForReview() {
		if !a.server.Roster().Rejected(e.ID) {
			o.note(e.Body, true)
		}
	}
	return o
}

var waysIn = map[string]func(*arriving) outcome{
	"its phone": func(a *arriving) outcome {
		a.wake(a.author)
		return a.onServer()
	},
	"a holder": func(a *arriving) outcome {
		holder, chain := a.others[1], a.signed()
		a.putAway(holder)
		holder.Carried().Add(stretchstore.Arrival{Packed: chain.Pack(), Chain: chain, Wall: a.now.Wall}, 1<<20)
		a.wake(holder)
		return a.onServer()
	},
	"its phone's file": func(a *arriving) outcome {
		a.handIn(a.write)
		return a.onServer()
	},
	"a holder's file": func(a *arriving) outcome {
		check(a.t, a.server.ReceiveCarried(a.others[1].Key(), a.signed().Pack(), &server.ReceivedWrites{}))
		return a.onServer()
	},
	"a rescue": func(a *arriving) (o outcome) {
		bundles := []bundle.Bundle{bundle.Of(a.author.Phone)}
		for _, h := range a.others {
			bundles = append(bundles, bundle.Of(h.Phone))
		}
		lines, _ := a.rescued(bundles...)
		for _, line := range lines {
			o.note(line.Body, line.ForReview)
		}
		return o
	},
	"an import": func(a *arriving) outcome {
		_, text := a.rescued(bundle.Of(a.author.Phone))
		a.importText(text)
		return a.onServer()
	},
}

func TestAWriteMeetsTheSameFateWhicheverWayItComes(t *testing.T) {
	revoke := func(a *arriving) { check(a.t, a.server.Revoke("author")) }
	makeReader := func(a *arriving) { check(a.t, a.server.ChangeRole("author", roster.RoleReader)) }
	stamp := func(a *arriving) { a.handIn(a.write) }
	stampTwin := func(a *arriving) { a.handIn(a.twin) }
	reject := func(a *arriving) {
		check(a.t, a.server.RejectEvents([]event.ID{a.write.ID}))
		check(a.t, a.server.ChangeRole("author", roster.RoleCarer))
	}
	loseBodies := func(a *arriving) {
		keepOnlyIndexes(a.server.Term(), a.phones...)
		a.replace()
		a.wake(a.others...)
	}
	for _, c := range []struct {
		name   string
		before []func(*arriving)
		want   outcome
	}{
		{"new", nil, outcome{history: "W"}},
		{"known", []func(*arriving){stamp}, outcome{history: "W"}},
		{"known, and its phone revoked", []func(*arriving){stamp, revoke}, outcome{history: "W"}},
		{"a hole", []func(*arriving){stamp, loseBodies}, outcome{history: "W"}},
		{"a hole, and its phone a reader's", []func(*arriving){stamp, loseBodies, makeReader}, outcome{history: "W"}},
		{"a hole, and its phone revoked", []func(*arriving){stamp, revoke, loseBodies}, outcome{review: "W"}},
		{"its twin's hole", []func(*arriving){stampTwin, loseBodies}, outcome{review: "W"}},
		{"its twin is stamped", []func(*arriving){stampTwin}, outcome{history: "T", review: "W"}},
		{"its twin is stamped, and its phone revoked", []func(*arriving){stampTwin, revoke}, outcome{history: "T", review: "W"}},
		{"its phone is revoked", []func(*arriving){revoke}, outcome{review: "W"}},
		{"its phone is revoked, and its twin held", []func(*arriving){revoke, stampTwin}, outcome{review: "TW"}},
		{"its phone is a reader's", []func(*arriving){makeReader}, outcome{review: "W"}},
		{"its phone is a reader's, and its twin held", []func(*arriving){makeReader, stampTwin}, outcome{review: "TW"}},
		{"rejected", []func(*arriving){makeReader, stamp, reject}, outcome{}},
	} {
		for name, way := range waysIn {
			t.Run(c.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				a := newArriving(t)
				for _, step := range c.before {
					step(a)
					a.run(2 * time.Second)
				}
				if got := way(a); got != c.want {
					t.Errorf("got %+v, want %+v", got, c.want)
				}
			})
		}
	}
}

func TestARescueKeepsBothOfTwoOutboxesWritesUnderOneID(t *testing.T) {
	a := newArriving(t)
	clone := bundle.Of(a.author.Phone)
	clone.Outbox[0] = a.twin
	var got outcome
	lines, _ := a.rescued(bundle.Of(a.author.Phone), clone)
	for _, line := range lines {
		got.note(line.Body, line.ForReview)
	}
	if got != (outcome{history: "W", review: "T"}) {
		t.Errorf("got %+v", got)
	}
}

func TestAHeldWriteStaysUnderReviewWhenItsTwinIsStamped(t *testing.T) {
	a := newArriving(t)
	a.server.HeldForReview().HoldAll([]event.Event{a.twin})
	a.wake(a.author)
	if got := a.onServer(); got != (outcome{history: "W", review: "T"}) {
		t.Errorf("got %+v", got)
	}
}

func TestATwinThatAServerStampedBeforeItHadTheFirstIsHeldForReview(t *testing.T) {
	a := newArriving(t)
	late := a.join("e", "f", "g")
	a.putAway(late...)
	a.handIn(a.write)
	a.replace()
	a.wake(late...)
	a.handIn(a.twin)
	bundles := []bundle.Bundle{bundle.Of(a.others[0].Phone), bundle.Of(late[0].Phone)}
	a.wake(a.others...)
	var rescued outcome
	lines, _ := a.rescued(bundles...)
	for _, line := range lines {
		rescued.note(line.Body, line.ForReview)
	}
	if got, want := a.onServer(), (outcome{history: "W", review: "T"}); got != want || rescued != want {
		t.Errorf("the server has %+v, and a rescue %+v", got, rescued)
	}
}
