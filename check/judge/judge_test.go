package judge

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"lifeboat/check/record"
)

// A day is a small, sound record, with handles for planting a fault in it. Phone a writes 0 and 1, and phone b writes 2.
// The last is only stamped, and the others are safe.
type day struct {
	sent                           [3]*record.Sent
	told                           [3]*record.Told
	extra                          []record.Record // at 2000, unless they say when
	export, chart, again, ownDisk  *record.View
	phoneA, phoneB, phoneC, ending *record.View
}

func position(seq int) record.Position { return record.Position{Term: 1 << 32, Seq: uint32(seq)} }

func newDay() *day {
	d := &day{}
	for i, author := range []string{"a", "a", "b"} {
		ref := fmt.Sprint(i)
		d.sent[i] = &record.Sent{Ref: ref, Author: author, Kind: "note", Entities: []string{"patient/1"}, Digest: "body" + ref}
		d.told[i] = &record.Told{Ref: ref, ID: author + "-boot-" + ref, State: record.Safe, Position: position(i + 1)}
	}
	d.told[2].State = record.Stamped
	view := func(source record.Source, of string) *record.View {
		v := &record.View{Source: source, Of: of, State: record.Whole, AsOf: 5000, Plain: true, Fingerprint: "f", Fold: "s"}
		for i, told := range d.told {
			v.Lines = append(v.Lines, &record.Line{ID: told.ID, Position: told.Position, Author: d.sent[i].Author, Digest: d.sent[i].Digest})
		}
		return v
	}
	d.export, d.ending, d.ownDisk = view(record.Export, "s"), view(record.Export, "s"), view(record.ServerDisk, "s")
	d.chart, d.again = view(record.Chart, "s"), view(record.Chart, "s")
	d.phoneA, d.phoneB, d.phoneC = view(record.PhoneDisk, "a"), view(record.PhoneDisk, "b"), view(record.PhoneDisk, "c")
	d.chart.Entity, d.again.Entity, d.ending.Final, d.phoneC.Lines = "patient/1", "patient/1", true, d.phoneC.Lines[:2]
	return d
}

func (d *day) judge() *Verdict {
	records := []record.Record{{At: 1, Term: &record.Term{Server: "s", Term: position(1).Term}}}
	for i, sent := range d.sent {
		records = append(records, record.Record{At: 1000, Who: sent.Author, Sent: sent}, record.Record{At: 1000, Told: d.told[i]})
	}
	for _, r := range d.extra {
		r.At = cmp.Or(r.At, 2000)
		records = append(records, r)
	}
	for _, v := range []*record.View{d.export, d.chart, d.again, d.ownDisk, d.phoneA, d.phoneB, d.phoneC, d.ending} {
		records = append(records, record.Record{At: 6000, View: v})
	}
	return Judge(records)
}

func (d *day) tell(told record.Told) { d.extra = append(d.extra, record.Record{Told: &told}) }

// held has phone a's disk hold b's write, at a stamp, before a writes anything.
func (d *day) held(stamp record.Position) {
	disk := &record.View{Source: record.PhoneDisk, Of: "a", Round: "early", Lines: []*record.Line{{ID: d.told[2].ID, Position: stamp}}}
	d.extra = append(d.extra, record.Record{At: 500, View: disk})
}

func (d *day) calm() {
	d.extra = append(d.extra, record.Record{At: 3000, Calm: &record.Calm{Length: 3000}})
}

func drop(v *record.View, i int) { v.Lines = slices.Delete(v.Lines, i, i+1) }

func swap(v *record.View, i, j int) { v.Lines[i], v.Lines[j] = v.Lines[j], v.Lines[i] }

func add(v *record.View, line record.Line) { v.Lines = append(v.Lines, &line) }

