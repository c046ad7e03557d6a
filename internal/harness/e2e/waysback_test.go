package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	allWays  = flag.Bool("ways.all", false, "cross every act and cut with every way back, and not only a drawn part")
	waysSeed = flag.Uint64("ways.seed", 1, "the `seed` that draws that part, and the moments of the cuts")
)

// No act makes unrecoverable what was recoverable just before it. Each act is made on the same scene, and is finished or cut at
// one of its steps. Every process is then killed, and each way back starts from its own copy of the folders. The act "nothing"
// shows what each way gave before.
func TestNoActClosesAWayBack(t *testing.T) {
	t.Parallel()
	crossWithWays(t, acts, false)
}

func TestNoActClosesAWayBackFromAGap(t *testing.T) {
	t.Parallel()
	crossWithWays(t, actsWithAGap, true)
}

func crossWithWays(t *testing.T, acts map[string][]func(*scene), gap bool) {
	random := rand.New(rand.NewPCG(*waysSeed, 0))
	for _, name := range slices.Sorted(maps.Keys(acts)) {
		steps := acts[name]
		drawn := random.IntN(len(steps) + 1)
		for finished := range len(steps) + 1 {
			ways := slices.Sorted(maps.Keys(waysBack))
			random.Shuffle(len(ways), func(i, j int) { ways[i], ways[j] = ways[j], ways[i] })
			cutAfter := time.Duration(1+random.IntN(100)) * time.Millisecond
			if !*allWays && finished != drawn {
				continue
			} else if !*allWays {
				ways = ways[:2]
			}
			t.Run(fmt.Sprintf("%s, %d of %d", name, finished, len(steps)), func(t *testing.T) {
				t.Parallel()
				s := newScene(t, gap)
				for _, step := range steps[:finished] {
					step(s)
				}
				if finished < len(steps) {
					s.cutAfter = cutAfter
					steps[finished](s)
				}
				s.powerCut()
				for _, way := range ways {
					t.Run(way, func(t *testing.T) { s.copyFor(t).comeBack(waysBack[way]) })
				}
			})
		}
	}
}

// The scene's records are allergies to these.
const (
	savedByAll   = "saved-by-all"
	savedAtNight = "saved-at-night"  // only the night's phones have it
	copiedOnly   = "copied-at-night" // they carry it for a phone that was enrolled that night, and is destroyed
	underReview  = "held-for-review" // its phone was made a reader's before it had sent it
	imported     = "imported"
)

var (
	dayPhones    = []string{"amal", "bea", "chen", "dara"}
	holderPhones = []string{"driver", "cook"}
	nightPhones  = []string{"nia", "noor", "nuru"}
	everyPhone   = slices.Concat(dayPhones, holderPhones, nightPhones, []string{"reader"})
)

// A scene is a site on the morning after its first server was stolen. The second has heard only the day's phones.
type scene struct {
	*site
	server    *server
	stolenKey string
	gap       bool
	phones    map[string]*phone
	cutAfter  time.Duration // how long the step that is cut may run; zero for the others

	// What the acts leave:
	added    []string // records that are safe on the day's phones
	archived string
	standby  string // its folder; empty from a change of kit until it has been prepared again
	newKit   *process
	kitCode  string
}

func newScene(t *testing.T, gap bool) *scene {
	site, first := newSite(t)
	if gap {
		first.stop()
		first.process = site.serve("first", first.address(), "--rig", shortPageRig).process
	}
	s := &scene{site: site, server: first, gap: gap, stolenKey: first.ownKey(), standby: "standby", phones: map[string]*phone{}}
	for _, name := range everyPhone {
		s.join(name)
	}
	s.enlistStandby(s.standby, s.kit)
	if gap {
		s.fillVolume()
	}
	s.record("amal", savedByAll, "safe")
	for _, name := range everyPhone {
		eventually(t, name+" has the first record", func() bool { return strings.Contains(s.rescue(name), savedByAll) })
	}
	awake := slices.Concat(dayPhones, holderPhones)
	s.switchOff(append(awake, "reader")...)

	s.join("locum")
	s.record("nia", savedAtNight, "safe")
	first.awaitHubs(len(nightPhones) + 1)
	for _, name := range nightPhones {
		eventually(t, name+" has the night's record", func() bool { return strings.Contains(s.rescue(name), savedAtNight) })
	}
	first.destroy()
	s.record("locum", copiedOnly, "copied")
	s.destroyPhone(s.phones["locum"])
	s.switchOff(nightPhones...)
	s.writeAlone("reader", allergyTo(underReview))
	if gap {
		s.loseFirstPage()
	}

	check(t, os.Mkdir(s.path("stick"), 0o700))
	s.server = s.blank("second", first.address(), "--copy", s.path("stick"))
	s.switchOnPhones(awake...)
	s.awaitRebuild()
	s.operate("role", "reader", "reader")
	s.switchOnPhones("reader")
	eventually(t, "a write is held", func() bool { return s.server.statusField("for_review").Int() == 1 })
	s.server.awaitNothingPending()
	s.server.awaitStickAsOfNow()
	return s
}

func (s *scene) awaitRebuild() {
	state := map[bool]string{false: "caught-up", true: "gaps"}[s.gap]
	eventually(s.t, "the state is "+state, func() bool { return s.server.status().State == state })
}

func allergyTo(substance string) string {
	return fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"allergy","body":{"substance":%q}}`, substance)
}

func (s *scene) join(name string) {
	role := "carer"
	if slices.Contains(holderPhones, name) {
		role = "holder"
	}
	link := strings.TrimSpace(run(s.t, "invite", "--data", s.server.dir, "--name", name, "--role", role))
	run(s.t, "phone", "join", "--data", s.path(name), link)
	s.switchOnPhones(name)
	s.phones[name].awaitLog("msg=connected")
}

func (s *scene) switchOnPhones(names ...string) {
	for _, name := range s.unerased(names) {
		s.phones[name] = s.runPhone(name, "--sync", "1s")
	}
}

func (s *scene) switchOff(names ...string) {
	for _, name := range names {
		s.phones[name].stop()
	}
}

func (s *scene) record(name, substance, state string) {
	s.phones[name].input(allergyTo(substance))
	awaitAll(state, s.phones[name])
}

func (s *scene) powerCut() {
	s.server.kill()
	for _, p := range s.phones {
		p.kill()
	}
}

// copyFor is the scene in folders of its own, with nothing running.
func (s *scene) copyFor(t *testing.T) *scene {
	copied := *s
	copied.site = &site{t: t, root: t.TempDir(), kit: s.kit}
	copied.phones = map[string]*phone{}
	check(t, os.CopyFS(copied.root, os.DirFS(s.root)))
	if _, err := os.Stat(s.path("new kit")); err == nil { // once it has been printed, it may be all that the operator has
		copied.kit = s.path("new kit")
	}
	return &copied
}

// comeBack checks that a way gives its records, in the history or for review. After a closing, the archive counts too.
func (s *scene) comeBack(way wayBack) {
	read := way.take(s)
	lacked := slices.Clone(way.gives)
	if way.hasAllTheDays {
		lacked = append(lacked, s.added...)
	}
	if s.gap && !way.hasNoPhone {
		lacked = append(lacked, inSnapshots)
	}
	defer func() {
		if len(lacked) > 0 {
			s.t.Errorf("lost: %q", lacked)
		}
	}()
	eventually(s.t, "every record is back", func() bool {
		text := s.archived + read()
		lacked = slices.DeleteFunc(lacked, func(substance string) bool { return strings.Contains(text, `"`+substance+`"`) })
		return len(lacked) == 0
	})
}
