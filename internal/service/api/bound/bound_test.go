package bound_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/service/api/bound"
)

func TestAClaimWaitsBrieflyAndTheLargestGoesAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := bound.NewLane("charts", 10)
		huge := lane.Claim()
		if err := errors.Join(huge.Raise(t.Context(), 6), huge.Raise(t.Context(), 99)); err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		if err := lane.Claim().Raise(t.Context(), 1); err == nil || time.Since(start) > 2*time.Second {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
		time.AfterFunc(time.Second, huge.Release)
		if err := lane.Claim().Raise(t.Context(), 10); err != nil {
			t.Error(err)
		}
	})
}

func TestACallerThatStopsReadingIsCutOff(t *testing.T) {
	ended := make(chan error)
	endless := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var err error
		for err == nil {
			_, err = w.Write(make([]byte, 1<<20))
		}
		ended <- err
	})
	server := httptest.NewServer(bound.Readers(200*time.Millisecond, endless))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if err := <-ended; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

// A stalledCaller takes nothing, until its deadline has passed.
type stalledCaller struct {
	http.ResponseWriter
	deadline *time.Timer
}

func (c stalledCaller) Write([]byte) (int, error) {
	<-c.deadline.C
	return 0, os.ErrDeadlineExceeded
}

func (c stalledCaller) SetWriteDeadline(at time.Time) error {
	c.deadline.Reset(time.Until(at))
	return nil
}

func TestAStalledCallerKeepsItsRoomOnlyUntilAnotherNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := bound.NewLane("exports", 2)
		export := bound.Readers(0, lane.Guard(func(w http.ResponseWriter, _ *http.Request) error {
			_, _ = w.Write([]byte("records"))
			return nil
		}))
		ended := make(chan bool, 2)
		for range 2 {
			go func() {
				export.ServeHTTP(stalledCaller{httptest.NewRecorder(), time.NewTimer(24 * time.Hour)}, httptest.NewRequest(http.MethodGet, "/", nil))
				ended <- true
			}()
		}
		synctest.Wait()
		if lane.Claim().Raise(t.Context(), 1) == nil {
			t.Error("a caller was cut off at once")
		}
		time.Sleep(time.Hour)
		for cut := range 2 {
			synctest.Wait()
			if len(ended) != cut {
				t.Errorf("%d are cut off, to make room for %d", len(ended), cut)
			}
			if err := lane.Claim().Raise(t.Context(), 1); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestWorkThatTakesTooLongIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := httptest.NewRecorder()
		bound.Work(time.Minute, func(_ http.ResponseWriter, r *http.Request) error {
			<-r.Context().Done()
			return r.Context().Err()
		}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
		if w.Code != http.StatusServiceUnavailable {
			t.Errorf("got %d %s", w.Code, w.Body)
		}
	})
}
