package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/storage/token"
)

// A stuckCaller takes none of its answer until it is let go.
type stuckCaller struct {
	*httptest.ResponseRecorder
	answered chan<- int
	letGo    <-chan struct{}
	once     sync.Once
}

func (c *stuckCaller) Write(data []byte) (int, error) {
	c.once.Do(func() { c.answered <- c.Code })
	<-c.letGo
	return len(data), nil
}

// crowd makes a request n times at once, reads no answer, and counts those that were taken on.
func (s *site) crowd(n int, path string) (served int, letGo func()) {
	answered := make(chan int)
	released := make(chan struct{})
	var callers sync.WaitGroup
	for range n {
		r := httptest.NewRequest(http.MethodGet, path, nil)
		r.Header.Set("Authorization", "Bearer "+s.secrets[token.Read])
		callers.Go(func() {
			s.mux.ServeHTTP(&stuckCaller{ResponseRecorder: httptest.NewRecorder(), answered: answered, letGo: released}, r)
		})
	}
	for range n {
		switch status := <-answered; status {
		case http.StatusOK:
			served++
		case http.StatusServiceUnavailable:
		default:
			s.t.Errorf("%s: status %d", path, status)
		}
	}
	return served, func() { close(released); callers.Wait() }
}

func photo(bytes int) string { return fmt.Sprintf(`{"photo":%q}`, strings.Repeat("x", bytes)) }

func (s *site) careGoesOn() {
	s.t.Helper()
	s.expect(request{path: "/api/v1/writes", key: "dose", body: line("P-9", "note", `{"text":"seen"}`)}, http.StatusCreated, nil)
	s.expect(request{path: "/api/v1/charts/patient/P-9"}, http.StatusOK, fields{"records": "1"})
}

func TestUnreadExportsTurnAwayOnlyExports(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "note", `{"text":"first"}`))
	served, letGo := s.crowd(15, "/api/v1/export?format=fhir")
	if served != exportsAtOnce {
		t.Errorf("%d exports ran at once", served)
	}
	s.careGoesOn()
	letGo()
	s.expect(request{path: "/api/v1/export"}, http.StatusOK, nil)
}

func TestUnreadChartsOfPhotosAreBoundedByTheirBytes(t *testing.T) {
	const photos, each, room = 12, 1 << 20, 20 << 20
	s := newSite(t, 3, server.Config{})
	s.api.lanes.largeCharts = bound.NewLane("large charts", room)
	for range photos {
		s.write(0, line("P-1", "photo", photo(each)))
	}
	served, letGo := s.crowd(29, "/api/v1/charts/patient/P-1")
	if served != 1 {
		t.Errorf("%d charts were in memory at once", served)
	}
	s.careGoesOn()
	letGo()
	s.expect(request{path: "/api/v1/charts/patient/P-1"}, http.StatusOK, fields{"records": "12"})
}

func TestALargeWriteWithNoRoomIsRefusedWhole(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	others := s.api.lanes.largeWrites.Claim()
	check(others.Raise(t.Context(), largeWriteBytes))
	large := request{path: "/api/v1/writes", key: "photo", body: line("P-1", "photo", photo(1<<20))}
	w := s.expect(large, http.StatusServiceUnavailable, fields{"error": "busy with other large writes"})
	if w.Header().Get("Retry-After") == "" {
		t.Error("the caller is not told when to come back")
	}
	s.expect(request{path: "/api/v1/charts/patient/P-1"}, http.StatusNotFound, nil)
	s.careGoesOn()

	chunked := httptest.NewRequest(http.MethodPost, "/api/v1/writes", strings.NewReader(line("P-2", "note", `{}`)))
	chunked.ContentLength = -1
	chunked.Header = http.Header{"Authorization": {"Bearer " + s.secrets[token.Write]}, "Idempotency-Key": {"chunked"}}
	w = httptest.NewRecorder()
	s.mux.ServeHTTP(w, chunked)
	if w.Code != http.StatusCreated {
		t.Errorf("a small write of unstated length got %d %s", w.Code, w.Body)
	}

	others.Release()
	s.expect(large, http.StatusCreated, nil)
}

func nested(depth int) string {
	return `{"pulse":80,"x":` + strings.Repeat("[", depth-1) + `"[\"[["` + strings.Repeat("]", depth-1) + "}"
}

func TestADeepBodyIsRefusedAndOneThatIsStoredCanBeRead(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	for depth, status := range map[int]int{event.MaxDepth: http.StatusCreated, event.MaxDepth + 1: http.StatusBadRequest, 9998: http.StatusBadRequest} {
		s.expect(request{path: "/api/v1/writes", key: fmt.Sprint(depth), body: line("P-1", "vitals", nested(depth))}, status, nil)
	}

	stored := event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-2"}}, Kind: "vitals", Body: []byte(nested(9998))}
	must(s.phones[0].Write(stored))
	s.write(0)
	chart := s.expect(request{path: "/api/v1/charts/patient/P-2"}, http.StatusOK, nil).Body.Bytes()
	if !json.Valid(chart) || event.TooDeep(chart) || gjson.GetBytes(chart, "timeline.0.body.nested_too_deeply").Str != nested(9998) {
		t.Errorf("got %.500s", chart)
	}
}
