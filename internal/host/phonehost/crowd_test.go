package phonehost

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/storetest"
)

// At a small site's pace, thousands of phones would redial so often that the server could answer few of them.
func TestAPhoneOfALargeSiteRedialsLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newFixture(t)
		random := rand.NewChaCha8([32]byte{1})
		server := must(trust.NewServer(must(trust.NewSecret(random)), "test", 0, random))
		storetest.Must(t, phone.Create(f.disk, wire.Invitation{URL: "home", Site: server.Site}, random))
		members, term := roster.Load(f.disk, server.Site), event.NewTerm(1, 0)
		storetest.Must(t, members.Append(term, server.Secret, roster.Change{Open: &roster.Opening{Cert: server.Cert}}))
		for n := range 2 * transport.Crowd {
			enrolment := &roster.Enrolment{Name: fmt.Sprint(n)}
			must(random.Read(enrolment.Key[:]))
			storetest.Must(t, members.Append(term, server.Secret, roster.Change{Enrol: enrolment}))
		}
		f.start(t, must(phone.Open(f.disk, phone.Config{})), Config{})
		time.Sleep(time.Minute)
		if dials := f.count("home"); dials < 60 || dials > 101 { // half of what a small site's phone makes
			t.Errorf("%d dials in a minute", dials)
		}
	})
}
