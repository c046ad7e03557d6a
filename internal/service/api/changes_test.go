package api

import (
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/token"
)

// A follower reads the feed, and counts how often it is given each patient's record.
type follower struct {
	cursor string
	times  map[string]int
}

func (f *follower) read(s *site, limit int) (more bool) {
	w := s.do(request{path: "/api/v1/changes", role: token.Read, body: fmt.Sprintf(`{"cursor":%q,"limit":%d}`, f.cursor, limit)})
	if w.Code != http.StatusOK {
		return true
	}
	answer := gjson.Parse(w.Body.String())
	for _, key := range answer.Get("changes.#.key").Array() {
		f.times[key.Str]++
	}
	f.cursor = answer.Get("cursor").Str
	return answer.Get("more").Bool()
}

func (f *follower) await(s *site, records int) {
	s.t.Helper()
	s.eventually(func() string {
		if more := f.read(s, 3); more || len(f.times) < records {
			return fmt.Sprintf("the feed has given %v", f.times)
		}
		return ""
	})
}

func TestFeedGoesOnAtAReplacementServer(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	for i := range 10 {
		s.write(i%3, line(fmt.Sprint("old-", i), "note", `{"text": "a"}`))
	}
	s.await("/api/v1/status", fields{"[unsafe]": "[0]"})
	f := follower{times: map[string]int{}}
	if !f.read(s, 4) || len(f.times) != 4 {
		t.Fatalf("the first batch is %v", f.times)
	}

	s.stop()
	s.replace()
	s.eventually(func() string {
		w := s.do(request{path: "/api/v1/writes", key: "k", body: line("new", "note", `{}`)})
		return mismatch(w, http.StatusCreated, nil)
	})
	f.await(s, 11)
	for key, n := range f.times {
		if n != 1 {
			t.Errorf("%s came %d times", key, n)
		}
	}
	s.expect(request{path: "/api/v1/changes", body: "{}"}, http.StatusOK, fields{"": `"body":{"text": "a"}`, "changes.#": "11"})
}

func TestFeedRefusesWhatItCannotRead(t *testing.T) {
	s := newSite(t, 0, server.Config{})
	for body, want := range map[string]string{`{"cursor":"1.9f3a41c7:10"}`: "damaged", `{"limit":0}`: "limit", `cursor=1`: "to start"} {
		s.expect(request{path: "/api/v1/changes", body: body}, http.StatusBadRequest, fields{"error": want})
	}
}

func TestFeedAnswersInARebuild(t *testing.T) {
	s := newSite(t, 3, server.Config{NoCustody: true, SyncPeriod: time.Hour})
	s.write(0, line("P-1", "note", `{}`))
	s.stop()
	for _, p := range s.phones[1:] { // so that the roll call stays open
		p.SetAwake(false)
	}
	s.replace()
	s.await(v1+"status", fields{"state": "rebuilding", "[events]": "[1]"})
	s.expect(request{path: v1 + "changes", body: "{}"}, http.StatusOK, fields{"changes.0.key": "P-1"})
	s.expect(request{path: v1 + "status"}, http.StatusOK, fields{"state": "rebuilding"})
}

func TestTheFeedPassesOverARecordThatAwaitsReview(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.importLines(soundLine(""), falseLine(forReview))
	s.write(0, line("P-2", "register", `{}`))
	f := follower{times: map[string]int{}}
	if f.await(s, 2); !maps.Equal(f.times, map[string]int{"P-1": 1, "P-2": 1}) {
		t.Errorf("the feed gave %v", f.times)
	}
}
