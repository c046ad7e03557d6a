package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	transport "lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/token"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A site is a real server with real phones. Requests go straight to the API's handler.
type site struct {
	t       testing.TB
	kit     *kit.Kit
	cfg     serverhost.Config
	host    *serverhost.Host
	api     *api
	mux     *http.ServeMux
	secrets map[token.Role]string
	stop    func()
	maxAge  time.Duration // of the bodies on phones that enrol from now on
	phones  []*phonehost.Host
	disks   []*memstore.Store // of the phones
}

func newSite(t testing.TB, phones int, settings server.Config) *site {
	settings.Essential = record.EssentialKinds
	if !settings.NoCustody { // a test that makes gaps chooses whether to have the directory that comes with Care
		settings.Care = cases.Care()
	}
	s := &site{t: t, kit: must(kit.New("Ridge", nil, time.Now(), rand.Reader))}
	s.cfg = serverhost.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Server: settings}
	check(folder.Init(s.cfg.Dir, s.kit))
	s.serve()
	for i := range phones {
		s.enrol(fmt.Sprint("phone-", i))
	}
	s.await("/api/v1/status", fields{"state": "whole"})
	return s
}

func (s *site) serve() {
	host := must(serverhost.Open(s.cfg))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { check(host.Run(ctx)) })
	s.stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(s.stop)
	s.host, s.cfg.Listen = host, host.Address()
	s.api, s.mux, s.secrets = newAPI(host, cases.NewIndex(host, host.Summaries, slog.New(slog.DiscardHandler)), slog.New(slog.DiscardHandler)), http.NewServeMux(), map[token.Role]string{}
	s.api.waits = waits{server: time.Minute, whole: 50 * time.Millisecond, safe: time.Minute}
	s.api.mount(s.mux)
	for _, role := range []token.Role{token.Monitor, token.Read, token.Write, token.Operator} {
		s.secrets[role] = must(s.api.tokens.Issue(string(role), role))
	}
}

// replace starts a blank server in place of one that has been stopped.
func (s *site) replace() {
	s.cfg.Dir, s.cfg.Kit = s.t.TempDir(), s.kit
	s.serve()
}

func (s *site) enrol(name string) {
	w := s.do(request{path: "/api/v1/invitations", body: fmt.Sprintf(`{"name":%q,"ward":"1"}`, name)})
	st := memstore.New()
	check(phone.Create(st, must(wire.ParseInvitation(gjson.Get(w.Body.String(), "url").Str)), rand.Reader))
	s.startPhone(st)
}

func (s *site) startPhone(st *memstore.Store) {
	s.disks = append(s.disks, st)
	engine := must(phone.Open(st, phone.Config{Budget: 1 << 30, SyncPeriod: time.Hour, MaxAge: s.maxAge, Strict: true}))
	p := phonehost.Start(engine, phonehost.Config{Store: st, Dial: transport.Dialer{}.Dial})
	s.t.Cleanup(p.Close)
	check(p.Enrolled(s.t.Context()))
	s.phones = append(s.phones, p)
}

func line(key, kind, body string) string {
	return fmt.Sprintf(`{"type":"patient","key":%q,"kind":%q,"body":%s}`, key, kind, body)
}

// write has a phone write some lines, and waits for their receipts.
func (s *site) write(phone int, lines ...string) {
	for _, l := range lines {
		must(s.phones[phone].Write(must(event.ParseWrite([]byte(l)))))
	}
	s.eventually(func() string {
		if n := s.phones[phone].Status().Local; n > 0 {
			return fmt.Sprint(n, " writes are not stamped")
		}
		return ""
	})
}

// stopOnceOutboxesAreEmpty is for a test that goes on to take pages from the phones. An author that has yet to hear that its
// writes are safe would bring them back.
func (s *site) stopOnceOutboxesAreEmpty() {
	s.t.Helper()
	s.eventually(func() (waiting string) {
		for _, p := range s.phones {
			if st := p.Status(); st.Local+st.Stamped > 0 {
				waiting = "a write is still in its outbox"
			}
		}
		return waiting
	})
	s.stop()
}

