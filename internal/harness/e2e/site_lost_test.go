package e2e

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

var raidedNames = []string{"amal", "bea", "chen", "dara", "eli", "fay"}

// note has a phone write on P-1's chart, and waits until that has reached a state.
func (p *phone) note(state, text string) {
	p.t.Helper()
	p.input(fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"note","body":{"text":%q}}`, text))
	eventually(p.t, text+" is "+state, func() bool { return p.told(state)[p.lines].ID != "" })
}

func (p *phone) register(key, name string) {
	p.t.Helper()
	p.input(fmt.Sprintf(`{"type":"patient","key":%q,"kind":"register","body":{"name":%q,"ward":"ICU","bed":"2","admit":true}}`, key, name))
	eventually(p.t, name+" is registered", func() bool { return p.told("safe")[p.lines].ID != "" })
}

// raidTime is a whole second that parts all that has happened from all that will. Stamps have only seconds.
func raidTime() string {
	at := time.Now().Truncate(time.Second).Add(2 * time.Second)
	time.Sleep(time.Until(at.Add(time.Second)))
	return at.Format(time.RFC3339)
}

func (s *server) hasOnly(want, unwanted []string) {
	s.t.Helper()
	export := run(s.t, "export", "--data", s.dir, "--partial")
	for _, text := range want {
		if n := strings.Count(export, text); n != 1 {
			s.t.Errorf("the history has %q %d times", text, n)
		}
	}
	for _, text := range unwanted {
		if strings.Contains(export, text) {
			s.t.Errorf("the history has %q", text)
		}
	}
}

func (s *server) awaitReviewOf(texts ...string) {
	s.t.Helper()
	var list string
	defer func() {
		if s.t.Failed() {
			s.t.Log(list)
		}
	}()
	eventually(s.t, fmt.Sprint("just these are held for review: ", texts), func() bool {
		list = run(s.t, "review", "list", "--data", s.dir)
		held := s.statusField("for_review").Int() == int64(len(texts))
		for _, text := range texts {
			held = held && strings.Contains(list, text)
		}
		return held
	})
}

func says(t *testing.T, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("%q is not in:\n%s", phrase, text)
		}
	}
}

// reply waits for a question, and types a line.
func (p *process) reply(question, line string) {
	p.t.Helper()
	p.awaitLog(question)
	_, err := io.WriteString(p.stdin, line+"\n")
	check(p.t, err)
}

// awaitReport gives that of a command that goes on serving. It ends with P-1's chart.
func (p *process) awaitReport() string {
	p.t.Helper()
	eventually(p.t, "the report has come", func() bool { return strings.Contains(p.stdout.String(), `"P-1"`) })
	return p.stdout.String()
}

// The server dies, and staff work on. Then raiders take four phones of six, and write on them within reach of the survivors
// and of the new server, with the ids that come next.
func TestABlankMachineTakesInWhatSurvivorsHeldBeforeTheRaidAndNothingLater(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, raidedNames...)
	phones[0].register("P-1", "Yusuf") // a lost phone's saved write might first reach the survivors after the raid, and so need review
	first.awaitHubs(len(phones))
	first.destroy()
	var before []string
	for i := range 14 { // so that a holder joins the thief's first writes to these
		before = append(before, fmt.Sprintf("before the raid, %d.", i))
		phones[2].note("copied", before[i])
	}
	phones[3].note("copied", "dara's last")
	eventually(t, "the survivors carry those", func() bool { return site.carries("amal", "bea") >= 15 })
	at := raidTime()
	forged := []string{"forged 1", "forged 2", "forged 3"}
	for _, text := range forged {
		phones[2].note("copied", text)
	}
	for _, p := range phones[3:] {
		site.destroyPhone(p)
	}

	guide := start(t, "site-lost", "--data", site.path("new"), "--kit", site.kit, "--listen", first.address())
	replacement := &server{process: guide, dir: site.path("new"), url: first.url}
	guide.reply("earliest time", "noon-ish")
	guide.reply("Which are safe", "amal, bea")
	guide.reply("These other servers", "none")
	guide.awaitLog(`"noon-ish" is not a time`)
	eventually(t, "the thief's phone is at the door", func() bool { return replacement.calling("chen") })
	if events := replacement.status().Events; events != 0 {
		t.Errorf("%d records came in before the survivors were named", events)
	}
	_, err := io.WriteString(guide.stdin, at+"\namal, bea\nnone\n")
	check(t, err)
	guide.awaitLog("These are calling now, and will be revoked: chen.")
	guide.reply("Type yes", "yes")
	says(t, guide.awaitReport(), "Revoked: 4 phones and 1 server.", "Charts to check: ", `"P-1"`, "Yusuf", "Change the kit", "for the lost phones from before the raid")

	replacement.awaitReviewOf(forged...)
	replacement.hasOnly(append(before, "dara's last", "Yusuf"), forged)
	newcomer := site.enrol(replacement, "gus")[0]
	newcomer.note("safe", "after the raid")

	// What was decided outlives this server too.
	replacement.destroy()
	second := site.blank("second", first.address())
	eventually(t, "the next server has rebuilt", func() bool { return second.status().State == "whole" })
	second.awaitReviewOf(forged...)
	second.hasOnly(append(before, "dara's last", "after the raid"), forged)
}

// carries is how many writes some phones have between them that no server has stamped.
func (s *site) carries(names ...string) (writes int) {
	args := []string{"phone", "export", "--partial", "--kit", s.kit}
	for _, name := range names {
		args = append(args, s.path(name))
	}
	out, _, _ := try(args...)
	return strings.Count(out, "before the raid") + strings.Count(out, "dara's last")
}

func (s *server) calling(name string) bool {
	secret, _, _ := try("token", "--data", s.dir, "--name", "test", "--role", "operator")
	_, answer := s.ask(strings.TrimSpace(secret), "site-loss", "")
	return gjson.Get(answer, fmt.Sprintf(`phones.#(name==%q).calling`, name)).Bool()
}

