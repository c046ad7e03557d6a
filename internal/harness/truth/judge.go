package truth

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A hearing weighs what one view says of one patient.
type hearing struct {
	*game
	story *playing
	view  string
	where string // which phone or ward
	truth facts
}

// weigh counts one answer. A wrong one that is not in doubt is a finding.
func (h hearing) weigh(question string, right, doubted bool, got, want any) {
	h.verdict.Answers++
	switch {
	case right:
	case doubted:
		h.verdict.Doubted++
	case !h.story.failed:
		h.story.failed = true
		detail := fmt.Sprintf("%s says %v of %s, and the truth is %v", h.where, got, h.truth.band, want)
		h.verdict.Findings = append(h.verdict.Findings, Finding{h.story.Seed, h.turn, h.view, question, detail})
	}
}

func (h hearing) same(question, got, want string, doubted bool) {
	h.weigh(question, got == want, doubted, "“"+got+"”", "“"+want+"”")
}

// judgeScreens holds every board and chart to the truth of the stories that have moved on.
func (g *game) judgeScreens() {
	boards := map[string]board{}
	outage := false
	for _, name := range phones {
		boards[string(name)] = g.appBoard(name)
		outage = outage || g.devices[name].cutOff
	}
	if !outage {
		for _, ward := range wards {
			boards[ward] = g.apiBoard(ward)
		}
		boards[""] = g.apiBoard("")
		g.judgeStock()
	}
	for _, p := range g.stories {
		switch {
		case p.failed || p.judged == len(p.recorded):
		case outage:
			g.judgeInOutage(p, boards)
		default:
			p.judged = len(p.recorded)
			g.judgeStory(p, boards)
		}
	}
}

func (g *game) judgeStory(p *playing, boards map[string]board) {
	patients := factsOf(p.recorded)
	if patients == nil {
		g.judgeOutstanding(p, boards)
		g.judgeAsTyped(p, boards)
	}
	p.toSort = false
	for _, f := range patients {
		whole := g.apiChart(f.band)
		p.toSort = p.toSort || whole.needsSorting()
		if shareABand(patients) {
			g.judgeSharedBand(p, f, boards)
			continue
		}
		hearing{g, p, apiChart, "the server", f}.chart(whole, f)
		hearing{g, p, apiChart, "the server", f}.hazards(whole.row)
		hearing{g, p, apiChart, "the server", f}.flag(whole.row)
		for _, ward := range wards {
			hearing{g, p, apiBoard, "ward " + ward, f}.board(ward, boards[ward], whole.row)
		}
		anywhere := slices.ContainsFunc(wards, func(ward string) bool { return len(boards[ward][f.band]) > 0 })
		hearing{g, p, apiBoard, "the server", f}.weigh("on some board", anywhere || !f.inCare(), false, anywhere, true)
		for _, name := range phones {
			own := boards[string(name)]
			c := whole
			if len(own[f.band]) > 0 {
				c = g.open(name, f.band)
				hearing{g, p, appChart, string(name), f}.chart(c, f)
				hearing{g, p, appChart, string(name), f}.hazards(c.row)
				hearing{g, p, appChart, string(name), f}.tourniquets(c)
				g.judgePapers(p, name, f)
			}
			h := hearing{g, p, appBoard, string(name), f}
			h.board(name.ward(), own, c.row)
			listed := len(boards[name.ward()][f.band])
			h.weigh("as the server's board", len(own[f.band]) == listed, false, len(own[f.band]), listed)
		}
	}
}

func shareABand(patients []facts) bool {
	return len(patients) == 2 && patients[0].band == patients[1].band
}

// judgeSharedBand wants each of two patients with one wristband on their own ward's boards, with an alert.
func (g *game) judgeSharedBand(p *playing, f facts, boards map[string]board) {
	for where, view := range map[string]string{f.ward: apiBoard, f.ward + "1": appBoard} {
		h := hearing{g, p, view, where, f}
		rows := boards[where][f.band]
		h.weigh("a shared wristband", len(rows) == 1 && (rows[0].alerted("identity") || rows[0].OpenAlerts > 0), false, rows, "a row with an alert")
		for _, r := range rows {
			h.allergies(r.allergies(), true)
		}
	}
}

// judgeInOutage holds each phone of a patient's ward to the truth of the records that it shows. What it calls due is
// held to every record, since a colleague may have given the dose.
func (g *game) judgeInOutage(p *playing, boards map[string]board) {
	patients := factsOf(p.recorded)
	for _, all := range patients {
		for _, name := range phones {
			if name.ward() != all.ward || !g.devices[name].cutOff || shareABand(patients) {
				continue
			}
			c := g.open(name, all.band)
			hearing{g, p, appChart, string(name), all}.weigh("lacks nothing", !c.Complete, false, true, false)
			shown := p.among(c)
			if g.inReach && all.inCare() { // it has no excuse for lacking a colleague's record
				shown = p.recorded
			}
			for _, known := range factsOf(shown) {
				if known.band == all.band {
					hearing{g, p, appChart, string(name) + ", with no server,", known}.chart(c, all)
					hearing{g, p, appBoard, string(name) + ", with no server,", known}.presence(name.ward(), boards[string(name)], c.row)
				}
			}
		}
	}
}

