package app

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/model/phrase"
)

func TestTheBoardWarnsWhileThreePhonesMayBeWithAnotherServer(t *testing.T) {
	for name, c := range map[string]struct {
		away     int
		occasion string // of their last moments
		replaced bool
		warns    bool
	}{
		"a replacement has not heard three": {3, `{"visible":false}`, true, true},
		"it has not heard two":              {2, `{"visible":false}`, true, false},
		"three vanished while in use":       {3, onScreen, false, true},
		"two did":                           {2, onScreen, false, false},
		"three were put away":               {3, `{"visible":false}`, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := &week{testSite: newTestSite(t, weekPage)}
				for n := range 7 {
					w.apps = append(w.apps, w.enrol(fmt.Sprint("nurse-", n), "A"))
				}
				w.write(patient("P-1"), "register", `{"ward":"A"}`)
				w.useAll(10 * time.Second)
				away := w.apps[:c.away]
				w.apps = w.apps[c.away:]
				for _, a := range away {
					a.use(2*time.Second, c.occasion)
					a.host.Close() // with no last word, as when its network is cut
				}
				if c.replaced {
					w.replace()
				}
				w.useAll(time.Minute)
				lacks := func() phrase.Phrase { return ask[Status](w.apps[0], "status", "null").Lacks }
				if got := lacks(); got != phrase.When(c.warns, phrase.Say("board.apart")) {
					t.Fatalf("the board says %q", got)
				}
				for _, a := range away {
					a.Close()
					w.apps = append(w.apps, w.open(Config{Store: a.records, Cache: a.cache}))
				}
				if w.useAll(30 * time.Second); lacks() != "" {
					t.Errorf("with every phone back, it says %q", lacks())
				}
			})
		})
	}
}