// The raiders leave the server running, and the mirror copies what they write.
func TestAMirrorTakesOverFromASeizedServerThatIsStillRunning(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, raidedNames...)
	mirror := site.blank("mirror", anyPort, "--peer", first.url, "--mirror")
	phones[0].register("P-1", "Yusuf")
	phones[2].note("safe", "before the raid")
	for _, p := range phones[:2] {
		p.stop()
	}
	at := raidTime()
	phones[2].note("safe", "forged")
	mirror.awaitCopy(len(phones) + 3)

	lost := []string{"site-lost", "--data", mirror.dir, "--kit", site.kit}
	stopped := start(t, lost...)
	stopped.awaitLog("earliest time")
	stopped.kill()
	run(t, append(lost, "--cancel")...)
	mirror.awaitCopy(len(phones) + 3)

	refused(t, `named "amall", so nothing was revoked`, append(lost, "--yes", "--at", at, "--survivors", "amall,bea")...)
	refused(t, "still to come", append(lost, "--yes", "--at", "2999-01-01 10:00", "--survivors", "amal,bea")...)
	guide := start(t, append(lost, "--yes", "--at", at, "--survivors", "amal,bea")...)
	guide.awaitLog("Some survivors have yet to connect")
	says(t, guide.stderr.String(), "Other servers stamped 1 record after that time")
	guide.kill()
	mirror.kill() // and it starts at boot, as it was set to
	mirror = site.serve("mirror", mirror.address(), "--peer", first.url, "--mirror")
	eventually(t, "it leads, though the seized server has the phones", func() bool { return mirror.status().Stamping })
	first.stop() // the survivor is out of its reach, as the card says
	survivor := site.runPhone("amal", "--server", mirror.url)
	eventually(t, "a survivor is heard", func() bool { return mirror.statusField(`phones.#(name=="amal").heard`).Bool() })
	says(t, run(t, append(lost, "--go-on")...), "Revoked: 4 phones and 1 server.", "did not come: bea", "Yusuf")

	mirror.awaitReviewOf("forged")
	mirror.hasOnly([]string{"Yusuf", "before the raid"}, []string{"forged"})
	site.enrol(mirror, "gus", "hana")
	site.serve("first", first.address())
	phones[2].note("local", "forged again")
	survivor.note("safe", "after the raid")
	mirror.hasOnly([]string{"after the raid"}, []string{"forged"})
}

