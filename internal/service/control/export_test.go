package control

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/service/api/bound"
)

func TestExportsLeaveRoomForAQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 8 {
			if release, err := RoomForExport(t.Context()); err == nil {
				defer release()
			}
		}
		question := bound.Bulk.Claim()
		defer question.Release()
		check(t, question.Raise(t.Context(), 96<<20))
	})
}

// A pausedCommand takes nothing of its answer.
type pausedCommand struct {
	http.ResponseWriter
	deadline *time.Timer
}

func (c pausedCommand) Write([]byte) (int, error) {
	<-c.deadline.C
	return 0, os.ErrDeadlineExceeded
}

func (c pausedCommand) SetWriteDeadline(at time.Time) error {
	c.deadline.Reset(time.Until(at))
	return nil
}

func TestACommandThatHasStalledGivesUpItsRoomToAnother(t *testing.T) {
	dir, e := publish(t)
	synctest.Test(t, func(t *testing.T) {
		lane := bound.NewLane("exports", 1)
		e.routes.HandleFunc("/long", func(w http.ResponseWriter, r *http.Request) {
			claim := lane.Claim()
			defer claim.Release()
			if claim.Raise(r.Context(), 1) == nil {
				_, _ = w.Write([]byte("records"))
			}
		})
		request := httptest.NewRequest(http.MethodPost, "/long", nil)
		request.Header.Set(secretHeader, e.ticket.Ask)
		request.Header.Set(folderHeader, url.PathEscape(dir))
		paused := pausedCommand{httptest.NewRecorder(), time.NewTimer(24 * time.Hour)}
		defer synctest.Wait()
		defer paused.deadline.Reset(0)
		go e.server.Handler.ServeHTTP(paused, request)
		synctest.Wait()
		if lane.Claim().Raise(t.Context(), 1) == nil {
			t.Fatal("it was cut off at once")
		}
		time.Sleep(bound.Stall)
		check(t, lane.Claim().Raise(t.Context(), 1))
	})
}
