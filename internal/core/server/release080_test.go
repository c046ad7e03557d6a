package server_test

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/memstore"
)

// The folders in testdata/0.8.0 were left by that release, and may never be changed. Their site had imported all but the second
// line of former.jsonl, whose last two are in a docket. It then revoked its first server. Of the four records that only the
// night's phones had, two were accepted, one was rejected and one waits. So does a write of a revoked phone.
const folders080 = "testdata/0.8.0"

var (
	history080 = []string{"former-1", "former-3", "former-4", "former-5", "own-1", "accepted-1", "accepted-2", "own-2"}
	held080    = []string{"former-void-1", "former-void-2", "rejected", "unstamped", "waiting"}
)

func inMemory(t *testing.T, name string, keys folder.KeySource) *memstore.Store {
	from, to := must(folder.ReadStore(filepath.Join(folders080, name), keys)), memstore.New()
	defer from.Close()
	for key := range from.List() {
		to.Put(key, must(from.Get(key)))
	}
	check(t, to.Sync())
	return to
}

// siteOf080 has those phones, and the server's folder or a blank one. Nothing is connected.
func siteOf080(t *testing.T, blank bool) *site {
	k := must(kit.Load(filepath.Join(folders080, "kit")))
	keys := folder.KeyFromKit(k)
	identity, disk := must(folder.UnlockIdentity(filepath.Join(folders080, "server"), keys)), inMemory(t, "server", keys)
	s := &site{t: t, random: rand.NewChaCha8([32]byte{1}), told: map[event.ID]event.State{}, root: k.Root()}
	s.now = clock.Now{Wall: (k.Founded + 3600) * 1000, Mono: time.Second}
	s.cfg = server.Config{
		Identity: identity.Server, Random: s.random, Dealer: identity.Dealer(), HandoverKeys: identity.HandoverKeys(), DirectoryKey: identity.DirectoryKey(),
	}
	for _, name := range []string{"amal", "bea", "chen", "nia", "noor", "nuru"} {
		s.boot(inMemory(t, name, nil))
	}
	if blank {
		s.cfg.Identity, disk = must(trust.NewServer(s.root, k.Name, k.Founded, s.random)), memstore.New()
	}
	s.takeOverWith(disk)
	return s
}

func (s *site) texts() (history, held []string) {
	check(s.t, s.server.Snapshot().History(func(e *event.Entry) error {
		history = append(history, gjson.GetBytes(e.Body, "text").Str)
		return nil
	}))
	for _, e := range s.server.ForReview() {
		held = append(held, gjson.GetBytes(e.Body, "text").Str)
	}
	return history, slices.Sorted(slices.Values(held))
}

func (s *site) expectTexts(history, held []string) {
	s.t.Helper()
	if gotHistory, gotHeld := s.texts(); !slices.Equal(gotHistory, history) || !slices.Equal(gotHeld, held) {
		s.t.Fatalf("the history is %q, and %q are held", gotHistory, gotHeld)
	}
}

// Do lets an import drive the site.
func (s *site) Do(_ context.Context, f func(*server.Server)) error {
	f(s.server)
	s.run(500 * time.Millisecond)
	return nil
}

func (s *site) importText(text string) {
	survey := must(rescue.SurveyOf(strings.NewReader(text)))
	survey.SamePatients = true
	must(rescue.Import(s.t.Context(), s, survey, strings.NewReader(text), time.Minute))
}

func (s *site) accept(texts ...string) {
	var ids []event.ID
	for _, e := range s.server.ForReview() {
		if slices.Contains(texts, gjson.GetBytes(e.Body, "text").Str) {
			ids = append(ids, e.ID)
		}
	}
	check(s.t, s.server.AcceptEvents(ids))
	s.run(5 * time.Second)
}

func TestASiteOf080KeepsItsDocketsReviewsAndImports(t *testing.T) {
	for name, blank := range map[string]bool{"its server's folder": false, "its phones": true} {
		t.Run(name, func(t *testing.T) {
			s := siteOf080(t, blank)
			if !blank {
				s.run(3 * time.Second)
				s.expectTexts(history080, held080)
			}
			s.connect(s.phones...)
			s.run(20 * time.Second)
			s.expectTexts(history080, held080)
			s.expectException("1 entries of a former site")
			for _, name := range []string{"nia", "noor", "nuru"} {
				check(t, s.server.WriteOffPhone(name, false))
			}

			s.importText(string(must(os.ReadFile(filepath.Join(folders080, "former.jsonl")))))
			s.accept("waiting", "former-void-1", "former-void-2")
			want := []string{
				"former-1", "former-2", "former-3", "former-4", "former-5", "own-1", "accepted-1", "accepted-2", "waiting", "own-2",
				"former-void-1", "former-void-2",
			}
			s.expectTexts(want, []string{"rejected", "unstamped"})
			s.syncAll()
			s.replaceFor(s.phones...)
			s.run(20 * time.Second)
			s.expectTexts(want, []string{"rejected", "unstamped"})
			if st := s.expect(server.Whole, len(want)); strings.Contains(strings.Join(st.Except, ";"), "former site") {
				t.Errorf("the exceptions are %q", st.Except)
			}
		})
	}
}

func TestWhatAServerOf080HeldIsWrappedAndItsDocketsAreReleased(t *testing.T) {
	s := siteOf080(t, false)
	stayers := slices.Concat(s.phones[:2], s.phones[3:]) // not the revoked one, which alone has its write
	s.connect(stayers...)
	s.run(5 * time.Second)
	for _, name := range []string{"nia", "noor", "nuru"} {
		check(t, s.server.WriteOffPhone(name, false))
	}
	s.run(20 * time.Second)
	s.syncAll()
	for _, p := range stayers {
		if slices.ContainsFunc(p.RunStore().Withheld(), func(it runstore.Item) bool { return run.IsDocket(it.Span) }) {
			t.Errorf("%s still has a docket", p.Status().Self.Name)
		}
	}
	s.replaceFor(s.phones[:2]...)
	s.run(20 * time.Second)
	s.expectTexts(history080, held080)
}
