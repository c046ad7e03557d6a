package rescue

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/event"
)

func TestARevokedServersRunsAreExportedForReviewAndNotCalledForged(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal")
	page := site.Stamp(site.Write(0, "valid"), site.Write(0, "late"))
	revocation := &roster.Revocation{
		Key: site.Identity.Server.Cert.Key, Positions: event.Spans{page.Seal.Span().First().Span()}, Roster: site.Roster.Vector(),
	}
	revocation.Sign(site.Kit.Root())
	replacement, err := site.Kit.NewIdentity(rand.Reader)
	must(t, err)
	site.Identity = replacement
	site.OpenTerm()
	site.Change(roster.Change{RevokeServer: revocation})

	var pool Pool
	must(t, pool.Add(phoneOf(site, 0, nil, page)))
	history, err := pool.Merge()
	var out bytes.Buffer
	must(t, errors.Join(err, history.WriteLines(&out)))
	var forReview []bool
	for line, err := range Lines(&out) {
		must(t, err)
		forReview = append(forReview, line.ForReview)
	}
	if history.Events != 1 || history.ForReview != 1 || len(history.Damage) > 0 || !slices.Equal(forReview, []bool{false, true}) {
		t.Errorf("%+v, and lines for review: %v", history.Report, forReview)
	}
}

func TestWhatAPhoneWroteAfterItsRevocationIsFlaggedInTheExport(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal")
	before, after := site.Write(0, "before"), site.Write(0, "after")
	page := site.Stamp(before, after)
	site.Change(roster.Change{Revoke: before.ID.Phone, Bounded: true, Stamped: event.Spans{page.Seal.Span().First().Span()}})

	var pool Pool
	must(t, pool.Add(phoneOf(site, 0, nil, page)))
	history, err := pool.Merge()
	var out bytes.Buffer
	must(t, errors.Join(err, history.WriteLines(&out)))
	var flagged []bool
	for line, err := range Lines(&out) {
		must(t, err)
		flagged = append(flagged, line.Flagged)
	}
	if !slices.Equal(flagged, []bool{false, true}) {
		t.Errorf("lines that are flagged: %v", flagged)
	}
}

func TestWritesThatAwaitReviewAreExportedForReviewUnlessTheyWereRejected(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "bea")
	page := site.Stamp(site.Write(0, "stamped"))
	awaiting, rejected := site.Write(1, "dose"), site.Write(1, "false")
	site.Change(roster.Change{Role: &roster.RoleChange{Phone: awaiting.ID.Phone, Role: roster.RoleReader}})
	site.Change(roster.Change{Reject: []event.ID{rejected.ID}})

	var pool Pool
	must(t, pool.Add(phoneOf(site, 1, []event.Event{awaiting, rejected}, page)))
	history, err := pool.Merge()
	var out bytes.Buffer
	must(t, errors.Join(err, history.WriteLines(&out)))
	var forReview []event.ID
	for line, err := range Lines(&out) {
		if must(t, err); line.ForReview {
			forReview = append(forReview, line.ID)
		}
	}
	if history.Events != 1 || !slices.Equal(forReview, []event.ID{awaiting.ID}) || !slices.Equal(history.Aside, []event.ID{rejected.ID}) {
		t.Errorf("%+v, and for review: %v", history.Report, forReview)
	}
}

func TestAWriteThatAwaitsReviewOnAbsentPhonesIsNamedAsMissing(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "bea")
	page := site.Stamp(site.Write(0, "stamped"))
	awaiting, rejected := site.Write(1, "allergy"), site.Write(1, "false")
	site.Change(roster.Change{Role: &roster.RoleChange{Phone: awaiting.ID.Phone, Role: roster.RoleReader}})
	site.Change(roster.Change{Review: &roster.Review{Events: []event.ID{awaiting.ID, rejected.ID}}})
	site.Change(roster.Change{Reject: []event.ID{rejected.ID}})

	for phone, outbox := range [][]event.Event{nil, {awaiting}} {
		var pool Pool
		must(t, pool.Add(phoneOf(site, phone, outbox, page)))
		history, err := pool.Merge()
		var out bytes.Buffer
		must(t, errors.Join(err, history.WriteLines(&out)))
		var named []event.ID
		for line, err := range Lines(&out) {
			if must(t, err); line.locked != nil {
				named = slices.Collect(line.locked.IDs.All())
			}
		}
		if want := []event.ID{awaiting.ID}[len(outbox):]; !slices.Equal(named, want) {
			t.Errorf("phone %d's rescue names %v as missing, want %v", phone, named, want)
		}
	}
}

func TestASkippedWriteIsNamedAsMissing(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "bea")
	first, skipped, last := site.Write(0, "a"), site.Write(0, "b"), site.Write(0, "c")
	page := site.Stamp(first, last)
	for phone, outbox := range [][]event.Event{{skipped}, nil} {
		var pool Pool
		must(t, pool.Add(phoneOf(site, phone, outbox, page)))
		history, err := pool.Merge()
		var out bytes.Buffer
		must(t, errors.Join(err, history.WriteLines(&out)))
		if lacked := outbox == nil; history.Unsent.Has(skipped.ID) != lacked || bytes.Contains(out.Bytes(), []byte("missing_writes")) != lacked {
			t.Errorf("phone %d's rescue lacks %v, and is %s", phone, history.Unsent, &out)
		}
	}
}
