package app

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

const silentPatients = 8

// A silentWard is where the stories of TestNoGivenDoseIsPlainlyDue are played. Half of them have a hub.
type silentWard struct {
	*testSite
	random       *rand.Rand
	nurses       []*nurse // who have not left
	leaver       string
	leaverTold   bool // a server that knew of her leaving has had time to tell a phone
	leaverLost   bool // it was destroyed before that
	hasHub       bool
	downFor      time.Duration
	down         bool
	rebuilt      bool
	serversClock wrongClock
	doses        []event.ID // so many patients have had their first, in order
	orders       [silentPatients]struct {
		id    event.ID
		body  string
		sends []sending // of its last correction and itself, until they are saved
	}
}

// A sending is a write by the API, which its caller must send again if the server is lost before it is saved.
type sending struct {
	key   string
	write event.Write
	id    event.ID
}

type nurse struct {
	offline
	*radio
	name                            string
	clock                           wrongClock
	pocketed, outOfReach, readsFail bool
	// These say that the last word from her phone was that it had been put away: its last to the server that runs now, and
	// its last to any relay.
	awayToServer, awayToRelay bool
}

// A wrongClock is how many milliseconds a device's calendar is fast.
type wrongClock struct{ atomic.Int64 }

func (c *wrongClock) source() clock.Source {
	right := clock.System()
	return func() clock.Now {
		now := right()
		now.Wall += c.Load()
		return now
	}
}

func patientKey(i int) string { return fmt.Sprint("P-", i) }

func newSilentWard(t *testing.T, random *rand.Rand) *silentWard {
	time.Sleep(26 * 365 * 24 * time.Hour) // a bubble begins in 2000, and a clock from before 2025 has no vote
	w := &silentWard{testSite: newTestSite(t, 1024), random: random}
	w.stop()
	w.mu.Lock()
	w.clock, w.queue = w.serversClock.source(), 1<<9
	w.mu.Unlock()
	w.start()
	time.Sleep(10 * time.Second)
	if w.hasHub = random.IntN(2) == 0; w.hasHub {
		t.Log("there is a hub")
		w.startHub("desk", "office")
	}
	for i := range 4 {
		n := &nurse{name: fmt.Sprint("nurse ", i), radio: &radio{site: w.testSite}}
		n.offline = w.enrol(n.name, "A")
		w.restart(n)
		w.nurses = append(w.nurses, n)
	}
	for i := range silentPatients {
		shape := []string{`"shape":"once"`, `"every_h":4`}[random.IntN(2)]
		w.write(patient(patientKey(i)), "register", `{"ward":"A"}`)
		w.orders[i].body = `{"drug":"morphine","dose":"5 mg","route":"IV",` + shape + `}`
		w.orders[i].id = w.write(patient(patientKey(i)), "drug_order", w.orders[i].body)
	}
	w.pass(30 * time.Second)
	return w
}

func (w *silentWard) anyNurse() *nurse { return w.nurses[w.random.IntN(len(w.nurses))] }

type silentStep struct {
	name   string
	weight int
	play   func(*silentWard, *nurse)
}

var silentSteps = []silentStep{
	{"gives a dose", 10, (*silentWard).giveDose},
	{"sees the API give a dose", 2, (*silentWard).giveOutsideDose},
	{"walks into or out of a dead spot", 6, func(_ *silentWard, n *nurse) { n.outOfReach = !n.outOfReach }},
	{"puts her phone away, or takes it out", 3, func(_ *silentWard, n *nurse) { n.pocketed = !n.pocketed }},
	{"restarts her app", 2, (*silentWard).restart},
	{"loses power", 1, (*silentWard).cutPower},
	{"sees the Wi-Fi fail, or come back", 3, (*silentWard).toggleWiFi},
	{"sees the server's cable cut, or mended", 2, func(w *silentWard, _ *nurse) { w.setCable(w.cut) }},
	{"sees the server stop, or start", 3, (*silentWard).toggleServer},
	{"sees the server replaced", 1, (*silentWard).replaceServer},
	{"sees everything mended", 3, func(w *silentWard, _ *nurse) { w.mend() }},
	{"leaves for good", 1, (*silentWard).leave},
	{"has reads of her charts fail, or work", 1, func(_ *silentWard, n *nurse) { n.failReads(!n.readsFail) }},
	{"has her clock changed", 1, (*silentWard).changeClock},
}

