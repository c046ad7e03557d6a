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

	"github.com/tidwall/gjson"

	"lifeboat/internal/model/event"
)

var (
	allWays     = flag.Bool("ways.all", false, "cross every act and cut with every way back, and not only a drawn part")
	waysSeed    = flag.Uint64("ways.seed", 1, "the `seed` that draws that part, and the moments of the cuts")
	waysPicture = flag.Int("ways.picture", 40_000, "the `bytes` in the body of each of the scene's pictures")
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

// The scene's records are allergies to these. Unless it has a gap, each is written with a picture.
const (
	savedByAll   = "saved-by-all"
	savedAtNight = "saved-at-night"  // only the night's phones have it
	copiedOnly   = "copied-at-night" // they carry it for a phone that was enrolled that night, and is destroyed
	underReview  = "held-for-review" // its phone was made a reader's before it had sent it
	imported     = "imported"
	savedByDay   = "saved-by-day" // the second server stamped it before it had heard of the night's
)

// inOrder is those that any history must list in this order.
var inOrder = []string{inSnapshots, savedByAll, savedAtNight, savedByDay}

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
	positions map[string]string // of the records that were saved
	cutAfter  time.Duration     // how long the step that is cut may run; zero for the others

	// An author passes its saved writes on, with no stamps, if the server dies before they are on many phones.
	nightWasPassedOn bool
	// A cut can come when the night's phones have given such a write to other phones, and its stamp to nobody.
	nightWasCut bool

	// What the acts leave:
	added    []string // records that are safe on the day's phones
	archived string
	back     *server // that a way back has started, if any
	standby  string  // its folder; empty from a change of kit until it has been prepared again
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
	s.positions = map[string]string{}
	for _, name := range everyPhone {
		s.join(name)
	}
	s.enlistStandby(s.standby, s.kit)
	if gap {
		s.fillVolume()
	}
	s.recordWithPicture("amal", savedByAll, "safe")
	for _, name := range everyPhone {
		eventually(t, name+" has the first record", func() bool { return strings.Contains(s.rescue(name), savedByAll) })
	}
	awake := slices.Concat(dayPhones, holderPhones)
	s.switchOff(append(awake, "reader")...)

	s.join("locum")
	s.recordWithPicture("nia", savedAtNight, "safe")
	first.awaitHubs(len(nightPhones) + 1)
	for _, name := range nightPhones {
		eventually(t, name+" has the night's record", func() bool { return strings.Contains(s.rescue(name), savedAtNight) })
	}
	first.destroy()
	s.recordWithPicture("locum", copiedOnly, "copied")
	s.destroyPhone(s.phones["locum"])
	s.switchOff(nightPhones...)
	nia := s.phones["nia"]
	s.nightWasPassedOn = slices.ContainsFunc(nightPhones, func(name string) bool { return s.carriesAny(name, nia.told("safe")[nia.lines].ID) })
	s.writeAlone("reader", allergyTo(underReview))
	held := int64(1)
	if gap {
		s.loseFirstPage()
	} else {
		s.writeAlone("reader", pictureLine(pictureOf(underReview), *waysPicture))
		held++
	}

	check(t, os.Mkdir(s.path("stick"), 0o700))
	s.server = s.blank("second", first.address(), "--copy", s.path("stick"))
	s.switchOnPhones(awake...)
	s.awaitRebuild()
	s.record("bea", savedByDay, "safe")
	s.added = []string{savedByDay}
	s.operate("role", "reader", "reader")
	s.switchOnPhones("reader")
	eventually(t, "a write is held", func() bool { return s.server.statusField("for_review").Int() == held })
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
	if state == "safe" {
		told := s.phones[name].told(state)
		s.positions[substance] = told[slices.Max(slices.Collect(maps.Keys(told)))].Position
	}
}

func pictureOf(substance string) string { return "picture-of-" + substance }

func (s *scene) recordWithPicture(name, substance, state string) {
	if !s.gap {
		s.phones[name].input(pictureLine(pictureOf(substance), *waysPicture))
	}
	s.record(name, substance, state)
	if !s.gap && substance == savedByAll {
		eventually(s.t, "every phone has a share of the picture", func() bool {
			return s.server.statusField("if_server_died.pictures_can_lose").Int() >= int64(len(everyPhone)-2)
		})
	}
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
	copied.site = &site{t: t, root: t.TempDir(), kit: s.newestKit()}
	copied.phones = map[string]*phone{}
	check(t, os.CopyFS(copied.root, os.DirFS(s.root)))
	return &copied
}

