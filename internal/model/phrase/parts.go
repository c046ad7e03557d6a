package phrase

import (
	"iter"
	"strings"
)

// A Message is one code and its values.
type Message struct {
	Code   string
	values string // still encoded
}

// Cut gives the plain text that a phrase begins with, the message after that, and the rest.
// The message has no code if the phrase is all plain text.
func (p Phrase) Cut() (text string, m Message, rest Phrase) {
	text, inside, found := strings.Cut(string(p), opening)
	if !found {
		return text, m, ""
	}
	inside, after := cutOutside(inside, closing)
	m.Code, m.values, _ = strings.Cut(inside, field)
	return text, m, Phrase(after)
}

// Values yields the name and the value of each of a message's values.
func (m Message) Values() iter.Seq2[string, Phrase] {
	return func(yield func(string, Phrase) bool) {
		for rest := m.values; rest != ""; {
			var name, value string
			name, rest, _ = strings.Cut(rest, field)
			value, rest = cutOutside(rest, field)
			if !yield(name, Phrase(value)) {
				return
			}
		}
	}
}

// Value gives the value with a name, or the empty phrase.
func (m Message) Value(name string) Phrase {
	for own, value := range m.Values() {
		if own == name {
			return value
		}
	}
	return ""
}

// cutOutside cuts text at the first of a mark that is not inside a message.
func cutOutside(text, mark string) (before, after string) {
	depth := 0
	for i := 0; i+len(mark) <= len(text); i++ {
		if text[i] != markPrefix[0] {
			continue
		}
		switch found := text[i : i+len(mark)]; {
		case found == mark && depth == 0:
			return text[:i], text[i+len(mark):]
		case found == opening:
			depth++
		case found == closing:
			depth--
		}
	}
	return text, ""
}