func (w *silentWard) step() {
	var drawn []silentStep
	for _, s := range silentSteps {
		drawn = append(drawn, slices.Repeat([]silentStep{s}, s.weight)...)
	}
	s, n := drawn[w.random.IntN(len(drawn))], w.anyNurse()
	s.play(w, n)
	w.t.Logf("%s %s %s (pocketed %v, out of reach %v, reads fail %v; server down %v, cut off %v; %d doses)",
		time.Now().Format(time.TimeOnly), n.name, s.name, n.pocketed, n.outOfReach, n.readsFail, w.down, w.cut, len(w.doses))
}

func (w *silentWard) giveDose(n *nurse) {
	if !n.pocketed && !n.awayToServer && !n.awayToRelay && len(w.doses) < silentPatients {
		w.doses = append(w.doses, n.write(patientKey(len(w.doses)), "drug_dose", morphineDose))
	}
}

// giveOutsideDose gives one only if there are phones enough to save it.
func (w *silentWard) giveOutsideDose(*nurse) {
	if w.savesOutsideWrites() && len(w.doses) < silentPatients {
		w.doses = append(w.doses, w.write(patient(patientKey(len(w.doses))), "drug_dose", `{"drug":"morphine","dose":"5 mg","route":"IV"}`))
	}
}

func (w *silentWard) savesOutsideWrites() bool {
	served := slices.DeleteFunc(slices.Clone(w.nurses), func(n *nurse) bool { return !serving(n.Host().Status()) })
	return len(served) >= event.SafeCopies
}

// doPaperwork may have the API strike the next patient's order and send it again, or move a patient who has had a dose.
// A silent phone hears of neither.
func (w *silentWard) doPaperwork(random *rand.Rand) {
	next, draw := len(w.doses), random.IntN(4)
	w.resend()
	switch {
	case w.down || w.cut || !w.savesOutsideWrites():
	case draw == 0 && next < silentPatients:
		w.t.Log("the order of", patientKey(next), "is typed again")
		w.send(next, "correction", fmt.Sprintf(`{"target":%q}`, w.orders[next].id))
		w.orders[next].id = w.send(next, "drug_order", w.orders[next].body)
	case draw == 1 && next > 0:
		key := patientKey(random.IntN(next))
		w.t.Log(key, "is moved")
		w.write(patient(key), "move", `{"ward":"office"}`)
	}
}

// send writes on a patient's chart, and remembers that until it is saved.
func (w *silentWard) send(i int, kind, body string) event.ID {
	entity := patient(patientKey(i))
	id := w.write(entity, kind, body)
	write := event.Write{Entities: []event.Entity{entity}, Kind: kind, Body: []byte(body)}
	w.orders[i].sends = append(w.orders[i].sends, sending{fmt.Sprint(w.writes), write, id})
	return id
}

// forgetSaved drops the sendings that the server calls saved. Those must outlive it unaided.
func (w *silentWard) forgetSaved() {
	w.do(func(srv *server.Server) {
		for i := range w.orders {
			w.orders[i].sends = slices.DeleteFunc(w.orders[i].sends, func(s sending) bool {
				state, _, _ := srv.WriteState(s.id)
				return state == event.Safe
			})
		}
	})
}

// resend sends again what a lost server took with it, for the patients who have yet to have their dose.
func (w *silentWard) resend() {
	if w.down || w.cut || !w.savesOutsideWrites() {
		return
	}
	w.do(func(srv *server.Server) {
		for _, o := range w.orders[len(w.doses):] {
			for _, s := range o.sends {
				if !srv.Has(s.id) {
					w.t.Log("a", s.write.Kind, "that was never saved is sent again")
					must(srv.Submit(s.key, s.write))
				}
			}
		}
	})
}

func (w *silentWard) restart(n *nurse) {
	n.awayToServer = n.awayToServer || serving(n.Host().Status()) // until it has a link again
	n.awayToRelay = n.awayToRelay || n.hasRelay()
	n.Close()
	n.App = must(Open(Config{
		Store: n.records, Cache: n.cache, Dial: n.dial, DialHub: n.dialHub, Clock: n.clock.source(), Origin: "https://site.test",
	}))
	w.t.Cleanup(n.Close)
}

func (w *silentWard) cutPower(n *nurse) {
	n.setReach(false)
	n.records, n.cache = n.records.Clone(), n.cache.Clone()
	n.records.Crash(rand.New(rand.NewPCG(w.random.Uint64(), 0)))
	n.failReads(n.readsFail)
	toServer, toRelay := n.awayToServer, n.awayToRelay
	w.restart(n)
	n.awayToServer, n.awayToRelay = toServer, toRelay // a power cut tells nobody
}

