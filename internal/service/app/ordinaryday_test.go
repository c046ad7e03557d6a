package app

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/drugs"
)

// Twelve phones serve two wards. A third have gone home, and each of the rest is out of its pocket for one minute in five.
// Pockets go in and out of reach at will, and once in the hour a phone that is in use is out of reach for a minute.
// Every order is overdue, and gets no dose, so no doubt ends by itself.
func TestDoubtIsRareOnAnOrdinaryDay(t *testing.T) {
	judgeDoubt(t, thinShift{minutes: 60, underPercent: 1, then: func(*day) {}})
}

func TestDoubtIsRareInAnOutageWithAHub(t *testing.T) {
	judgeDoubt(t, thinShift{minutes: 60, underPercent: 2, hub: true, then: (*day).loseServer})
}

func TestDoubtIsRareAfterARestart(t *testing.T) {
	judgeDoubt(t, thinShift{minutes: 60, underPercent: 2, then: func(d *day) {
		d.stop()
		time.Sleep(10 * time.Second)
		d.start()
	}})
}

func TestDoubtIsRareInAnOutageThatFoundThemInPockets(t *testing.T) {
	judgeDoubt(t, thinShift{minutes: 60, underPercent: 2, hub: true, then: (*day).loseServerAfterANote})
}

// This and the next end before anybody walks out of reach.
func TestDoubtIsRareAfterARebuildWithAHub(t *testing.T) {
	judgeDoubt(t, thinShift{minutes: 5, underPercent: 1, hub: true, then: func(d *day) {
		d.stop()
		time.Sleep(5 * time.Minute)
		d.replace()
	}})
}

func TestDoubtIsRareIfTheyGoHomeInAnOutage(t *testing.T) {
	judgeDoubt(t, thinShift{minutes: 5, underPercent: 1, hub: true, then: (*day).changeShiftInAnOutage})
}

// A thinShift has a third of the phones at home. Each is a test of its own, so that scripts/race can run them side by side.
type thinShift struct {
	hub                   bool
	then                  func(*day)
	minutes, underPercent int
}

func judgeDoubt(t *testing.T, c thinShift) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDay(t, c.hub)
		c.then(d)
		time.Sleep(time.Minute)
		for minute := range c.minutes {
			d.passMinute(minute)
		}
		t.Logf("in doubt: %d of %d on boards, %d of %d on the server, and %d of %d on forms", d.doubted, d.shown, d.doubtedOnServer, d.served, d.warned, d.forms)
		if d.warned > d.doubted {
			t.Error("forms warn of doses that boards do not doubt")
		}
		if d.shown == 0 || (d.doubted+d.doubtedOnServer)*100 >= c.underPercent*(d.shown+d.served) || d.doubted*50 >= d.shown {
			t.Errorf("that is not under %d%%", c.underPercent)
		}
	})
}

const onShift = 8

type day struct {
	*testSite
	random *rand.Rand
	phones []offline
	radios []*radio
	down   bool

	shown, doubted, served, doubtedOnServer, forms, warned int
}

func newDay(t *testing.T, hub bool) *day {
	d := &day{testSite: newTestSite(t, 1024), random: rand.New(rand.NewPCG(1, 2)), phones: make([]offline, 12)}
	if hub {
		d.startHub("desk", "office")
	}
	for i := range d.phones {
		d.phones[i] = d.enrol(fmt.Sprint("phone ", i), fmt.Sprint(i%2))
		d.radios = append(d.radios, d.fitWiFi(&d.phones[i]))
		d.phones[i].write(fmt.Sprint("P-", i), "register", fmt.Sprintf(`"body":{"ward":"%d"}`, i%2))
		d.phones[i].write(fmt.Sprint("P-", i), "drug_order", morphineOrder)
	}
	useAll(time.Minute, d.phones...)
	d.sendHome()
	return d
}

// sendHome puts every phone away, and takes a third of them out of reach.
func (d *day) sendHome() {
	for i := range d.phones {
		d.phones[i].use(time.Second, inPocket)
		d.radios[i].setReach(i < onShift)
	}
	time.Sleep(time.Minute)
}

func (d *day) loseServer() {
	d.stop()
	d.down = true
}

// loseServerAfterANote saves a record that no app has synced.
func (d *day) loseServerAfterANote() {
	d.write(patient("P-0"), "note", `{}`)
	time.Sleep(time.Minute)
	d.loseServer()
}

// changeShiftInAnOutage has the last third leave with records that no server has.
func (d *day) changeShiftInAnOutage() {
	d.loseServer()
	for _, r := range d.radios {
		r.setReach(true)
	}
	useAll(time.Minute, d.phones...)
	for i, a := range d.phones[onShift:] {
		a.write(fmt.Sprint("P-", onShift+i), "drug_dose", cefazolinDose)
	}
	d.sendHome()
}

func (d *day) passMinute(minute int) {
	var inHand []offline
	for i, a := range d.phones[:onShift] {
		used := d.random.IntN(5) == 0 || i == 0 && minute/2 == 15
		if used {
			inHand = append(inHand, a)
		} else {
			a.use(time.Millisecond, inPocket)
		}
		d.radios[i].setReach((used || d.random.IntN(4) > 0) && (i != 0 || minute != 31))
	}
	useAll(time.Minute, inHand...)
	if minute == 31 {
		inHand = inHand[1:] // the one that is out of reach doubts everything, as it must
	}
	for _, a := range inHand {
		for _, row := range ask[[]Row](a, "board", "null") {
			d.shown, d.doubted = d.shown+1, d.doubted+len(row.DueUnknown)
		}
	}
	for i := range d.phones {
		if !d.down {
			if d.served++; d.dueOnServer(fmt.Sprint("P-", i)) != drugs.DueYes {
				d.doubtedOnServer++
			}
		}
	}
	for _, a := range inHand {
		for _, key := range a.boardKeys() {
			d.forms, d.warned = d.forms+1, d.warned+min(len(a.warningsOn(key, morphineDose)), 1)
		}
	}
}
