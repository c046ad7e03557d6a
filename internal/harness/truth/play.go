package truth

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
)

// The views that are judged.
const (
	appBoard     = "app board"
	appChart     = "app chart"
	appPaper     = "summary"
	appFluids    = "fluid balance"
	apiBoard     = "API board"
	apiChart     = "API chart"
	bloodList    = "list of blood"
	dailyReport  = "daily report"
	patientsFile = "patients export"
	fhirFile     = "FHIR export"
)

// A Finding is a wrong answer that was not marked as doubtful.
type Finding struct {
	Seed     uint64
	Turn     Turn
	View     string
	Question string
	Detail   string
}

// Kind is the same for findings that are likely to have one cause.
func (f Finding) Kind() string { return f.View + ": " + f.Question }

func (f Finding) String() string {
	return fmt.Sprintf("seed %d, turn %d: %s: %s", f.Seed, f.Turn, f.Kind(), f.Detail)
}

// A Verdict is the outcome of some stories.
type Verdict struct {
	Stories int
	// Findings has the first of each story that has any.
	Findings []Finding
	// Answers were compared with the truth. Doubted ones differed from it, and were marked.
	Answers, Doubted int
	// Plain stories were typed wholly in the app, with no outage and no slip. ToSort of them needed sorting at the end, and
	// they had so many Alerts open.
	Plain, ToSort, Alerts int
	// Sorted is how many times staff answered To sort.
	Sorted int
}

// Add takes in the verdict on other stories.
func (v *Verdict) Add(other Verdict) {
	v.Stories += other.Stories
	v.Findings = append(v.Findings, other.Findings...)
	v.Answers += other.Answers
	v.Doubted += other.Doubted
	v.Plain += other.Plain
	v.Alerts += other.Alerts
	v.ToSort += other.ToSort
	v.Sorted += other.Sorted
}

// Options change how stories are played.
type Options struct {
	// Log, if set, is told of each write and outage.
	Log io.Writer
	// Respelt has every name typed in capitals, and every amount in Arabic digits.
	Respelt bool
	fault   fault
	alone   bool // no phone reaches a hub, whatever was drawn
}

// A fault is planted by tests. It changes what is written, or what one of the views answers.
type fault func(view string, data []byte) []byte

func (f fault) apply(view string, data []byte) []byte {
	if f == nil {
		return data
	}
	return f(view, data)
}

// A game is some stories being played on one site.
type game struct {
	*site
	Options
	turn    Turn
	stories []*playing
	verdict Verdict
}

// playing is how far one story has got.
type playing struct {
	Story
	waiting  []Act
	recorded []Act
	ids      map[int]event.ID
	written  map[int]write
	judged   int  // how many acts had been recorded when it was last judged with no outage
	mistimed bool // a record has the time of a clock that nothing could put right
	failed   bool
	toSort   bool // when it was last judged
	alerts   int  // at the end
}

// among gives the recorded acts that a chart shows.
func (p *playing) among(c chart) (shown []Act) {
	for _, a := range p.recorded {
		for _, line := range c.Timeline {
			if line.ID == p.ids[a.N] && !line.Missing {
				shown = append(shown, a)
			}
		}
	}
	return shown
}

// judgeEvery is how many turns pass between two looks at every answer. The last turn of each outage has one too.
const judgeEvery = 9

// Play runs stories on one site, under the conditions of the first, and judges every answer.
func Play(t *testing.T, stories []Story, options Options) Verdict {
	g := &game{Options: options, verdict: Verdict{Stories: len(stories)}}
	for _, s := range stories {
		g.stories = append(g.stories, &playing{Story: s, waiting: slices.Clone(s.Acts), ids: map[int]event.ID{}, written: map[int]write{}})
	}
	conditions := ConditionsOf(stories[0].Seed)
	if options.alone {
		for i := range conditions.Outages {
			conditions.Outages[i].Reach = Alone
		}
	}
	warmCodec()
	synctest.Test(t, func(*testing.T) {
		g.site = newSite(conditions)
		defer g.close()
		for g.turn = 0; g.turn <= lastTurn; g.turn++ {
			g.playTurn(conditions)
		}
		g.turn = lastTurn
		g.judgeFiles()
		g.countPlain(conditions)
		g.sortOut()
	})
	return g.verdict
}

func (g *game) countPlain(conditions Conditions) {
	for _, p := range g.stories {
		if !p.Slips && len(conditions.Outages) == 0 && !slices.ContainsFunc(p.Acts, func(a Act) bool { return a.By == Outside }) {
			g.verdict.Plain++
			g.verdict.Alerts += p.alerts
			if p.toSort {
				g.verdict.ToSort++
			}
		}
	}
}

// warmCodec has the codec's shared compressors make their channels, which must not belong to any one synctest bubble.
var warmCodec = sync.OnceFunc(func() {
	large := []*event.Entry{{Event: event.Event{Body: bytes.Repeat([]byte("x"), 1<<17)}}}
	check(codec.DecodeBodies(codec.EncodeBodies(large, codec.Best), large, 1<<20))
})

func (g *game) playTurn(conditions Conditions) {
	g.skipTo(g.turn)
	judged := g.turn%judgeEvery == 0
	for _, o := range conditions.Outages {
		switch g.turn {
		case o.From:
			g.logf("an outage begins: %+v", o)
			g.begin(o)
		case o.Until:
			g.logf("the outage ends")
			g.end(o)
		case (o.From + o.Until) / 2:
			if o.Reach == Split {
				g.logf("the two groups meet")
				g.air.regroup(nil)
				g.inReach = true
			}
		}
		judged = judged || g.turn == o.Until-1
	}
	for _, p := range g.stories {
		p.waiting = slices.DeleteFunc(p.waiting, func(a Act) bool {
			due := a.Typed <= g.turn
			a.Typed = g.turn
			return due && g.record(p, a)
		})
	}
	g.settle()
	if judged {
		g.settle() // an app may go by a list of charts that is up to 20 s old, and still call its board current
		g.judgeScreens()
	}
}

func (g *game) logf(format string, args ...any) {
	if g.Log != nil {
		fmt.Fprintf(g.Log, "turn %2d, %s: %s\n", g.turn, g.turn.Time().Format(clockFace), fmt.Sprintf(format, args...))
	}
}

const clockFace = "2 Jan 15:04"

// Sites draws the stories of some seeds in a row, and groups them by site.
func Sites(first uint64, count int) (sites [][]Story) {
	for seed := first; seed < first+uint64(count); seed++ {
		if seed == first || seed%storiesOnSite == 0 {
			sites = append(sites, nil)
		}
		sites[len(sites)-1] = append(sites[len(sites)-1], Draw(seed))
	}
	return sites
}