func TestAMirrorWithNoSurvivorTakesNewPhones(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, raidedNames[:4]...)
	mirror := site.calledMirror(first)
	phones[0].register("P-1", "Yusuf")
	mirror.awaitCopy(len(phones) + 1)
	eventually(t, "the mirror's key is off its disk", func() bool { return !mirror.statusField("role.key_on_disk").Bool() })
	first.destroy()
	for _, p := range phones {
		site.destroyPhone(p)
	}
	mirror.stop()
	guide := start(t, "site-lost", "--data", mirror.dir, "--kit", site.kit, "--yes", "--at", raidTime(), "--survivors", "")
	says(t, guide.awaitReport(), "Revoked: 4 phones and 1 server.", "Yusuf")
	site.enrol(mirror, "gus", "hana", "ines")[0].note("safe", "after the raid")
	mirror.hasOnly([]string{"Yusuf", "after the raid"}, nil)
	eventually(t, "it does not call itself", func() bool { return !mirror.statusField("role.mirror_calls").Exists() })
}

// A survivor that comes when all is over is the only one to have a lost phone's last write.
func TestALateSurvivorIsAWitnessToo(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, raidedNames...)
	phones[0].stop()
	first.destroy()
	phones[2].note("copied", "before the raid")
	eventually(t, "the survivor carries that", func() bool { return site.carries("bea") == 1 })
	for _, p := range phones[1:] {
		p.stop()
	}
	guide := start(t, "site-lost", "--data", site.path("new"), "--kit", site.kit, "--listen", first.address(), "--yes", "--at", raidTime(), "--survivors", "amal,bea", "--go-on")
	replacement := &server{process: guide, dir: site.path("new"), url: first.url}
	site.runPhone("amal")
	guide.awaitLog("This machine is the server now")
	site.runPhone("bea")
	eventually(t, "its copy is in the history", func() bool {
		return strings.Contains(run(t, "export", "--data", replacement.dir, "--partial"), "before the raid")
	})
	replacement.awaitReviewOf()
}

// Survivors also carry the lost phones' last saved writes, which the mirror had all along.
func TestTheReportCountsWhatSurvivorsBroughtAndThoseThatCameLate(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, raidedNames...)
	mirror := site.blank("mirror", anyPort, "--peer", first.url, "--mirror")
	phones[2].register("P-1", "Yusuf")
	mirror.awaitCopy(len(phones) + 1)
	first.awaitHubs(len(phones))
	first.destroy()
	phones[2].note("copied", "before the raid, 1.")
	phones[2].note("copied", "before the raid, 2.")
	eventually(t, "the survivors carry those", func() bool { return site.carries("amal", "bea") == 2 })
	for _, p := range phones {
		p.stop()
	}
	lost := []string{"site-lost", "--data", mirror.dir, "--kit", site.kit}
	says(t, run(t, append(lost, "--yes", "--at", raidTime(), "--survivors", "amal,bea", "--go-on")...), "taken in 0 surviving phones", "did not come: amal, bea.")

	site.runPhone("amal", "--server", mirror.url)
	site.runPhone("bea", "--server", mirror.url)
	var report string
	defer func() { t.Log(report) }()
	eventually(t, "the report has both survivors, and what they alone had", func() bool {
		report = run(t, lost...)
		return strings.Contains(report, "taken in 2 surviving phones") && strings.Contains(report, " 2 records for the lost phones")
	})
	says(t, report, "Undo the write-off of the survivors that came late, or their copies do not count: amal, bea.")
	if strings.Contains(report, "did not come") {
		t.Error("a survivor that came is still asked for")
	}
}

func TestABlankMachineGetsFromAKeptMirrorWhatNoSurvivorHas(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, raidedNames...)
	mirror := site.calledMirror(first)
	mirror.awaitCopy(len(phones))
	eventually(t, "the mirror is known as one", func() bool { return first.statusField(`servers.#(kind=="mirror")`).Exists() })
	run(t, "setting", "server", "--data", first.dir, first.statusField(`servers.#(kind=="mirror").key`).Str, "Geneva")
	phones[0].note("safe", "which comes after the roster, so the survivor has that name")
	phones[0].stop()
	phones[2].register("P-1", "Yusuf")
	mirror.awaitCopy(len(phones) + 2)
	first.destroy()
	for _, p := range phones[1:] {
		site.destroyPhone(p)
	}
	guide := start(t, "site-lost", "--data", site.path("new"), "--kit", site.kit, "--listen", first.address(),
		"--yes", "--at", raidTime(), "--survivors", "amal", "--keep-servers", "Geneva")
	site.runPhone("amal")
	says(t, guide.awaitReport(), "Revoked: 5 phones and 1 server.", "Yusuf")
	replacement := &server{process: guide, dir: site.path("new"), url: first.url}
	site.enrol(replacement, "gus", "hana")[0].note("safe", "after the raid")
	mirror.awaitCopy(len(phones) + 3)
}

