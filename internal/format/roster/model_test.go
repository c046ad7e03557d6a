package roster_test

import (
	"flag"
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"lifeboat/internal/format/roster"
)

// This is a model of the argument in docs/internals/design.md. It visits every state that a small site can reach, and in
// each asks whether any blank server, on hearing any set of the phones, would say whole and leave one out.

var (
	sitePhones = flag.Int("phones", 4, "the size of the modelled site, up to 5")
	siteDeaths = flag.Int("deaths", 1, "how many servers it loses, besides the last")
)

const (
	modelPhones = 5
	maxRecords  = modelPhones + 1
	founding    = modelPhones // any other record is the enrolment of the phone with that number
)

// A copyOf is a roster: bit i stands for the i-th record that any server wrote.
type copyOf uint8

// A phoneSet has a bit for each phone.
type phoneSet uint8

type model struct {
	records  [maxRecords]uint8
	written  uint8
	enrolled uint8
	deaths   uint8
	server   copyOf
	founder  bool
	phones   [modelPhones]copyOf
	done     phoneSet // their enrolments are done, so they may hold records of care
	faulty   phoneSet // they have forgotten something, or have been written off
}

// rules are the design's, or a variant that must be caught.
type rules struct {
	witnesses     func(phones int, proven bool) int
	needsFounding bool
	copyFounds    bool // a restored copy of the first server's disk takes itself for the original
	faults        int
}

func (m *model) read(c copyOf) (lines phoneSet, founded bool) {
	for i, record := range m.records[:m.written] {
		switch {
		case c&(1<<i) == 0:
		case record == founding:
			founded = true
		default:
			lines |= 1 << record
		}
	}
	return lines, founded
}

func (m model) with(record uint8) model {
	m.records[m.written] = record
	m.server |= 1 << m.written
	m.written++
	return m
}

// holders is the phones that are done, and hold a phone's enrolment.
func (m *model) holders(of int) (holders phoneSet) {
	for p, c := range m.phones {
		if lines, _ := m.read(c); lines&(1<<of) != 0 {
			holders |= 1 << p
		}
	}
	return holders & m.done
}

func count(set phoneSet) int { return bits.OnesCount8(uint8(set)) }

// steps visits every state that can follow.
func (m model) steps(r rules, visit func(model, string, int)) {
	lines, founded := m.read(m.server)
	if int(m.enrolled) < *sitePhones && (m.server != 0 || m.founder) {
		next := m.with(m.enrolled)
		next.enrolled++
		visit(next, "the server enrols phone", int(m.enrolled))
	}
	if m.founder && count(lines) >= 3 {
		next := m.with(founding)
		next.founder = false
		visit(next, "the server writes the founding, record", int(m.written))
	}
	for kept := uint8(0); kept <= m.written && int(m.deaths) < *siteDeaths; kept++ {
		next := m
		next.deaths++
		next.server &= 1<<kept - 1
		next.founder = r.copyFounds && m.founder
		visit(next, "the server is replaced, by a disk with records below", int(kept))
	}
	for p := range int(m.enrolled) {
		self := phoneSet(1 << p)
		witnessed := false
		for off := range m.faulty + 1 { // the operator may have written off any of the faulty phones
			earlier := lines &^ (off & m.faulty) & (self - 1)
			witnessed = witnessed || count(m.holders(p)&earlier) >= r.witnesses(count(earlier), founded)
		}
		if m.done&self != 0 || lines&self != 0 && (m.founder || witnessed) {
			next := m
			next.done |= self
			next.server |= m.phones[p]
			next.phones[p] = next.server
			visit(next, "the server welcomes phone", p)
		}
		if count(m.faulty|self) > r.faults {
			continue
		}
		faulty := m
		faulty.faulty |= self
		visit(faulty, "the operator gives up phone", p)
		for kept := range m.written {
			next := faulty
			next.phones[p] &= 1<<kept - 1
			visit(next, "a backup or damage takes the last records of phone", p)
		}
	}
}

// falseWhole finds phones that would have a server say whole, with no exception, and not know of one that is done.
func (m *model) falseWhole(r rules) (heard phoneSet, found bool) {
	for heard = range phoneSet(1 << m.enrolled) {
		var merged copyOf
		for p, c := range m.phones {
			if heard&m.done&(1<<p) != 0 {
				merged |= c
			}
		}
		lines, founded := m.read(merged)
		if (founded || !r.needsFounding && lines != 0) && lines&^heard == 0 && m.done&^lines != 0 {
			return heard, true
		}
		// The founder's own disk needs no founding.
		lines, _ = m.read(merged | m.server)
		if m.founder && lines&^heard == 0 && m.done&^lines != 0 {
			return heard, true
		}
	}
	return 0, false
}

// explore gives the number of states, and the shortest story that ends in a false whole.
func explore(r rules) (states int, story string) {
	type visited struct {
		from  int32
		phone int8
		step  string
	}
	queue := []model{{founder: true}}
	trail := []visited{{from: -1}}
	seen := map[model]bool{queue[0]: true}
	for i := 0; i < len(queue); i++ {
		if heard, found := queue[i].falseWhole(r); found {
			story = fmt.Sprintf("a server hears the phones %05b, and says whole", heard)
			for v := trail[i]; v.from >= 0; v = trail[v.from] {
				story = strings.Join([]string{fmt.Sprint(v.step, " ", v.phone), story}, "\n")
			}
			return len(queue), story
		}
		queue[i].steps(r, func(next model, step string, phone int) {
			if !seen[next] {
				seen[next] = true
				queue = append(queue, next)
				trail = append(trail, visited{int32(i), int8(phone), step})
			}
		})
	}
	return len(queue), ""
}

func TestNoSmallSiteCanReachAFalseWhole(t *testing.T) {
	t.Parallel()
	states, story := explore(rules{witnesses: roster.Witnesses, needsFounding: true, faults: 2})
	t.Logf("%d states", states)
	if story != "" {
		t.Fatal(story)
	}
}

func TestTheModelNeedsEachOfItsRules(t *testing.T) {
	t.Parallel()
	atMost := func(n int) func(int, bool) int {
		return func(phones int, proven bool) int { return min(n, roster.Witnesses(phones, proven)) }
	}
	for name, r := range map[string]rules{
		"no founding":   {witnesses: roster.Witnesses, faults: 2},
		"one witness":   {witnesses: atMost(1), needsFounding: true, faults: 2},
		"two witnesses": {witnesses: atMost(2), needsFounding: true, faults: 2},
		"any short roster lowers the number of witnesses": {
			witnesses: func(phones int, _ bool) int { return roster.Witnesses(phones, true) }, needsFounding: true, faults: 2,
		},
		"a copy of the first disk is believed": {witnesses: roster.Witnesses, needsFounding: true, copyFounds: true, faults: 2},
		"three phones fail":                    {witnesses: roster.Witnesses, needsFounding: true, faults: 3},
	} {
		if states, story := explore(r); story == "" {
			t.Errorf("with %s, none of %d states has a false whole", name, states)
		} else {
			t.Logf("%s, after %d states:\n%s", name, states, story)
		}
	}
}
