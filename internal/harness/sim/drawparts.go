package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// vary gives some stories longer pages, pages that are sealed in parts, handover files, a phone that keeps everything, or short days.
// It has dice of its own, so the rest of a seed's story is the same with or without.
func vary(story string, seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 7))}
	lines := slices.Collect(strings.Lines(story))
	phones := settingsOf(parseLine(lines[0])).founders
	if a.IntN(3) == 0 {
		options := fmt.Sprintf(" part=%d%s\n", pick(a, 300, 3000, 6000, 12000), pick(a, "", "", " page=32"))
		lines[0] = strings.TrimSuffix(lines[0], "\n") + options
	}
	insert := func(format string) {
		lines = slices.Insert(lines, 1+a.IntN(len(lines)), fmt.Sprintf(format+"\n", a.IntN(phones)))
	}
	if a.IntN(4) == 0 {
		for range 1 + a.IntN(6) {
			insert("phone_sends_file %d")
		}
	}
	if a.IntN(6) == 0 {
		insert(pick(a, "retention %d keep_all=yes", "retention %d keep_all=yes budget=20000"))
	}
	if a.IntN(6) == 0 { // files that have grown old by the time they are sent
		saved := 1 + a.IntN(len(lines))
		lines = slices.Insert(lines, saved, "phone_saves_file all\n")
		for range 1 + a.IntN(3) {
			lines = slices.Insert(lines, saved+1+a.IntN(len(lines)-saved), fmt.Sprintf("phone_sends_file %d\n", a.IntN(phones)))
		}
	}
	if a.IntN(4) == 0 {
		lines[0] = strings.TrimSuffix(lines[0], "\n") + pick(a, " day=5s\n", " day=15s\n")
	}
	return strings.Join(lines, "")
}