// It cannot keep out what it has stamped already, and must list that.
func TestAServerThatWasAtWorkFlagsWhatItTookFromAThiefAndCancelsItsSlips(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, raidedNames...)
	phones[2].note("safe", "before the raid")
	slip := first.invite("unused")
	at := raidTime()
	phones[2].note("safe", "forged")
	phones[0].note("safe", "a survivor's")
	says(t, run(t, "site-lost", "--data", first.dir, "--kit", site.kit, "--yes", "--at", at, "--survivors", "amal,bea,dara"), "Revoked: 3 phones and 0 servers.")
	first.awaitReviewOf("forged")
	if _, _, err := try("phone", "join", "--data", site.path("thief"), slip); err == nil {
		t.Error("a slip that was left at the site still works")
	}
	phones[2].note("local", "forged again")
	first.awaitReviewOf("forged", "forged again")
	first.hasOnly([]string{"before the raid", "a survivor's"}, []string{"forged again"})
}

func TestTheSameLineAgainGivesTheReportAndRevokesNoNewPhone(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, raidedNames[:4]...)
	phones[0].register("P-1", "Yusuf")
	lost := []string{"site-lost", "--data", first.dir, "--kit", site.kit, "--yes", "--at", raidTime(), "--survivors"}
	says(t, run(t, append(lost, "amal,bea")...), "Revoked: 2 phones")
	newcomer := site.enrol(first, "gus")[0]
	says(t, run(t, append(lost, "amal,bea")...), "Revoked: 2 phones")
	refused(t, "nothing was revoked", append(lost, "amal")...)
	first.stop()
	start(t, append(lost, "amal,bea", "--listen", first.address())...).awaitLog("This machine is the server now")
	newcomer.note("safe", "after the raid")
}

func TestASurvivorCanBeStruckOffUntilTheRecoveryHasFinished(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, raidedNames[:4]...)
	phones[0].register("P-1", "Yusuf")
	first.destroy()
	for _, p := range phones[1:] {
		p.stop()
	}
	lost := []string{"site-lost", "--data", site.path("new"), "--kit", site.kit, "--yes", "--at"}
	earlier, at := raidTime(), raidTime()
	guide := start(t, append(lost, at, "--survivors", "amal,bea", "--listen", first.address())...)
	guide.awaitLog("Some survivors have yet to connect")
	refused(t, "cannot be changed", append(lost, earlier, "--survivors", "amal,bea")...)
	says(t, run(t, append(lost, at, "--survivors", "amal")...), "Revoked: 3 phones")
}

func TestTheSameLineOnAnotherMachineRevokesNothing(t *testing.T) {
	t.Parallel()
	for _, firstToCall := range []string{"amal", raidedNames[3]} { // the second was lost, and has not heard of the recovery
		t.Run(firstToCall, func(t *testing.T) {
			t.Parallel()
			site, first, phones := team(t, raidedNames[:4]...)
			phones[0].register("P-1", "Yusuf")
			phones[3].stop()
			choice := []string{"--kit", site.kit, "--yes", "--at", raidTime(), "--survivors", "amal,bea," + raidedNames[2]}
			says(t, run(t, append([]string{"site-lost", "--data", first.dir}, choice...)...), "Revoked: 1 phone")
			newcomer := site.enrol(first, "gus")[0]
			newcomer.note("safe", "after the raid")
			first.destroy()
			for _, p := range append(phones[:3:3], newcomer) {
				p.stop()
			}
			guide := start(t, append([]string{"site-lost", "--data", site.path("new"), "--listen", first.address()}, choice...)...)
			site.runPhone(firstToCall)
			guide.awaitLog(map[bool]string{true: "only serves", false: "Some survivors have yet to connect"}[firstToCall == "amal"])
			for _, name := range raidedNames[:3] {
				if name != firstToCall {
					site.runPhone(name)
				}
			}
			guide.awaitLog("This machine is the server now")
			site.runPhone("gus").note("safe", "after the second loss")
			replacement := &server{process: guide, dir: site.path("new"), url: first.url}
			replacement.hasOnly([]string{"after the raid", "after the second loss"}, nil)
		})
	}
}