// presence weighs whether a ward's board has the patient. Their chart says what is in doubt.
func (h hearing) presence(ward string, b board, charted row) {
	h.truth = h.truth.seenIn(charted.Place.Ward)
	want := 0
	if h.truth.inCare() && h.truth.ward == ward {
		want = 1
	}
	got := len(b[h.truth.band])
	h.weigh("rows on the board", got == want, got < 2 && (charted.needsSorting() || charted.alerted("place", "planned")), got, want)
}

func (h hearing) board(ward string, b board, charted row) {
	h.presence(ward, b, charted)
	for _, r := range b[h.truth.band] {
		h.hazards(r)
		h.line(r, charted)
	}
}

// line weighs a patient's row of a board, but for its hazards of blood.
func (h hearing) line(r, charted row) {
	if r.OpenAlerts > 0 { // a press on the row shows them
		r.Alerts = charted.Alerts
	}
	h.row(r)
	h.flag(r)
	for _, due := range r.Due {
		i := slices.IndexFunc(h.truth.orders, func(o orderFacts) bool { return o.What == strings.ToLower(due.Drug) })
		right := i >= 0 && h.isDue(due.At, h.truth.orders[i].due)
		h.weigh("due on the board", right, due.At == 0 || h.mayHaveLeft(r), due.Drug+" at "+face(due.At), "otherwise")
	}
}

func (h hearing) row(r row) {
	h.truth = h.truth.seenIn(r.Place.Ward)
	placeInDoubt := r.needsSorting() || r.alerted("place", "planned")
	h.same("outcome", r.Discharged, h.truth.outcome(), placeInDoubt)
	h.allergies(r.allergies(), r.alerted("unsorted"))
	if h.truth.inCare() {
		h.same("ward", r.Place.Ward, h.truth.ward, placeInDoubt)
		h.same("bed", r.Place.Bed, h.truth.bed, placeInDoubt)
		h.same("triage", r.Triage.Category, h.truth.triage, h.staysInDoubt(r) || r.alerted("triage"))
	}
}

// staysInDoubt reports whether the row says that it may not have told a patient's stays apart.
func (h hearing) staysInDoubt(r row) bool {
	return r.needsSorting() || len(h.truth.stays) > 1 && r.alerted("place")
}

// mayHaveLeft reports whether the row keeps a stay open, and has an alert about a discharge that may have ended it.
func (h hearing) mayHaveLeft(r row) bool {
	for _, alert := range r.Alerts {
		disputes := alert.Kind == "place" || alert.Kind == "stay" && len(alert.Events) == 1
		named := func(a Act) bool { return a.Verb == Discharge && slices.Contains(alert.Events, h.story.ids[a.N]) }
		if disputes && !alert.Acknowledged && slices.ContainsFunc(h.story.recorded, named) {
			return true
		}
	}
	return false
}

// allergies lets a chart that may have another patient's records show too many, and no chart too few.
func (h hearing) allergies(shown []string, mayBeAnothers bool) {
	all := asSet(slices.Concat(shown, h.truth.allergies))
	h.weigh("allergies", slices.Equal(shown, h.truth.allergies), mayBeAnothers && slices.Equal(shown, all), shown, h.truth.allergies)
}

// chart weighs a whole chart. The doses that are due are weighed against all that has been recorded anywhere.
func (h hearing) chart(c chart, all facts) {
	h.row(c.row)
	for _, want := range h.truth.orders {
		i := slices.IndexFunc(c.Orders, func(o shownOrder) bool { return o.ID == h.story.ids[want.N] && !o.Stopped })
		h.weigh("an open order is listed", i >= 0, c.needsSorting(), "nothing", want.What)
		j := slices.IndexFunc(all.orders, func(o orderFacts) bool { return o.N == want.N })
		if i >= 0 && j >= 0 {
			got, due := c.Orders[i], all.orders[j].due
			h.weigh("when a dose is due: "+string(want.Shape), h.isDue(got.DueAt, due), got.DosesUnknown, face(got.DueAt), faces(due))
		}
	}
	for _, got := range c.Orders {
		open := slices.ContainsFunc(h.truth.orders, func(o orderFacts) bool { return h.story.ids[o.N] == got.ID })
		offered := h.view == appChart || !got.Stopped && got.DueAt != 0 // the API lists finished orders too
		h.weigh("a finished order is offered", open || !offered, got.DosesUnknown || h.mayHaveLeft(c.row), got.Drug, "that it is finished")
	}
}

// isDue reports whether a time, which is zero for none, is one of those that staff would accept.
func (h hearing) isDue(at int64, due []Turn) bool {
	const leeway = 5 * time.Minute // a turn's records are not all typed in its first second
	if at == 0 || len(due) == 0 {
		return at == 0 && len(due) == 0
	}
	return h.story.mistimed || slices.ContainsFunc(due, func(t Turn) bool { return time.UnixMilli(at).Sub(t.Time()).Abs() < leeway })
}

func face(ms int64) string {
	if ms == 0 {
		return "no time"
	}
	return time.UnixMilli(ms).UTC().Format(clockFace)
}

func faces(turns []Turn) (texts []string) {
	for _, t := range turns {
		texts = append(texts, t.Time().Format(clockFace))
	}
	return texts
}
