package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

// TestEachTheft plays each row of the table in docs/guide/thefts.md but that of several phones, after each past.
// One note is written before the theft, and one after the operator's answer. The thief looks for them in the bytes that he
// has, and with every command that could read those.
func TestEachTheft(t *testing.T) {
	t.Parallel()
	for stolen, play := range map[string]func(*testing.T, past){
		"the server":           func(t *testing.T, past past) { stealServer(t, past, "first") },
		"a spare":              func(t *testing.T, past past) { stealServer(t, past, "spare") },
		"a standby":            func(t *testing.T, past past) { stealServer(t, past, "standby") },
		"the stick":            stealStick,
		"the kit":              stealKit,
		"a hub":                stealHub,
		"a carer's phone":      func(t *testing.T, past past) { stealPhone(t, past, "carer") },
		"a reader's phone":     func(t *testing.T, past past) { stealPhone(t, past, "reader") },
		"a holder's phone":     func(t *testing.T, past past) { stealPhone(t, past, "holder") },
		"a rescue file":        stealRescueFile,
		"a server and a phone": stealServerAndPhone,
	} {
		for _, past := range []past{newlyFounded, upgraded, kitChanged} {
			t.Run(stolen+" "+string(past), func(t *testing.T) {
				t.Parallel()
				play(t, past)
			})
		}
	}
}

const laterNote = "hiding at the mission school"

func (p *phone) writeLaterNote() {
	p.input(fmt.Sprintf(`{"type":"patient","key":%q,"kind":"note","body":{"text":%q}}`, secretPatient, laterNote))
	awaitAll("safe", p)
}

// readsOnlyTheEarlierNote fails unless a command prints the note from before the theft, and not the one from after the answer.
func readsOnlyTheEarlierNote(t *testing.T, args ...string) {
	t.Helper()
	eventually(t, fmt.Sprintf("%q gives the earlier note", args), func() bool { return readsNote(args...) })
	if strings.Contains(run(t, args...), laterNote) {
		t.Errorf("%q gives the later note", args)
	}
}

func stealServer(t *testing.T, past past, stolen string) {
	l := newLootedSite(t, past)
	l.spare.kill()
	l.first.kill()
	secret := l.identityOf(stolen).Dealer().Secret
	l.showsNothing(stolen, append(l.keysOf(stolen), secret[:])...)
	refused(t, "--kit", "export", "--partial", "--data", l.path(stolen))
	l.copyFolder("stick", "found")
	away := l.serve(stolen, anyPort, "--copy", l.path("found"))
	away.staysLocked()
	refused(t, "waiting for its key", "export", "--partial", "--data", away.dir)
	away.kill()

	// Until it is revoked, it is a server like any other to a phone in reach.
	back := l.serve(stolen, l.first.address())
	back.awaitLog("the disk is unlocked")
	back.kill()

	replacement := l.blank("replacement", l.first.address())
	replacement.await("whole", 1)
	l.revokeServer(replacement, stolen)
	write("safe", 1, l.phones...)
	beside := l.serve(stolen, anyPort, "--peer", replacement.url)
	beside.awaitLog("asks for its key has been revoked")
	beside.staysLocked()
	beside.kill()
	replacement.kill()
	back = l.serve(stolen, l.first.address())
	l.phones[0].awaitLog("that server has been revoked")
	back.staysLocked()
}

func stealStick(t *testing.T, past past) {
	l := newLootedSite(t, past)
	stopAll(l.phones)
	l.spare.kill()
	l.first.kill()
	l.showsNothing("stick", l.keysOf("first")...)
	l.showsNothing("kit")
	if alone := l.blank("alone", anyPort); readsNote("export", "--partial", "--data", alone.dir) {
		t.Error("the kit alone gave the note")
	}
	if !readsNote("export", "--partial", "--data", l.first.dir, "--kit", l.kit) {
		t.Error("the kit did not open the server")
	}
	withStick := l.blank("with-stick", anyPort, "--copy", l.path("stick"))
	eventually(t, "the kit opens the stick", func() bool { return readsNote("export", "--partial", "--data", withStick.dir) })
}

func stealKit(t *testing.T, past past) {
	l := newLootedSite(t, past)
	l.spare.kill()
	signedIn := l.first.signIn(l.kit)
	his := l.blank("his", anyPort, "--peer", l.first.url, "--mirror")
	his.awaitCopy(1)

	stolen := l.changeKit(l.first, l.phones[:2]...)
	l.first.awaitLagging()
	l.phones[0].writeLaterNote()
	l.first.awaitStick("current", 2)
	l.first.awaitOldKitShutOut()
	l.first.refusesKit(stolen, "has been replaced")
	l.first.awaitAnswer("his sign-in has ended", signedIn, http.StatusUnauthorized)
	another := l.serve("another", anyPort, "--kit", stolen, "--peer", l.first.url, "--mirror")
	another.awaitLog("that is not a server of this site")
	his.stop()
	readsOnlyTheEarlierNote(t, "export", "--partial", "--data", his.dir, "--kit", stolen)

	// He comes back for the server and the stick.
	l.first.kill()
	refused(t, "has been replaced", "export", "--partial", "--data", l.first.dir, "--kit", stolen)
	check(t, os.Remove(l.path("first/identity")))
	refused(t, "encrypted with another key", "serve", "--data", l.first.dir, "--listen", anyPort, "--kit", stolen)
	withStick := l.serve("with-stick", l.first.address(), "--kit", stolen, "--copy", l.path("stick"))
	for _, p := range l.phones {
		p.awaitLog(oldKitRefused)
	}
	readsOnlyTheEarlierNote(t, "export", "--partial", "--data", withStick.dir)
}

