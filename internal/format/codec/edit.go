package codec

import "strings"

// An edit is one step in turning a head into a variant, from left to right.
type edit uint8

const (
	keep    edit = iota // copy a byte; at the head's end, finish
	drop                // pass over a byte
	stop                // finish here
	recase              // copy a byte in the other case
	swap                // copy two bytes in the other order
	replace             // pass over a byte, and write a letter
	insert              // write a letter
	edits
)

// How many bytes of the head each edit takes, and how many of the variant it gives.
var (
	takes = [edits]int{keep: 1, drop: 1, recase: 1, swap: 2, replace: 1}
	gives = [edits]int{keep: 1, recase: 1, swap: 2, replace: 1, insert: 1}
)

const caseBit = 0x20 // in ASCII, and in the last byte of most Latin and many Greek and Cyrillic letters

// What has happened to a word so far, which predicts the next edit.
const (
	untouched = iota
	restyled  // only in case, or in its first byte, which is often a space
	shortened
	altered
	histories
)

// An editor codes variants as edits of their heads.
type editor struct {
	*model
	inserted speller
	byPlace  [histories][3][9]chances
	byLetter [32]chances
}

// Chances are the odds of each edit, given that it is no earlier one.
type chances [edits - 1]odds

func newEditor(m *model) editor { return editor{model: m, inserted: speller{model: m}} }

// edit codes a variant of head, and appends it to out.
func (e *editor) edit(out []byte, head, target string) []byte {
	from := len(out)
	history := untouched
	last := keep
	for at := 0; e.require(len(out)-from <= maxToken); {
		rest := head[at:]
		var step edit
		var letter uint16
		if !e.decoding {
			wanted := target[len(out)-from:]
			step = nextEdit(rest, wanted)
			if step >= replace {
				letter = uint16(wanted[0])
			}
		}
		step = e.step(e.chances(history, last, at, rest), step)
		if step == stop || step == keep && rest == "" || !e.require(len(rest) >= takes[step]) {
			break
		}
		switch step {
		case keep:
			out = append(out, rest[0])
		case recase:
			out = append(out, rest[0]^caseBit)
		case swap:
			out = append(out, rest[1], rest[0])
		case replace, insert:
			out = append(out, byte(e.inserted.letter(letter)))
		default:
		}
		history = step.after(history, at)
		last = step
		at += takes[step]
	}
	e.spend(2 + (len(head)+len(out)-from)/8)
	return out
}

// chances predicts the edit at a place in a head. People who leave out one letter leave out others, and which ones
// depends on the letter more than on its place.
func (e *editor) chances(history int, last edit, at int, rest string) *chances {
	if history == shortened && rest != "" {
		return &e.byLetter[rest[0]%32]
	}
	place := min(len(rest), 6)
	if at < 2 && rest != "" {
		place = 7 + at
	}
	return &e.byPlace[history][one(last != keep)+one(last == recase)][place]
}

func (e *editor) step(c *chances, wanted edit) (step edit) {
	for step < edits-1 && !e.flag(&c[step], step == wanted) {
		step++
	}
	return step
}

// after is the history once the edit has been made at a place in the head.
func (step edit) after(history, at int) int {
	switch {
	case step == keep:
		return history
	case step == recase || step == drop && at == 0:
		return max(history, restyled)
	case step == drop:
		return shortened
	}
	return altered
}

// nextEdit chooses how to go on, given what is left of a head and of its variant. Only the encoder does that.
func nextEdit(head, wanted string) edit {
	const reach = 3 // how many bytes in a row may be dropped
	switch {
	case head == "" && wanted == "":
		return keep
	case head == "":
		return insert
	case wanted == "":
		return stop
	case head[0] == wanted[0]:
		return keep
	case head[0] == ' ':
		return drop
	case head[0] == wanted[0]^caseBit:
		return recase
	case len(head) == len(wanted) && head[1:] == wanted[1:]:
		return replace
	case len(head) == len(wanted) && head[0] == wanted[1] && head[1] == wanted[0]:
		return swap
	case head == wanted[1:]:
		return insert
	case strings.IndexByte(head[:min(len(head), 1+reach)], wanted[0]) > 0:
		return drop
	}
	return replace
}