func (w *silentWard) toggleWiFi(n *nurse) {
	cut := !n.outOfReach
	for _, each := range w.nurses {
		each.outOfReach = cut
	}
}

// toggleServer has one start in eight come with a slow clock.
func (w *silentWard) toggleServer(*nurse) {
	if w.down = !w.down; w.down {
		w.stop()
		return
	}
	if w.random.IntN(8) == 0 && !w.anyClockWrong() {
		w.t.Log("the server's clock is slow")
		w.serversClock.Store(-(3 * time.Hour).Milliseconds())
	}
	w.start()
}

func (w *silentWard) replaceServer(*nurse) {
	w.down, w.rebuilt = false, true
	w.leaverLost = w.leaver != "" && !w.leaverTold
	w.replace()
}

// leave has the operator write off or revoke a phone that has nothing unsaved. Three nurses always stay.
func (w *silentWard) leave(n *nurse) {
	revoke := w.random.IntN(2) == 0
	if len(w.nurses) == event.SafeCopies || len(n.outbox()) > 0 || !serving(n.Host().Status()) {
		return
	}
	n.Close()
	w.nurses = slices.DeleteFunc(w.nurses, func(other *nurse) bool { return other == n })
	w.leaver = n.name
	w.t.Log("she has gone; revoked:", revoke)
	w.do(func(srv *server.Server) {
		if revoke {
			must(0, srv.Revoke(n.name))
		} else {
			must(0, srv.WriteOffPhone(n.name, true))
		}
	})
}

func (n *nurse) failReads(fail bool) {
	n.readsFail = fail
	n.cache.FailReads(func(string) bool { return fail })
}

// changeClock puts one clock wrong at a time, since two that agree can outvote a right one.
func (w *silentWard) changeClock(n *nurse) {
	by := []time.Duration{-25 * 365 * 24 * time.Hour, -5 * time.Hour, time.Hour}[w.random.IntN(3)]
	if w.anyClockWrong() {
		by = 0
	}
	w.t.Log("her clock is fast by", by)
	n.clock.Store(by.Milliseconds())
}

func (w *silentWard) anyClockWrong() bool {
	return w.serversClock.Load() != 0 || slices.ContainsFunc(w.nurses, func(n *nurse) bool { return n.clock.Load() != 0 })
}

// pass has each app work once a second.
func (w *silentWard) pass(d time.Duration) {
	for _, n := range w.nurses {
		n.setReach(!n.outOfReach)
	}
	for end := time.Now().Add(d); time.Now().Before(end); {
		for _, n := range w.nurses {
			for must(n.Work(Occasion{Visible: !n.pocketed})).Busy && time.Now().Before(end) {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(time.Second / time.Duration(len(w.nurses)))
		}
	}
	synctest.Wait()
	w.forgetSaved()
	if w.downFor += d; !w.down {
		w.downFor = 0
	}
	for _, n := range w.nurses {
		if w.leaver != "" && !w.leaverLost && d >= 30*time.Second && serving(n.Host().Status()) {
			w.leaverTold = true
		}
		if w.down || serving(n.Host().Status()) {
			n.awayToServer = n.pocketed && !w.down
		}
		if n.hasRelay() {
			n.awayToRelay = n.pocketed
		} else if w.down && !w.hasHub && w.downFor > heard.LongestGap {
			n.awayToRelay = false
		}
	}
}

func (n *nurse) hasRelay() bool { return serving(n.Host().Status()) || n.inTouch() }

func (w *silentWard) mend() {
	if w.down {
		w.toggleServer(nil)
	}
	w.setCable(true)
	for _, n := range w.nurses {
		n.pocketed, n.outOfReach = false, false
		n.failReads(false)
	}
}

// heal has the operator write a leaver off again, if the server that knew was destroyed before any phone heard of it.
func (w *silentWard) heal() {
	w.mend()
	w.pass(30 * time.Second)
	w.resend()
	for _, n := range w.nurses {
		n.Host().Do(func(p *phone.Phone, _ clock.Now) {
			for _, m := range p.Roster().Members() {
				w.leaverLost = w.leaverLost && !m.WrittenOff && !m.Revoked
			}
		})
	}
	w.do(func(srv *server.Server) {
		if w.leaverLost && slices.Contains(srv.Snapshot().Standing().Unheard, w.leaver) {
			must(0, srv.WriteOffPhone(w.leaver, true))
		}
	})
	w.pass(30 * time.Second)
}
