package workload

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
)

//go:embed phrases.txt
var phraseText string

// phrases holds the rules of phrases.txt by name.
var phrases = sync.OnceValue(func() grammar { return parseGrammar(phraseText) })

type grammar map[string]*rule

// A rule is a choice of phrases. Earlier ones are commoner.
type rule struct{ choices [][]piece }

// A piece is literal text, followed by a rule, a number from low to high, or nothing.
type piece struct {
	text      string
	rule      *rule
	low, high int
}

// parseGrammar reads lines of the form "name: phrase | phrase". Lines with the same name add to one rule.
func parseGrammar(text string) grammar {
	g := grammar{}
	for line := range strings.Lines(text) {
		name, choices, ok := strings.Cut(strings.TrimSpace(line), ": ")
		if !ok || strings.HasPrefix(name, "#") {
			continue
		}
		r := g.rule(name)
		for choice := range strings.SplitSeq(choices, " | ") {
			r.choices = append(r.choices, g.pieces(choice))
		}
	}
	return g
}

func (g grammar) rule(name string) *rule {
	if g[name] == nil {
		g[name] = &rule{}
	}
	return g[name]
}

func (g grammar) pieces(phrase string) (out []piece) {
	for part := range strings.SplitSeq(phrase, "}") {
		text, slot, hasSlot := strings.Cut(part, "{")
		p := piece{text: text}
		if _, err := fmt.Sscanf(slot, "%d-%d", &p.low, &p.high); hasSlot && err != nil {
			p.rule = g.rule(slot)
		}
		out = append(out, p)
	}
	return out
}

func (r *rule) expand(out []byte, random *rand.Rand) []byte {
	x := random.Float64()
	for _, p := range r.choices[int(x*(x+1)/2*float64(len(r.choices)))] {
		out = append(out, p.text...)
		if p.rule != nil {
			out = p.rule.expand(out, random)
		} else if p.high > 0 {
			out = strconv.AppendInt(out, int64(p.low+random.IntN(p.high-p.low+1)), 10)
		}
	}
	return out
}
