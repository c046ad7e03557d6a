// Package judge holds a record against Lifeboat's promises. It takes nothing on the product's word
// but what the product said to a client.
package judge

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"lifeboat/check/record"
)

// promises are numbered as in docs/internals/promises.md.
var promises = [...]string{
	1: "Nothing lost", "Nothing twice", "Nothing reordered", "Nothing hidden", "Care never waits", "One answer", "No strangers",
	"Enough phones, whichever they are", "Proved the same", "A lost phone tells little", "Copied with no server", "Seen with no server",
	"A returning server takes nothing away", "A raid loses minutes", "Pictures cost records nothing",
}

// examples is how many breaches of one claim are printed.
const examples = 5

// A Claim is one testable part of a promise.
type Claim struct {
	Promise int
	Text    string
}

// A Tally is how a claim fared.
type Tally struct {
	Checked  int
	Breaches []string // each once
	listed   map[string]bool
}

// A Verdict is how every claim fared.
type Verdict struct {
	Claims map[Claim]*Tally
	Counts map[string]int // of what was in the record
}

// Judge holds records, in order of time, against every promise.
func Judge(records []record.Record) *Verdict {
	v := &Verdict{Claims: map[Claim]*Tally{}, Counts: map[string]int{}}
	h := gather(records, v)
	for _, rule := range []func(*history, *Verdict){
		judgeFinal, judgeServerDisks, judgePhoneDisks, judgeContent, judgeIdentity,
		judgePositions, judgeFirstStamps, judgeOrder, judgeSeen, judgeStandings, judgeRows, judgeAnswers, judgeCalms, judgeFingerprints,
		judgeTrials, judgeRaids, judgePictures, judgeScreens, judgeAbsences,
	} {
		rule(h, v)
	}
	return v
}

// hold counts one test of a claim, and describes it if it failed.
func (v *Verdict) hold(claim Claim, kept bool, format string, args ...any) {
	tally := v.Claims[claim]
	if tally == nil {
		tally = &Tally{listed: map[string]bool{}}
		v.Claims[claim] = tally
	}
	tally.Checked++
	if kept {
		return
	}
	if breach := fmt.Sprintf(format, args...); !tally.listed[breach] {
		tally.listed[breach] = true
		tally.Breaches = append(tally.Breaches, breach)
	}
}

// Broken lists the claims that failed.
func (v *Verdict) Broken() []Claim {
	return slices.DeleteFunc(v.sorted(), func(c Claim) bool { return len(v.Claims[c].Breaches) == 0 })
}

func (v *Verdict) sorted() []Claim {
	return slices.SortedFunc(maps.Keys(v.Claims), func(a, b Claim) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Text, b.Text))
	})
}

// Print writes the verdict for people to read.
func (v *Verdict) Print(w io.Writer) {
	for _, what := range slices.Sorted(maps.Keys(v.Counts)) {
		fmt.Fprintf(w, "%9d  %s\n", v.Counts[what], what)
	}
	fmt.Fprintf(w, "\n%9s %6s\n", "checked", "broken")
	promise := 0
	for _, claim := range v.sorted() {
		if claim.Promise != promise {
			promise = claim.Promise
			fmt.Fprintf(w, "%18s%d. %s\n", "", promise, promises[promise])
		}
		tally := v.Claims[claim]
		fmt.Fprintf(w, "%9d %6d     %s\n", tally.Checked, len(tally.Breaches), claim.Text)
		for _, breach := range tally.Breaches[:min(examples, len(tally.Breaches))] {
			fmt.Fprintf(w, "%23s%s\n", "! ", breach)
		}
	}
}