func TestEachClaimCatchesItsFault(t *testing.T) {
	for claim, plant := range map[Claim]func(*day){
		endsWhole:     func(d *day) { d.ending.State = record.CaughtUp },
		safeSurvives:  func(d *day) { drop(d.ending, 0) },
		localSurvives: func(d *day) { drop(d.ending, 2) },
		stampDurable:  func(d *day) { drop(d.ownDisk, 2) },
		localDurable:  func(d *day) { drop(d.phoneB, 2) },
		safeDurable:   func(d *day) { drop(d.phoneC, 0) },
		unaltered:     func(d *day) { d.export.Lines[1].Digest = "tidied" },
		copiedSurvives: func(d *day) {
			d.tell(record.Told{Ref: "2", State: record.Copied})
			d.extra = append(d.extra, record.Record{Fault: &record.Fault{What: record.Destroyed, Lost: "b"}})
			drop(d.ending, 2)
		},

		listedOnce: func(d *day) { add(d.chart, *d.chart.Lines[2]) },
		noMoreThan: func(d *day) {
			add(d.export, record.Line{ID: "b-boot-9", Position: position(4), Author: "b", Digest: "body2"})
		},
		oneIDAWrite: func(d *day) { d.tell(record.Told{Ref: "0", ID: "a-boot-9", State: record.Local}) },
		oneWriteAID: func(d *day) { d.told[1].ID = d.told[0].ID },

		onePerPosition:   func(d *day) { d.told[2].Position = position(1) },
		keepsPosition:    func(d *day) { d.ending.Lines[2].Position.Term++ },
		positionOrder:    func(d *day) { swap(d.export, 1, 2) },
		followsNamed:     func(d *day) { d.export.Lines[0].Shown = []string{d.export.Lines[2].ID} },
		authorOrder:      func(d *day) { swap(d.export, 0, 1) },
		followsSeen:      func(d *day) { d.held(position(3)) },
		stampedAfterSeen: func(d *day) { d.held(position(4)) },

		wholeAsOf:  func(d *day) { drop(d.export, 2) },
		gapsListed: func(d *day) { drop(d.export, 1); d.export.State = record.CaughtUp },
		gapsTrue: func(d *day) {
			d.export.Holes = []record.Hole{{ID: "a-boot-0", Entity: "patient/2", Author: "a", Kind: "note"}}
		},
		rowIsWhole: func(d *day) {
			rows := []record.Row{{Entity: "patient/1", State: record.Whole, Records: 2}}
			d.extra = append(d.extra, record.Record{At: 6000, View: &record.View{Source: record.Board, State: record.Rebuilding, AsOf: 5000, Rows: rows}})
		},
		noGapsShown: func(d *day) { d.chart.Holes = []record.Hole{{ID: "c-boot-1"}} },
		plainIsFull: func(d *day) { d.chart.State = record.Rebuilding },
		earlyIsFull: func(d *day) { drop(d.chart, 1); d.chart.State = record.Rebuilding; d.chart.Early = record.Unlimited },

		taken:      func(d *day) { d.tell(record.Told{Ref: "2", State: record.Refused}) },
		turnedAway: func(d *day) { d.sent[2].Bar = record.Malformed },
		safePromptly: func(d *day) {
			d.tell(record.Told{Ref: "2", State: record.Safe})
			d.calm()
		},

		oneHistory: func(d *day) { drop(d.again, 2) },
		oneState:   func(d *day) { d.again.Fold = "other" },
		chartAgree: func(d *day) { swap(d.again, 1, 2) },

		notForged: func(d *day) {
			add(d.export, record.Line{ID: "x-boot-1", Position: position(4), Author: "a", Digest: "made up"})
		},
		noStrangers: func(d *day) { d.sent[2].Bar = record.Stranger },
	} {
		d := newDay()
		plant(d)
		if broken := d.judge().Broken(); !slices.Contains(broken, claim) {
			t.Errorf("%q should be broken, but only these are: %v", claim.Text, broken)
		}
	}
}

func TestAPhonesOwnReceiptCountsAsSeen(t *testing.T) {
	d := newDay()
	d.held(position(3))
	d.extra[0].View.Lines[0].Author = "a"
	if broken := d.judge().Broken(); !slices.Contains(broken, stampedAfterSeen) {
		t.Errorf("a stamp before the phone's own receipt broke only %v", broken)
	}
}

func TestAnAuthorMayBeUnknownOnlyInTheRebuildFromACorruptedDisk(t *testing.T) {
	for _, c := range []struct {
		faults        []string
		state, author string
		allowed       bool
	}{
		{[]string{record.Mending}, record.Rebuilding, "(unknown phone a)", true},
		{[]string{record.Mending}, record.Rebuilding, "(unknown phone b)", false},
		{[]string{record.Mending}, record.Rebuilding, "(former phone a)", false},
		{[]string{record.Mending}, record.CaughtUp, "(unknown phone a)", false},
		{[]string{record.Mending, "server killed"}, record.Rebuilding, "(unknown phone a)", false},
		{nil, record.Rebuilding, "(unknown phone a)", false},
	} {
		d := newDay()
		for _, what := range c.faults {
			d.extra = append(d.extra, record.Record{Fault: &record.Fault{What: what}})
		}
		d.chart.State, d.chart.Lines[0].Author = c.state, c.author
		d.chart.Holes = []record.Hole{{ID: "a-boot-1", Entity: "patient/1", Author: c.author, Kind: "note"}}
		broken := d.judge().Broken()
		if slices.Contains(broken, notForged) == c.allowed || slices.Contains(broken, gapsTrue) == c.allowed {
			t.Errorf("%+v broke %v", c, broken)
		}
	}
}

func TestWhatIsAllowedPasses(t *testing.T) {
	for name, change := range map[string]func(*day){
		"nothing went wrong": func(*day) {},
		"a stamped write went with its phone": func(d *day) {
			d.extra = append(d.extra, record.Record{Fault: &record.Fault{Lost: "b"}})
			drop(d.ending, 2)
			drop(d.again, 2)
			d.ending.Fingerprint, d.again.Fingerprint = "g", "g"
		},
		"a second stamp went back to its first place": func(d *day) { d.told[2].Position.Term++ },
		"the stamp that an author had seen is gone":   func(d *day) { d.held(record.Position{Term: 1, Seq: 1}) },
		"a phone's export gave its unstamped write a position": func(d *day) {
			d.held(position(4))
			d.extra[0].View.Lines[0].Author = "a"
		},
		"writes were safe at once": func(d *day) {
			d.told[2].State, d.phoneC.Lines = record.Safe, d.phoneA.Lines
			d.calm()
		},
		"a gap is listed": func(d *day) {
			drop(d.export, 1)
			d.export.State, d.export.Plain, d.export.Listed, d.export.Fingerprint = record.Gaps, false, true, "g"
			d.export.Unnamed = []record.Range{{First: position(2), Last: position(2)}}
		},
		"a write came after the stated time": func(d *day) {
			drop(d.export, 2)
			d.export.AsOf, d.export.Fingerprint = 900, "g"
		},
	} {
		d := newDay()
		change(d)
		if broken := d.judge().Broken(); len(broken) > 0 {
			t.Errorf("%s: %v", name, broken)
		}
	}
}