// newestKit may be all that the operator has, once it has been printed.
func (s *scene) newestKit() string {
	if _, err := os.Stat(s.path("new kit")); err == nil {
		return s.path("new kit")
	}
	return s.kit
}

// comeBack checks that a way gives its records, in the history or for review. After a closing, the archive counts too.
func (s *scene) comeBack(way wayBack) {
	read := way.take(s)
	var text string
	lacked := slices.Clone(way.gives)
	for _, substance := range way.gives {
		if !s.gap && !slices.Contains(way.lacksPictures, substance) {
			lacked = append(lacked, pictureOf(substance))
		}
	}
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
		text = read()
		lacked = slices.DeleteFunc(lacked, func(substance string) bool { return strings.Contains(s.archived+text, `"`+substance+`"`) })
		return len(lacked) == 0
	})
	s.checkOrder(way, text)
	if s.back != nil {
		s.checkWhatIsMissing(way)
	}
}

// awaitFirstStamp gives the history once the night's record is back at its first place. A server that gets that write before
// its stamp can only stamp it afresh. It must move it back when the stamp comes, and may not vouch for its history before then.
// Only after a cut may that take phones which the way lacks.
func (s *scene) awaitFirstStamp(way wayBack) (text string) {
	if s.back == nil {
		s.back = s.serve("second", s.server.address())
	}
	if s.nightWasCut && !slices.Contains(way.gives, savedAtNight) {
		s.switchOnPhones(nightPhones...)
	}
	read := s.readerOf(s.back)
	eventually(s.t, "the night's record is back at its first place", func() bool {
		vouched := s.back.statusField("[state,except.0]|@ugly").Raw == `["whole"]`
		if text = read(); vouched && s.hasSecondStamp(text) {
			s.t.Fatalf("the server is whole with no exception, and has %s at %s", savedAtNight, nightsPosition(text))
		}
		return s.hasFirstStamp(text)
	})
	return text
}

func (s *scene) hasSecondStamp(text string) bool {
	at := nightsPosition(text)
	return at != "" && positionOf(s.t, at).Term > positionOf(s.t, s.positions[savedAtNight]).Term
}

func (s *scene) hasFirstStamp(text string) bool {
	return nightsPosition(text) == s.positions[savedAtNight]
}

func nightsPosition(text string) string {
	return gjson.Get(text, fmt.Sprintf(`..#(body.substance==%q)#.position|0`, savedAtNight)).Str
}

// checkOrder also requires each saved record to have the position that its phone was told of.
func (s *scene) checkOrder(way wayBack, text string) {
	if s.nightWasPassedOn && (s.back != nil || s.nightWasCut) && s.hasSecondStamp(text) {
		text = s.awaitFirstStamp(way)
	}
	var listed []string
	for line := range strings.Lines(text) {
		substance, at := gjson.Get(line, "body.substance").Str, gjson.Get(line, "position").Str
		if want, saved := s.positions[substance]; saved && at != "" && at != want {
			s.t.Errorf("%s has moved from %s to %s", substance, want, at)
		}
		if at != "" && slices.Contains(inOrder, substance) {
			listed = append(listed, substance)
		}
	}
	if !slices.IsSortedFunc(listed, func(a, b string) int { return slices.Index(inOrder, a) - slices.Index(inOrder, b) }) {
		s.t.Errorf("the order is %q", listed)
	}
}

func positionOf(t *testing.T, text string) (at event.Position) {
	check(t, at.UnmarshalText([]byte(text)))
	return at
}

// checkWhatIsMissing accepts all that is held. The server must then own up to a lost page, and to no gap if it has had everything.
func (s *scene) checkWhatIsMissing(way wayBack) {
	closed := s.archived != "" // the phones were told to erase what the archive has
	eventually(s.t, "the history has every record, and says what it lacks", func() bool {
		held, _, _ := try("review", "list", "--data", s.back.dir)
		if ids := gjson.Get(held, "..#.id").Array(); len(ids) > 0 && !closed {
			_, _, _ = try("review", "accept", "--data", s.back.dir, ids[0].Str) // it is refused until a term is open
			return false
		}
		except := s.back.statusField("except").Raw
		lacks := s.back.status().Missing > 0 || strings.Contains(except, "former site that are not here")
		return closed || s.gap && lacks || !s.gap && (!lacks || !way.hasAllTheDays || s.cutAfter > 0)
	})
	s.checkOrder(way, s.back.everything())
}