// A request is a GET, or a POST if it has a body. Its token is an operator's unless it names another role.
type request struct {
	method, path, body, key string
	role                    token.Role
	header                  http.Header
	http10                  bool
	unread                  bool // the answer is not kept, so that a benchmark's heap has only the server's share
}

const nobody token.Role = "nobody"

// The room for exports and searches belongs to the process, and whoever waits two seconds for it is refused. All the tests'
// servers share that room, so their requests take turns before they ask. Two at once leave enough for the long charts.
var (
	takesBulk = regexp.MustCompile(`^/api/v1/(export|archive-checks|records)\b`)
	bulkTurns = make(chan struct{}, 2)
)

func (s *site) do(in request) *httptest.ResponseRecorder {
	if in.method == "" && in.body != "" {
		in.method = http.MethodPost
	}
	r := httptest.NewRequest(in.method, in.path, strings.NewReader(in.body))
	if in.http10 {
		r.ProtoMinor = 0
	}
	maps.Copy(r.Header, in.header)
	if secret, ok := s.secrets[cmp.Or(in.role, token.Operator)]; ok {
		r.Header.Set("Authorization", "Bearer "+secret)
	}
	r.Header.Set("Idempotency-Key", in.key)
	w := httptest.NewRecorder()
	if in.unread {
		w.Body = nil
	}
	if takesBulk.MatchString(in.path) {
		bulkTurns <- struct{}{}
		defer func() { <-bulkTurns }()
	}
	s.mux.ServeHTTP(w, r)
	if err := s.undescribed(r, w); err != nil {
		s.t.Errorf("%s: the answer is not as openapi.yaml says: %.1000v", in.path, err)
	}
	return w
}

// act makes an operator's change, and returns once that is safe. A server rightly answers 202 if its phones are late.
func (s *site) act(route, body string) {
	s.t.Helper()
	switch w := s.do(request{path: v1 + route, body: body}); w.Code {
	case http.StatusNoContent:
	case http.StatusAccepted:
		s.await(v1+"status", fields{"pending.#": "0"})
	default:
		s.t.Fatalf("%s: %d %s", route, w.Code, w.Body)
	}
}

// fields maps gjson paths to text that their values must contain, or to their numbers. The empty path is the whole answer.
type fields map[string]string

// mismatch says how an answer differs from what is wanted, or nothing.
func mismatch(w *httptest.ResponseRecorder, status int, want fields) string {
	if w.Code != status {
		return fmt.Sprintf("status %d, want %d: %.500s", w.Code, status, w.Body)
	}
	for path, text := range want {
		got, isNumber := w.Body.String(), false
		if path != "" {
			value := gjson.Get(got, path)
			got, isNumber = value.String(), value.Type == gjson.Number
		}
		if !strings.Contains(got, text) || isNumber && got != text { // or a wait for 0 would end at 10
			return fmt.Sprintf("%q is %.500q, want %q, in %.2000s", path, got, text, w.Body)
		}
	}
	return ""
}

func (s *site) expect(in request, status int, want fields) *httptest.ResponseRecorder {
	s.t.Helper()
	w := s.do(in)
	if problem := mismatch(w, status, want); problem != "" {
		s.t.Errorf("%s: %s", in.path, problem)
	}
	return w
}

func (s *site) await(path string, want fields) {
	s.t.Helper()
	s.eventually(func() string { return mismatch(s.do(request{path: path}), http.StatusOK, want) })
}

// awaitHeard waits for a status in which only the named phones are unheard. A server stops rebuilding once it has heard
// most of its phones, and a later one starts that again, so its state alone does not show that the site has come to rest.
func (s *site) awaitHeard(want fields, except ...string) {
	s.t.Helper()
	want["unheard"] = string(must(json.Marshal(append([]string{}, except...))))
	s.await("/api/v1/status", want)
}

func (s *site) eventually(problem func() string) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); problem() != ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal(problem())
		}
	}
}
