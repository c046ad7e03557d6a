package sim_test

import (
	"testing"

	"lifeboat/internal/harness/sim/check"
)

var stranger = check.ErrStranger.Error()

// Each of these turns off one rule of a change of kit.
var kitMutants = []storyMutant{
	{"a replaced kit still makes a server", "kit-changed", stranger, []edit{{"format/roster/revocations.go", "return ended || r.ServerRevoked(", "return false && ended || r.ServerRevoked("}}},
	{"a phone forgets its kit at a restart", "kit-changed", "kit is", []edit{{"format/roster/kits.go", "r.store.Put(trustedKey, pack.Record(lineage))", ""}}},
	{"a new phone does not follow its server's kit", "kit-changed-before-most-phones-join", "kit is", []edit{{"core/phone/link.go", "p.roster.TrustKit(p.link.server.Lineage)", ""}}},
	{"a change voids what the old kit signed", "kit-changed", "events is", []edit{{"core/server/kit.go", "change.Positions = s.borneOut(change.Servers...)", ""}}},
	{"only a phone that has agreed follows", "kit-changed-while-a-phone-is-off", "kit is", []edit{{"core/phone/kit.go", " || p.othersHaveAgreedTo(c))", ")"}}},
	{"a later server of the old kit is believed", "kit-changed-while-a-phone-is-off", "review is", []edit{{"format/roster/revocations.go", "l.kit != r.kit {", "false {"}}},
	{"a server follows one of an earlier kit", "kit-change-is-cut-short", "spare is", []edit{{"format/roster/revocations.go", " || !other.Lineage.Extends(r.trusted)", ""}}},
	{"a server finishes a change with no agreement", "kit-change-is-cut-short", "kit is", []edit{{"core/server/kit.go", "case poll.Shortfall() != nil:", "case false:"}}},
	{"a phone counts phones that it has just heard of", "kit-stolen", stranger, []edit{{"core/phone/kit.go", "return known.Records.Has(m.Record)", "return true"}}},
	{"a phone's agreement counts twice", "kit-stolen", stranger, []edit{{"format/roster/agreement.go", " || seen[m.Phone] {", " {"}}},
	{"a revoked phone's agreement counts", "kit-stolen", stranger, []edit{
		{"format/roster/agreement.go", "return !m.Revoked && senior(m)", "return senior(m)"},
		{"format/roster/agreement.go", "(!m.Revoked ||", "(true ||"},
	}},
	{"two agreements are enough", "kit-stolen", stranger, []edit{{"format/roster/agreement.go", "min(event.SafeCopies, ", "min(2, "}}},
	{"a server counts phones that have just joined", "kit-stolen", "kit is", []edit{{"format/roster/agreement.go", "return amongFirst ||", "return true || amongFirst ||"}}},
	{"the old kit can still revoke a server", "kit-stolen", "held_acts is", []edit{{"format/roster/revocations.go", "r.allowedToKit(n).Roster.Has(at)", "true"}}},
	{"a change's signature is not checked", "kit-stolen", "held_acts is", []edit{{"format/roster/kits.go", "|| !c.Lineage.Kit(r.site).Signed(", "|| false && !c.Lineage.Kit(r.site).Signed("}}},
	{"the old kit can still shut phones out", "kit-stolen", "local is", []edit{{"format/roster/void.go", "case c.Revoke == 0 || r.isOutOfKit(act.Record):", "case c.Revoke == 0:"}}},
	{"the old kit can still use up the terms", "kit-stolen", "local is", []edit{{"format/roster/replacedkit.go", "return term.Number() >", "return false && term.Number() >"}}},
	{"anyone can bring the old kit's records", "kit-stolen", "held_acts is", []edit{{"core/server/handshake.go", "!s.members.gate.IsOurs(c)", "false"}}},
	{"a phone never comes to know a later one", "kit-changed-by-later-staff", "kit is", []edit{{"core/phone/acquaintances.go", "Old: a.Recent,", "Old: a.Old,"}}},
	{"a phone follows a rival change unasked", "kit-changes-race", "kit is", []edit{{"core/phone/kit.go", "if !c.Lineage.Extends(p.roster.Kit()) {", "if false {"}}},
	{"a typed code does not overrule the kit in force", "kit-changes-race-among-browsers", "kit is", []edit{{"core/phone/kit.go", " && !p.hasAgreedTo(server.Lineage)", ""}}},
	{"what was locked for the old kit cannot be opened", "kit-changed-under-carried-writes", "events is", []edit{{"core/server/server.go", "	cfg.PageSize = ", "cfg.HandoverKeys = cfg.HandoverKeys[:1]\ncfg.PageSize = "}}},
}

func TestTurningOffARuleOfChangingTheKitIsCaught(t *testing.T) { catchByStories(t, kitMutants) }
