package app

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

func TestAHolderIsRefusedEveryCallThatCouldShowARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		holder := s.enrol("driver", "A")
		s.do(func(srv *server.Server) {
			if err := srv.ChangeRole("driver", roster.RoleHolder); err != nil {
				t.Error(err)
			}
		})
		holder.use(time.Minute, onScreen)
		var answered []string
		for method := range calls {
			if _, err := holder.Call(method, []byte("?")); !errors.Is(err, errMayNotRead) {
				answered = append(answered, method)
			}
		}
		slices.Sort(answered)
		const want = "agreeToKit checkStatement checkpoints dismiss handoverFile inbox isKitCode join kinds lookAt rescue scan servers slipAddress status wording work write"
		if got := strings.Join(answered, " "); got != want {
			t.Errorf("a holder may call %s", got)
		}
	})
}
