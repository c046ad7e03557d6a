package app

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
)

// admitAndDose has amal admit a patient and give a dose. Each must be on bea's phone long before a sync could bring it.
func (w *darkWard) admitAndDose(t *testing.T, key, when string) {
	t.Helper()
	for _, write := range [][2]string{{"register", `"body":{"name":"Noor","ward":"A"}`}, {"drug_dose", cefazolinDose}} {
		id := w.amal.write(key, write[0], write[1])
		if w.work(750 * time.Millisecond); !w.bea.isFiled(id, patient(key)) {
			t.Fatalf("%s, a colleague's %s is not shown", when, write[0])
		}
	}
}

func TestCareIsShownAtOnceWhateverTheServerIsDoing(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		for n := range 6 { // a keeper is sent each write at once anyway
			w.startHub(fmt.Sprint("keeper ", n), "office")
		}
		w.reopen(&w.bea)
		w.work(time.Minute)
		admitted := 0
		careGoesOn := func(when string) {
			for range 8 {
				admitted++
				w.admitAndDose(t, fmt.Sprint("N-", admitted), when)
			}
		}
		careGoesOn("on an ordinary day")
		for range 2 {
			w.loseServer()
			careGoesOn("with no server")
			w.replace()
			careGoesOn("as a replacement starts")
		}
		if w.work(time.Minute); len(w.bea.files().Posted()) > 0 || w.bea.chartOf("N-1").Records != 2 {
			t.Errorf("%v still have posts, and the first chart has %d records", w.bea.files().Posted(), w.bea.chartOf("N-1").Records)
		}
	})
}

func TestAServerPostsNothingToAnAppThatIsNotShown(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.amal.use(time.Second, inPocket)
		w.bea.use(time.Second, inPocket)
		w.forgetSent()
		w.amal.write("P-1", "drug_dose", morphineDose)
		if w.amal.use(5*time.Second, inPocket); w.bytesSent(&wire.Posts{}) > 0 {
			t.Errorf("%d bytes of posts were sent", w.bytesSent(&wire.Posts{}))
		}
	})
}

func TestAPostThatIsLaterHeldForReviewIsWithdrawn(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.loseServer()
		id := w.amal.write("P-1", "drug_dose", morphineDose)
		if w.work(time.Second); w.bea.chartOf("P-1").States[id] != posted {
			t.Fatal("the dose is not labelled as a colleague's")
		}
		w.amal.Close()
		w.bea.Close()
		w.hub.Close()
		w.start()
		time.Sleep(10 * time.Second)
		w.do(func(srv *server.Server) { must(0, srv.Revoke("amal")) })
		w.reopen(&w.amal)
		w.reopen(&w.bea)
		w.restartHub(w.hub)
		if w.work(time.Minute); w.bea.isFiled(id, patient("P-1")) {
			t.Error("the dose is still on the chart")
		}
	})
}

func TestAServerPassesOnNoWriteThatItWouldHoldForReview(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.hub.Close()
		w.amal.host.SetAwake(false)
		time.Sleep(time.Second)
		w.do(func(srv *server.Server) { must(0, srv.ChangeRole("amal", roster.RoleReader)) })
		id := w.amal.write("P-1", "drug_dose", morphineDose)
		w.amal.host.SetAwake(true)
		if w.work(3 * time.Second); !w.amal.host.Status().Online || w.bea.isFiled(id, patient("P-1")) {
			t.Errorf("amal is online: %v; her dose is shown: %v", w.amal.host.Status().Online, w.bea.isFiled(id, patient("P-1")))
		}
	})
}
