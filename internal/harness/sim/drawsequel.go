package sim

import (
	"math/rand/v2"
	"time"
)

// sequel draws, for some seeds, what happens after the site has recovered from the story: apps follow the list of charts
// through more faults, and the mission may be closed among them. It has dice of its own and comes after every check of
// the story, so that plays the same with or without.
func sequel(seed uint64, phones int) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 8)), phones: phones}
	if a.IntN(3) > 0 {
		return kitSequel(seed, phones)
	}
	a.say("site_recovers\napp_opens %s", pick(a, "all", a.some()))
	a.mishaps(4 + a.IntN(12))
	for range pick(a, 0, 1, 1, 3) {
		a.say("wait %s\noperator_saves_archive", a.between(time.Second, 30*time.Second))
		a.mishaps(pick(a, 0, 0, 0, 1))
		a.say("operator_closes_mission")
		a.pause()
		a.mishaps(a.IntN(6))
	}
	return a.story.String()
}

// mishaps harm no phone's disk.
func (a *author) mishaps(n int) {
	for range n {
		switch a.IntN(12) {
		case 0:
			a.say("leader_restarts disk=%s", pick(a, "own", "blank"))
		case 1:
			a.say("phone_offline %s for=%s\nwrite %[1]s", a.some(), 3*a.while())
		case 2:
			a.say("phone_power_cut %s", a.some())
		case 3:
			a.say("%s %s for=%s", pick(a, "drop_replies", "phone_asleep", "phone_reads_fail"), a.some(), a.while())
		case 4:
			a.say("write %d n=2 bytes=20000", a.one())
		default:
			a.care()
		}
		a.pause()
	}
}
