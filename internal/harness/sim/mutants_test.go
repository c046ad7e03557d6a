package sim_test

import "lifeboat/internal/harness/sim/check"

// An edit replaces some of the product's source, in one build only.
type edit struct{ file, old, new string }

// Each mutant turns off one of the first six rules or another safeguard, and must be caught breaking a promise.
var mutants = []struct {
	name   string
	breaks error
	edits  []edit
}{
	{"1 a restart resumes its term", check.ErrReordered, []edit{
		{"core/server/stamping/terms/terms.go", "func (t *Terms) Begin(logEnd *roster.Logged, held event.Spans) bool {", `func (t *Terms) Begin(logEnd *roster.Logged, held event.Spans) bool {
			if key, _ := t.roster.ServerOf(t.roster.Highest()); t.last == 0 && key == t.cfg.Identity.Cert.Key {
				t.last = t.roster.Highest()
				t.open = t.last
				return true
			}`},
		{"core/server/known/ledger/stamp.go", "	l.open = nil\n", `	l.open = nil
			defer func() {
				for _, span := range l.known.OfTerm(term) {
					l.open.last.Seq = span.Last().Page().To
				}
			}()
			`},
	}},
	{"2 phones do not fence", check.ErrReordered, []edit{
		{"core/phone/link.go", "m.Term != p.roster.Highest() ||", "false ||"},
		{"core/phone/link.go", "p.link.term != p.roster.Highest()", "false"},
		{"core/server/stamping/terms/overlap.go", "t.overtaken(before) ||", "false ||"},
	}},
	{"3 a receipt comes without earlier indexes", check.ErrHidden, []edit{
		{"core/server/safety/replication/naming.go", "UnnamedBefore(c *clients.Session, shown event.Spans) event.Spans {", "UnnamedBefore(c *clients.Session, shown event.Spans) event.Spans {\nreturn nil"},
	}},
	{"3 a hole is not filled from another copy", check.ErrLost, []edit{
		{"core/server/rebuild/recovery/fill.go", "	if f.offers[at.Page()] == nil {", "return\nif f.offers[at.Page()] == nil {"},
	}},
	{"4 there is no roll call", check.ErrHidden, []edit{
		{"core/server/rebuild/rollcall/result.go", "roll.Unheard = append(roll.Unheard, m.Label)", ""},
	}},
	{"a roster from before the founding proves whole", check.ErrHidden, []edit{{"core/server/rebuild/rollcall/result.go", "case founder ||", "case true ||"}}},
	{"an enrolment needs one witness", check.ErrHidden, []edit{{"format/roster/lineage.go", "min(event.SafeCopies, phones)", "min(1, phones)"}}},
	{"an act is done at once", check.ErrStranger, []edit{{"core/server/operator/acts/pending.go", "if safe.Has(act.Record) &&", "if len(safe) >= 0 &&"}}},
	{"a revoked phone is no exception", check.ErrHidden, []edit{{"core/server/rebuild/rollcall/result.go", `roll.excuse("phone %s, revoked", m.Label)`, ""}}},
	{"a written-off phone is no exception", check.ErrHidden, []edit{{"core/server/rebuild/rollcall/result.go", `roll.excuse("phone %s, written off", m.Label)`, ""}}},
	{"a clone that is used by turns gets no line", check.ErrHidden, []edit{
		{"core/server/operator/admission/clones.go", "|| slices.Contains(boots, l.lastBoot()) {", "|| slices.Contains(boots, l.lastBoot()) || !slices.Contains(l.boots, boots[len(boots)-1]) {"},
	}},
	{"a roster that has lost records proves whole", check.ErrHidden, []edit{{"core/server/rebuild/rollcall/result.go", "if len(awaited) > 0 {", "if false {"}}},
	{"whole is as of now, however old the phones' word", check.ErrHidden, []edit{{"core/server/standing.go", "	roll.Except = append(roll.Except, unmatched...)\n", "	roll.Except = append(roll.Except, unmatched...)\n	roll.AsOf = s.clock.Present()\n"}}},
	{"a claim does not go stale", check.ErrHidden, []edit{{"core/server/rebuild/rollcall/result.go", "roll.Stale = silent > 0 &&", "roll.Stale = silent < 0 &&"}}},
	{"5 a second stamp counts", check.ErrTwice, []edit{
		{"core/server/known/order/index.go", "x.frozen.Seconds[at] = true", "_ = at"},
	}},
	{"5 every boot has one number", check.ErrLost, []edit{
		{"core/phone/phone.go", "Boot: binary.BigEndian.Uint64(boot[:])", "Boot: 1 + binary.BigEndian.Uint64(boot[:])*0"},
	}},
	{"6 the stamp that arrives first counts", check.ErrReordered, []edit{
		{"core/server/known/order/index.go", "if at.Before(first) {", "if false {"},
	}},
	{"6 an event may follow a later one of its phone", check.ErrReordered, []edit{
		{"core/server/known/order/walk.go", "moves: w.moves,", "moves: nil,"},
	}},
	{"6 a boot is not linked to writes that have no receipt", check.ErrReordered, []edit{
		{"core/phone/outbox.go", "w.number > o.last.Number {", "w.number > o.last.Number {\nif w.tried && w.state == event.Local {\no.last.Number = w.number\nreturn\n}"},
	}},
	{"6 an entry whose place is not known is listed", check.ErrReordered, []edit{
		{"core/server/known/order/walk.go", "looseAmong(lines),", "looseAmong(lines[:0]),"},
	}},
	{"a term's number ignores the clock", check.ErrReordered, []edit{{"core/server/stamping/terms/overlap.go", "max(highest+1, t.clockNumber())", "highest + 1"}}},
	{"what a revocation excludes is not held for review", check.ErrLost, []edit{{"core/server/rebuild/review/examine.go", "ids[i] = s.queue.holdEntry(e)", ""}}},
	{"a frozen server goes on in its term", check.ErrReordered, []edit{{"core/server/stamping/terms/overlap.go", "if t.last == 0 {", "if true {"}}},
	{"a phone that says that writes are waiting is not asked for them", check.ErrWaited, []edit{
		{"core/server/session.go", "case *wire.Waiting:\n		s.onWaiting(c, m)", "case *wire.Waiting:"},
	}},
	{"a chart's version ignores its order", check.ErrDiffers, []edit{
		{"core/server/known/ledger/mark.go", "reordered[page.Bounds])", "reordered[page.Bounds] && false)"},
	}},
	{"a page is released before others have it", check.ErrLost, []edit{
		{"core/server/safety/shareplan/plain.go", "p.copiesElsewhere(page) >= event.SafeCopies", "true"},
	}},
	{"a failed read deletes the run", check.ErrLost, []edit{{"format/runstore/suspend.go", "return s.Suspend(it)", "return s.Remove(it)"}}},
	{"lost copies are not made again", check.ErrLost, []edit{{"core/server/safety/replication/recopy.go", "copies, m.Thin() > 0 &&", "copies, false &&"}}},
	{"duty gives way to the phone's other records", check.ErrLost, []edit{
		{"core/phone/prune.go", "p.dutyBytes(event.Span{}) - p.cfg.Budget", "p.dutyBytes(event.Span{}) - p.capacity()"},
	}},
	{"a clone's copy counts", check.ErrLost, []edit{{"core/server/known/clients/client.go", "&& h.counts()", ""}}},
	{"a receipt does not wait for the disk", check.ErrHidden, []edit{
		{"core/server/server.go", "	out := s.out\n", "	out := Output{Urgent: append(s.out.Urgent, s.out.Durable...), Jobs: s.out.Jobs}\n"},
	}},
	{"shares: copies go once their symbols just decode", check.ErrLost, []edit{{"core/server/safety/shareplan/tally.go", "-lost-t.largest[layer] >= twice", "-lost >= share.Enough"}}},
	{"shares: symbols go whatever is left", check.ErrLost, []edit{{"core/server/safety/shareplan/symbols.go", "!p.spares(i, layer, held-level[layer]) &&", "false &&"}}},
	{"shares: symbols of another seal count", check.ErrLost, []edit{{"core/server/safety/shareplan/tally.go", "sum != h.Seals ||", "sum == 1 ||"}}},
	{"shares: those of another seal go at once", check.ErrLost, []edit{{"core/server/safety/shareplan/plan.go", "return t.thick(i) || p.copiesLeft(i) >= event.SafeCopies", "return true"}}},
	{"shares: released symbols still count", check.ErrLost, []edit{{"format/share/holding.go", "for _, t := range trims {", "for _, t := range trims[:0] {"}}},
	{"shares: they give way to the phone's other records", check.ErrLost, []edit{
		{"core/phone/prune.go", "p.promisedBytes(event.Span{}) - p.cfg.Budget", "p.promisedBytes(event.Span{}) - p.capacity()"},
	}},
	{"shares: a page with too few is not repaired", check.ErrLost, []edit{
		{"core/server/safety/shareplan/tally.go", "min(claimed[share.Essentials], claimed[share.Rest]) >= twice", "claimed != counts{}"},
		{"core/server/safety/shareplan/symbols.go", "held < level[layer] &&", "held < level[layer] && p.copiesLeft(page) > 0 &&"},
	}},
	{"a body that is held and not yet decoded is left out", check.ErrHidden, []edit{{"core/server/known/ledger/deferred.go", "	if s.deferred == nil {\n		return s, nil", "	if true {\n		return s, nil"}}},
	{"shares: what they decode to is not kept", check.ErrLost, []edit{{"core/server/rebuild/recovery/symbols.go", "_, err := keep(result.Run); err != nil", "keep == nil"}}},
	{"shares: a forged one is never named", check.ErrLost, []edit{{"format/share/pile.go", "&& !s.Proved(phone, keys)", "&& keys == nil"}}},
	{"shares: one that fails its proof is never tried", check.ErrLost, []edit{{"format/share/gathering.go", "if r, err := g.decodeUndamaged(); err == nil {", "if r, err := (run.Run{}), ErrTooFew; err != nil {"}}},
	{"shares: they do not show that their positions exist", check.ErrHidden, []edit{{"core/server/client.go", ".Union(shares.Spans())", ".Union(shares[:0].Spans())"}}},
	{"shares: one phone too few is promised", check.ErrHidden, []edit{{"core/server/safety/shareplan/promise.go", "return i + 1", "return max(1, i)"}}},
	{"shares: a phone without the newest records may be the freshest", check.ErrHidden, []edit{{"core/server/safety/shareplan/promise.go", "c.NeverFreshest = true", ""}}},
	{"shares: what closed while phones were away is promised", check.ErrHidden, []edit{{"core/server/safety/shareplan/promise.go", "if owed.Covers(span) {", "if owed.Covers(span) && i == 0 {"}}},
	{"large bodies: a page's shares count for them", check.ErrLost, []edit{{"core/server/known/history/apart.go", "return set.Minus(apart)", "return set"}}},
	{"large bodies: copies go with their first share", check.ErrLost, []edit{{"core/server/safety/shareplan/album.go", "a.proved[body]-a.largest[body] >= twice", "a.proved[body] > 0"}}},
	{"large bodies: their symbols are not fetched", check.ErrLost, []edit{{"core/server/rebuild/recovery/library.go", "need = of.Intersect(l.codedLarge)", "need = nil"}}},
	{"checkpoints: what is not safe is signed for", check.ErrHidden, []edit{{"core/server/safety/checkpoints/sign.go", "site.Unsafe(fresh)", "site.Unsafe(fresh[:0])"}}},
	{"checkpoints: later entries are hashed too", check.ErrHidden, []edit{{"core/server/known/ledger/prefix.go", "case slices.Equal(within, s.known):", "case slices.Equal(within, s.known) || true:"}}},
	{"checkpoints: a second stamp counts as an event", check.ErrHidden, []edit{{"core/server/known/ledger/prefix.go", "max(0, stamps-1)", "min(0, stamps)"}}},
	{"checkpoints: a rebuild ends before the verdict", check.ErrHidden, []edit{{"core/server/safety/checkpoints/check.go", "return e.retryAt == 0 &&", "return false &&"}}},
	{"checkpoints: a revoked server's is believed", check.ErrStranger, []edit{{"core/server/safety/checkpoints/keeper.go", "return k.history.Roster.ServerRevoked(e.Server.Key)", "return false"}}},
	{"a key's counts clear its other spellings", check.ErrHidden, []edit{{"core/server/reading/charts/chart.go", "if j.spelt {", "if false {"}}},
	{"counts: entries that have come are still counted", check.ErrHidden, []edit{{"format/directory/absent.go", "count - known[entity]", "count"}}},
	{"a phone does not find its forged copy", check.ErrLost, []edit{{"core/phone/scrub.go", "err != nil || !known", "err != nil || !known || true"}}},
	{"a leaver erases what is not safe without it", check.ErrLost, []edit{{"core/server/retire.go", "s.upkeep.accounts.OnlyNames(h)))) == 0", "s.upkeep.accounts.OnlyNames(h)))) >= 0"}}},
	{"closing: what the archive lacks is erased too", check.ErrLost, []edit{
		{"core/server/retire.go", "needed := held.", "if s.roster.Closed() {\nelsewhere = elsewhere.Union(held)\n}\nneeded := held."},
	}},
	{"lists: a new entry is not counted", check.ErrHidden, []edit{{"format/census/taker.go", "c.tally = c.tally.With(Tally{Held: event.Spans{Number(e, entity).Span()}})", ""}}},
	{"lists: an old one passes for fresh", check.ErrHidden, []edit{{"core/server/reading/lists/lists.go", "if a.version > l.basis.version {", "if false {"}}},
	{"a leaver's copies count", check.ErrLost, []edit{{"core/server/known/clients/client.go", " && !h.Member.Retiring", ""}}},
	{"a phone deletes what a revocation excludes", check.ErrLost, []edit{{"core/phone/excluded.go", "	p.schedule.after = 0 //", "	p.runStore.DeleteWithheld(p.excluded().Marks)\n	p.schedule.after = 0 //"}}},
	{"a phone believes any server", check.ErrStranger, []edit{
		{"core/phone/link.go", "case !m.Cert.From(p.id.Site):", "case false:"},
		{"core/phone/link.go", "case !m.Cert.Key.Signed(", "case false && !m.Cert.Key.Signed("},
	}},
	{"a server believes any phone", check.ErrStranger, []edit{{"core/server/operator/admission/gate.go", "return key.Signed(", "return true || key.Signed("}}},
	{"a seal is not checked", check.ErrStranger, []edit{
		{"format/run/run.go", "!key.Signed(trust.ForSeal, r.Seal.message(), r.Seal.Signature)", "len(key) == 0"},
	}},
}
