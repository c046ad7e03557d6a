package e2e

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	engine "lifeboat/internal/core/phone"
	"lifeboat/internal/storage/folder"
)

// acts are the steps of each thing that an operator may do to a scene.
var acts = map[string][]func(*scene){
	"nothing": nil,
	"restart": {(*scene).restart},
	"revoke the server": {
		(*scene).revokeStolen,
		(*scene).nightReturns,
		command("retire", "--wait", "5s", "nia"),
		(*scene).acceptAll,
	},
	"revoke phones": {command("revoke", "phone", "reader"), command("revoke", "phone", "nia"), command("revoke", "phone", "amal")},
	"write off":     {command("write-off", "phone", "noor"), (*scene).nightReturns},
	"change the kit": {
		func(s *scene) { s.newKit, s.kitCode = s.beginKitChange(s.server, "new kit") },
		(*scene).agreeToKit,
		(*scene).prepareStandbyAgain,
		(*scene).nightReturns,
	},
	"change roles": {command("role", "bea", "holder"), command("role", "driver", "carer"), command("role", "reader", "holder")},
	"retire":       {command("retire", "amal"), (*scene).dismissHeld, command("retire", "--wait", "5s", "reader")},
	"accept":       {(*scene).acceptAll, command("retire", "--wait", "5s", "reader")},
	"import":       {(*scene).importRecord, (*scene).revokeStolen},
	"close":        {(*scene).closeMission, (*scene).nightReturns},
}

// command is a step that is one of the operator's commands.
func command(args ...string) func(*scene) {
	return func(s *scene) { s.operate(args...) }
}

func (s *scene) operate(args ...string) {
	s.runOrCut(slices.Concat(args, []string{"--data", s.server.dir})...)
}

func (s *scene) runOrCut(args ...string) {
	if s.cutAfter == 0 {
		run(s.t, args...)
		return
	}
	defer start(s.t, args...).kill()
	s.isCut()
}

// isCut kills the server at the drawn moment, if this is the step that is cut.
func (s *scene) isCut() bool {
	if s.cutAfter > 0 {
		time.Sleep(s.cutAfter)
		s.server.kill()
	}
	return s.cutAfter > 0
}

func (s *scene) restart() {
	s.server.kill()
	s.server = s.serve("second", s.server.address(), "--copy", s.path("stick"))
	if !s.isCut() {
		s.awaitRebuild()
	}
}

func (s *scene) revokeStolen() { s.operate("revoke", "server", "--kit", s.kit, s.stolenKey) }

func (s *scene) nightReturns() {
	s.switchOnPhones(nightPhones...)
	if s.nightWasCut = s.isCut(); s.nightWasCut {
		return
	}
	eventually(s.t, "the server has the night's records", func() bool {
		text := s.server.everything()
		return strings.Contains(text, savedAtNight) && strings.Contains(text, copiedOnly)
	})
	if !s.nightWasPassedOn {
		return
	}
	// That may have been the bare write, stamped afresh. The step is over only when its first stamp has gone wherever that can.
	for _, name := range slices.Concat(dayPhones, holderPhones) {
		eventually(s.t, name+" has the night's first stamp", func() bool {
			return len(s.unerased([]string{name})) == 0 || s.hasFirstStamp(s.rescue(name))
		})
	}
	eventually(s.t, "the server lists it at its first place", func() bool {
		history, _, _ := try("export", "--partial", "--data", s.server.dir)
		return s.hasFirstStamp(history)
	})
	s.server.awaitStickAsOfNow()
}

func (s *scene) heldIDs() (ids []string) {
	for _, held := range decodeLines[exported](s.t, run(s.t, "review", "list", "--data", s.server.dir)) {
		ids = append(ids, held.ID)
	}
	return ids
}

func (s *scene) acceptAll() { s.operate(append([]string{"review", "accept"}, s.heldIDs()...)...) }

// dismissHeld tries what a leaver does about a write that keeps her phone from retiring.
func (s *scene) dismissHeld() {
	s.switchOff("reader")
	tried := s.runPhone("reader", "--dismiss", s.heldIDs()[0])
	eventually(s.t, "the phone has run or refused", func() bool {
		log := tried.stderr.String()
		return strings.Contains(log, "msg=connected") || strings.Contains(log, "lifeboat: ")
	})
	tried.kill()
	s.switchOnPhones("reader")
	if !s.isCut() {
		s.phones["reader"].awaitLog("msg=connected")
	}
}

// agreeToKit is cut once the new kit has been written.
func (s *scene) agreeToKit() {
	defer s.newKit.kill()
	s.standby = ""
	s.agree(s.kitCode, s.phones["amal"], s.phones["bea"], s.phones["chen"])
	eventually(s.t, "the new kit is written", func() bool {
		_, err := os.Stat(s.path("new kit"))
		return err == nil
	})
	if !s.isCut() {
		eventually(s.t, "the kit is changed", func() bool { return strings.Contains(s.newKit.stdout.String(), "The kit is changed") })
	}
}

func (s *scene) enlistStandby(name, kit string) {
	s.runOrCut("standby", "--data", s.path(name), "--kit", kit, "--url", "https://"+lastingAddress(s.t), "--peer", s.server.url)
}

func (s *scene) prepareStandbyAgain() {
	s.enlistStandby("new standby", s.path("new kit"))
	if s.cutAfter == 0 {
		s.standby = "new standby"
	}
}

func (s *scene) importRecord() {
	line := strings.Replace(allergyTo(imported), `"P-1"`, `"Q-1","id":"00000007-000000000001-1","position":"1.c66939bd:1"`, 1)
	if s.operate("import", s.save("records.jsonl", line+"\n")); s.cutAfter == 0 {
		s.added = append(s.added, imported)
	}
}

func (s *scene) closeMission() {
	kit, err := os.ReadFile(s.kit)
	check(s.t, err)
	secret := s.server.signIn(s.kit)
	s.archived = run(s.t, "export", "--data", s.server.dir, "--format", "archive")
	if status, answer := s.server.ask(secret, "archive-checks", s.archived); status != http.StatusOK {
		s.t.Fatal(answer)
	}
	if status, answer := s.server.postJSON("/closing", secret, map[string]string{"kit": string(kit)}); status >= http.StatusBadRequest {
		s.t.Fatal(answer)
	}
	if !s.isCut() {
		eventually(s.t, "bea has erased itself, unless it must keep a write for review", func() bool {
			return strings.Contains(s.phones["bea"].stderr.String(), "has erased itself") || s.carriesAHeldWrite("bea")
		})
	}
}

// carriesAHeldWrite is true of a phone to which the reader copied its writes, as it does if it is slow to reach the server.
// No archive has those, so that phone rightly does not erase itself.
func (s *scene) carriesAHeldWrite(name string) bool { return s.carriesAny(name, s.heldIDs()...) }

func (s *scene) carriesAny(name string, ids ...string) bool {
	st, err := folder.ReadStore(s.path(name), nil)
	if err != nil {
		return false // the phone is running
	}
	defer st.Close()
	phone, err := engine.Open(st, engine.Config{})
	if err != nil {
		return false // it is erasing itself
	}
	for id := range phone.Carried().IDs().All() {
		if slices.Contains(ids, id.String()) {
			return true
		}
	}
	return false
}
