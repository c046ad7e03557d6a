package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// FirstWithHolders is the first seed whose story may have holders. Holders write nothing, so they would thin out the
// earlier stories, among which the tests look for one that catches each rule being turned off.
const FirstWithHolders = 3001

// withHolders makes some phones of one story in six into holders, before anything is written. It has dice of its own, so
// the rest of a seed's story is the same with or without.
func withHolders(story string, seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 52))}
	if seed < FirstWithHolders || a.IntN(6) != 0 {
		return story
	}
	lines := slices.Collect(strings.Lines(story))
	a.phones = settingsOf(parseLine(lines[0])).founders
	for range 1 + a.IntN(1+a.phones/2) {
		a.say("operator_gives_role %d role=holder", a.one())
	}
	a.say("wait 3s")
	return strings.Join(slices.Insert(lines, 1, a.story.String()), "")
}
