package e2e

import (
	"net/http"
	"strings"
	"testing"
)

// A consoleChange is a change of kit that is made through the API, one step at a time.
type consoleChange struct {
	*site
	operator, draft string
}

// agreeToDraft has phones agree to a new draft.
func (s *site) agreeToDraft(at *server, phones ...*phone) consoleChange {
	s.t.Helper()
	operator := at.issue("operator", "--role", "operator")
	at.awaitNothingPending()
	_, draft := at.postJSON("/kit-drafts", operator, nil)
	s.agree(draft.Get("code").Str, phones...)
	return consoleChange{site: s, operator: operator, draft: draft.Get("draft").Str}
}

func (c consoleChange) issueKit(at *server) (text string) {
	c.t.Helper()
	eventually(c.t, "the kit is issued", func() bool {
		status, out := at.postJSON("/kits", c.operator, map[string]string{"draft": c.draft})
		text = out.Get("kit").Str
		return status == http.StatusCreated
	})
	return text
}

// leaveUnfinished has a server restart with the new kit, and goes no further.
func (c consoleChange) leaveUnfinished(name string, at *server, text string) *server {
	c.t.Helper()
	at.stop()
	return c.serve(name, at.address(), "--kit", c.save("new", text))
}

func TestADraftThatIsIssuedAgainGivesTheKitThatWasPrinted(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	change := site.agreeToDraft(first, phones...)
	printed := change.issueKit(first)
	first = change.leaveUnfinished("first", first, printed)
	if change.issueKit(first) != printed {
		t.Error("the same draft gave another kit")
	}
}

func TestAKitThatLostToAnotherOfItsDraftFailsEveryCheck(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	change := site.agreeToDraft(first, phones...)
	printed := site.save("printed", change.issueKit(first))
	first.destroy()
	second := site.blank("second", first.address())
	second.await("whole", 3)
	run(t, "kit", "change", "--data", second.dir, "--new-kit", site.save("new", change.issueKit(second)))
	refused(t, "same code", "kit", "check", "--kit", printed, "--data", second.dir)
	refused(t, "same code", "kit", "change", "--new-kit", printed, "--data", second.dir)
	second.refusesKit(printed, "same code")
}

func TestAStandbyRebuildsFromHoldersAfterAnUnfinishedChangeOfKit(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "dara")
	write("safe", 1, phones[0])
	for _, holder := range phones[1:] {
		run(t, "role", "--data", first.dir, holder.name, "holder")
	}
	first.awaitKeyOnDisk(false)
	site.prepareLockedStandby(first)
	change := site.agreeToDraft(first, phones...)
	first = change.leaveUnfinished("first", first, change.issueKit(first))
	write("safe", 5, phones[0])
	first.await("whole", 6)
	phones[0].stop()
	first.destroy()
	box := site.switchOn("standby")
	eventually(t, "the standby has every saved record", func() bool { return box.statusField("events").Int() == 6 })
}

// prepareLockedStandby prepares the folder "standby", whose key must then be off its disk.
func (s *site) prepareLockedStandby(at *server) {
	s.t.Helper()
	url := "https://" + lastingAddress(s.t)
	eventually(s.t, "the standby is ready", func() bool {
		run(s.t, "standby", "--data", s.path("standby"), "--kit", s.kit, "--url", url, "--peer", at.url)
		return at.statusField("standbys.0.state").Str == "ready"
	})
	refused(s.t, "key is not on the disk", "export", "--data", s.path("standby"))
}

func TestAKitWhoseServerIsRevokedIsNotTakenUp(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	stolen := first.status().Servers[0].Key
	ended := site.save("new", site.agreeToDraft(first, phones...).issueKit(first))
	first.destroy()
	second := site.blank("second", first.address())
	second.await("whole", 3)
	run(t, "revoke", "server", "--data", second.dir, "--kit", site.kit, stolen)
	refused(t, "ended the kit too", "kit", "change", "--data", second.dir, "--new-kit", ended)
	second.stop()
	refused(t, "ended the kit too", "serve", "--data", second.dir, "--listen", second.address(), "--kit", ended)
	site.serve("second", second.address())
	write("safe", 1, phones...)
}

func TestAStandbyIsWarnedOfUntilOnlyTheNewKitOpensIt(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "night")
	write("safe", 1, phones...)
	first.awaitKeyOnDisk(false)
	phones[3].stop()
	site.changeKit(first, phones[:3]...)
	site.prepareLockedStandby(first)
	warns := func() bool { return strings.Contains(first.statusField("role.warnings").Raw, "The standby at") }
	site.runPhone("night")
	first.awaitOldKitShutOut()
	eventually(t, "it warns of the standby", warns)
	site.switchOn("standby").awaitOldKitShutOut()
	eventually(t, "the warning ends", func() bool { return !warns() })
}

func TestTheShiftThatMissedAChangeOfKitUnlocksAReplacement(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "night")
	write("safe", 1, phones...)
	phones[3].stop()
	site.changeKit(first, phones[:3]...)
	write("safe", 1, phones[:3]...)
	first.destroy()
	second := site.blank("second", first.address())
	second.awaitKeyOnDisk(false)
	stopAll(phones[:3])
	second.kill()
	site.serve("second", first.address())
	write("stamped", 1, site.runPhone("night"))
}

func TestARevokedPhoneThatComesFirstIsNotGivenTheNewKitsSecret(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "stolen")
	write("safe", 1, phones...)
	phones[3].stop()
	run(t, "revoke", "phone", "--data", first.dir, "stolen")
	site.changeKit(first, phones[:3]...)
	first.awaitOldKitShutOut()
	stopAll(phones[:3])
	first.destroy()

	second := site.blank("second", first.address())
	stolen := site.runPhone("stolen")
	write("stamped", 1, stolen)
	stolen.stop()
	staff := []*phone{site.runPhone("amal"), site.runPhone("bea"), site.runPhone("chen")}
	second.awaitOldKitShutOut()
	stopAll(staff)
	second.kill()
	second = site.serve("second", first.address())
	site.runPhone("stolen")
	second.awaitLog("given a wrong key")
}