func stealPhone(t *testing.T, past past, role string) {
	past.begin(t)
	site, first := newSite(t)
	phones := site.enrol(first, secretCarer, "chen")
	stolen := site.enrolAs(first, role, "bea")[0]
	phones[0].writeSecret()
	awaitAll("safe", phones[0]) // and so on the stolen phone
	phones = append(append(phones, stolen), site.enrol(first, "dara", "eli")...)
	first = past.end(site, first, phones)
	stolen = phones[2]
	write(map[string]string{"carer": "stamped", "reader": "refused", "holder": "refused"}[role], 1, stolen)
	stolen.stop()
	site.copyFolder("bea", "kept-offline")
	site.showsNothing("bea", site.keysOf("first")...)
	gives := func(name string, more ...string) bool {
		return readsNote(append([]string{"phone", "export", "--partial", site.path(name)}, more...)...)
	}
	if !gives("bea", "--kit", site.kit) || gives("bea") != (role != "holder") {
		t.Fatalf("the phone should have the note, and give it without the kit unless it is a holder's; it gives it: %v", gives("bea"))
	}

	site.backUp("first", "backup")
	run(t, "revoke", "phone", "--data", first.dir, "bea")
	site.runPhone("bea")
	phones[0].writeLaterNote()
	eventually(t, "the revoked phone has erased the note", func() bool { return !gives("bea", "--kit", site.kit) })
	if kept, _, _ := try("phone", "export", "--partial", "--kit", site.kit, site.path("bea")); strings.Contains(kept, laterNote) {
		t.Error("the revoked phone was sent the later note")
	}
	if gives("kept-offline") != (role != "holder") {
		t.Error("a revocation cannot reach a phone that stays away")
	}

	first.awaitBarred(1)
	first.kill()
	site.opensNothing("kept-offline", "first")
	check(t, site.openWithPhone("backup", "kept-offline"))
	eventually(t, "the erased phone opens no backup", func() bool { return errors.Is(site.openWithPhone("backup", "bea"), kit.ErrWrongKey) })
}

func stealServerAndPhone(t *testing.T, past past) {
	l := newLootedSite(t, past)
	l.phones[4].stop()
	l.spare.kill()
	l.first.kill()
	id, err := folder.UnlockIdentity(l.first.dir, l.keyFromPhone("eli"))
	check(t, err)
	check(t, id.Save(l.path("first/identity")))
	readsOnlyTheEarlierNote(t, "export", "--partial", "--data", l.first.dir)

	replacement := l.blank("replacement", l.first.address())
	replacement.await("caught-up", 1)
	run(t, "revoke", "phone", "--data", replacement.dir, "eli")
	l.changeKit(replacement, l.phones[:2]...)
	replacement.awaitLagging()
	l.phones[0].writeLaterNote()
	his := l.serve("first", anyPort, "--peer", replacement.url, "--mirror")
	his.awaitLog("that is not a server of this site")
	his.kill()
	l.breakOpen("first")
	readsOnlyTheEarlierNote(t, "export", "--partial", "--data", his.dir)

	replacement.awaitOldKitShutOut()
	replacement.kill()
	l.opensNothing("eli", "replacement")
}

func stealHub(t *testing.T, past past) {
	past.begin(t)
	site, first, phones := team(t, secretCarer, "bea", "chen")
	first = past.end(site, first, phones)
	first.kill()
	phones[0].writeSecret()
	eventually(t, "the note is copied", func() bool { return phones[0].told("copied")[phones[0].lines].ID != "" })
	phones[1].stop()
	site.showsNothing("bea", site.keysOf("first")...)
	if !readsNote("phone", "export", "--partial", site.path("bea")) {
		t.Fatal("a hub's folder has its key, and should give the day's writes that it carries")
	}
	again := site.serve("first", first.address())
	awaitAll("stamped", phones[0])
	run(t, "phone", "join", "--data", site.path("dara"), strings.TrimSpace(run(t, "invite", "--data", again.dir, "--name", "dara", "--override")))
	site.runPhone("dara")
	awaitAll("safe", phones[0])
	run(t, "revoke", "phone", "--data", again.dir, "bea")
	site.runPhone("bea")
	eventually(t, "the revoked hub has erased the note", func() bool { return !readsNote("phone", "export", "--partial", site.path("bea")) })
}

func stealRescueFile(t *testing.T, past past) {
	l := newLootedSite(t, past)
	write("safe", 1, l.phones...)
	stopAll(l.phones)
	bea, chen, dara := l.rescueFile("bea"), l.rescueFile("chen"), l.rescueFile("dara")
	l.showsNothing("bea.rescue")
	refused(t, "takes 3 of the site's phones to open, where you gave 1", "phone", "export", "--partial", bea, bea, bea)
	refused(t, "where you gave 2", "phone", "export", "--partial", bea, chen)
	other, _ := newSite(t)
	refused(t, "not from the site of that kit", "phone", "export", "--partial", "--kit", other.kit, bea)
	for _, consent := range [][]string{{chen, dara}, {chen, l.path("eli")}, {"--kit", l.kit}} {
		if !readsNote(append([]string{"phone", "export", "--partial", bea}, consent...)...) {
			t.Errorf("%q did not open the file", consent)
		}
	}
}
