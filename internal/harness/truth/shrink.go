package truth

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Shrink leaves acts out of a failing story, and has others typed on time, for as long as it fails in the same way.
func Shrink(t *testing.T, s Story, options Options) Story {
	failure := func(s Story) string {
		for _, f := range Play(t, []Story{s}, options).Findings {
			return f.Kind()
		}
		return ""
	}
	kind := failure(s)
	for shrunk := kind != ""; shrunk; {
		shrunk = false
		for _, a := range slices.Backward(s.Acts) {
			for _, simplify := range []func(Story, int) Story{without, typedOnTime} {
				if simpler := simplify(s, a.N); !slices.Equal(simpler.Acts, s.Acts) && failure(simpler) == kind {
					s, shrunk = simpler, true
				}
			}
		}
	}
	return s
}

// without leaves out an act and those that name it. A move stays while later acts are done in its ward.
func without(s Story, n int) Story {
	gone := s.act(n)
	if gone.Verb == Move && slices.ContainsFunc(s.Acts, func(a Act) bool { return a.Stay == gone.Stay && a.Ward != gone.Ward }) &&
		slices.ContainsFunc(s.Acts, func(a Act) bool { return a.Stay == gone.Stay && a.Done > gone.Done }) {
		return s
	}
	s.Acts = slices.DeleteFunc(slices.Clone(s.Acts), func(a Act) bool { return a.N == n || a.Of == n })
	return s
}

func typedOnTime(s Story, n int) Story {
	s.Acts = slices.Clone(s.Acts)
	for i, a := range s.Acts {
		if a.N == n {
			s.Acts[i].Typed = a.Done
		}
	}
	return s
}

// String gives the story as JSON, with one act to a line.
func (s Story) String() string {
	var lines []string
	for _, a := range s.Acts {
		lines = append(lines, string(must(json.Marshal(a))))
	}
	return fmt.Sprintf("{\"seed\":%d,\"slips\":%t,\"acts\":[\n%s\n]}", s.Seed, s.Slips, strings.Join(lines, ",\n"))
}
