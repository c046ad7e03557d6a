package codec

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

// misspell makes one slip in a word of at least three bytes.
func misspell(r *rand.Rand, word string) string {
	at := 1 + r.IntN(len(word)-2)
	return []string{
		word[:at+1],
		word[:at] + word[at+1:],
		word[:at] + word[at+1:at+2] + word[at:at+1] + word[at+2:],
		word[:at] + "x" + word[at+1:],
		word[:at] + "e" + word[at:],
		word + "s",
		strings.ToUpper(word),
	}[r.IntN(7)]
}

// hurried misspells a third of the longer words in the entries' notes.
func hurried(entries []event.Entry, seed uint64) []event.Entry {
	r := rand.New(rand.NewPCG(seed, 2))
	for i := range entries {
		if entries[i].Kind != "note" || len(entries[i].Body) == 0 {
			continue
		}
		words := strings.Split(string(entries[i].Body), " ")
		for n, word := range words {
			if n > 0 && len(word) > 3 && r.IntN(3) == 0 {
				words[n] = misspell(r, word)
			}
		}
		entries[i].Body = []byte(strings.Join(words, " "))
	}
	return entries
}

func TestMisspeltNotesComeBack(t *testing.T) {
	for seed := range uint64(40) {
		entries := hurried(sample(seed, 1, 20+int(seed*seed), float64(seed%4)/20), seed)
		if _, bodies := roundTrip(t, entries, Best); seed%4 == 0 && bodies[0] != withFamilies {
			t.Errorf("seed %d: the bodies are in format %d", seed, bodies[0])
		}
	}
}

// The encoder only edits words that are alike, but the editor must manage any pair.
func TestAnyWordCanBeEditedIntoAnyOther(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	words := make([]string, 4000)
	for i := range words {
		for range r.IntN(7) {
			words[i] += []string{"a", "A", "b", "c", " ", "\x00", "é", "É"}[r.IntN(8)]
		}
	}
	var m model
	editAll := func(c coder, target func(i int) string) {
		m.restart(c)
		e := newEditor(&m)
		for i := 1; i < len(words); i++ {
			if got := e.edit(nil, words[i-1], target(i)); m.failed || !bytes.Equal(got, []byte(words[i])) {
				t.Fatalf("%q became %q, not %q", words[i-1], got, words[i])
			}
		}
	}
	editAll(newEncoder(), func(i int) string { return words[i] })
	editAll(newDecoder(m.flush()), func(int) string { return "" })
}

func TestAWordJoinsTheFamilyThatFitsItsNeighbours(t *testing.T) {
	texts := strings.Split(strings.Repeat("new dressing applied|chest drain out|chest drawn in|", 30)+
		"new dr applied|chest dr out|new Dressing applied|new dresisng applied", "|")
	d := draft{words: map[string]int32{}}
	for _, text := range texts {
		d.rows = append(d.rows, -2)
		for word := range strings.FieldsSeq(text) {
			d.rows = append(d.rows, d.number(token{text: " " + word}))
		}
	}
	heads := findHeads(&d, 2)
	for text, want := range map[int]string{1: " drain", 2: " drawn", 90: " dressing", 91: " drain", 92: " dressing", 93: " dressing"} {
		if got := d.tokens[heads[4*text+2]].text; got != want {
			t.Errorf("in %q the head is %q, not %q", texts[text], got, want)
		}
	}
}
