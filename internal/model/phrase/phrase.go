// Package phrase lets the engine say something to staff without choosing a language.
//
// A Phrase is a row of parts. Each part is either plain text, such as a drug's name, or a message: a code from the
// catalogues, with named values that are phrases themselves. The app's screens put a phrase into the reader's language,
// and the server's API and exports put it into English. It keeps these invariants:
//
//  1. Text that comes in as a Go string stays text. Nothing that a user writes can become a message.
//  2. Two phrases that say the same are equal, and the empty phrase says nothing.
//  3. Any ordinary string is a valid phrase, so a sentence that an earlier release stored still reads as it did.
package phrase

import (
	"errors"
	"fmt"
	"strings"
)

// A Phrase is something to say, in no particular language. It is a string, so that it can be compared, stored and joined with +.
type Phrase string

// A message is written as: opening, its code, then field, name, field and value for each of its values, then closing.
// The three marks are noncharacters, which Unicode sets aside for a program's own use.
const (
	opening = "\ufdd0"
	field   = "\ufdd1"
	closing = "\ufdd2"
	// markPrefix is the two bytes that all the marks begin with.
	markPrefix = "\xef\xb7"
)

// Punctuation differs between languages, so it is made of messages too.
var (
	Comma     = Say("comma")
	Semicolon = Say("semicolon")
	Colon     = Say("colon")
	And       = Say("and")
	Or        = Say("or")
)

const (
	// Area is what a catalogue puts before each code, to make its key.
	Area = "engine."
	// Count names the value of a message that is a whole number, and may choose a plural form.
	Count = "count"
	// CapitalCode is a message that a reader words by rule. See Capital.
	CapitalCode = "capital"
	// TermCode is the other such message. See Term.
	TermCode = "term"
)

var withoutMarks = strings.NewReplacer(opening, "\ufffd", field, "\ufffd", closing, "\ufffd")

// Plain makes a phrase of text that is the same in every language.
func Plain(text string) Phrase {
	if strings.Contains(text, markPrefix) {
		text = withoutMarks.Replace(text)
	}
	return Phrase(text)
}

// of makes a phrase of another phrase, a string or a number.
func of(value any) Phrase {
	switch v := value.(type) {
	case Phrase:
		return v
	case string:
		return Plain(v)
	}
	return Plain(fmt.Sprint(value))
}

// Say makes a message. After its code come the name and then the value of each of its values.
func Say(code string, namesAndValues ...any) Phrase {
	parts := append(make([]string, 0, 16), opening, code)
	for _, item := range namesAndValues {
		parts = append(parts, field, string(of(item)))
	}
	return Phrase(strings.Join(append(parts, closing), ""))
}

// Coded is Say for a code that is data, as in a kind's descriptor. The test of the catalogue finds every other code in the source.
func Coded(code string, namesAndValues ...any) Phrase { return Say(code, namesAndValues...) }

// Label makes a message with one value, which is named "value". It is empty if that value is.
func Label(code string, value any) Phrase {
	if of(value) == "" {
		return ""
	}
	return Say(code, "value", value)
}

// Term marks the value of a field that forms store as a code, such as a triage's category. A catalogue has it under
// term.FIELD.CODE. A value that no catalogue has is shown as it was written.
func Term(fieldName, code string) Phrase {
	return When(code != "", Say(TermCode, "field", fieldName, "value", code))
}

// Capital begins a phrase with a capital letter.
func Capital(p Phrase) Phrase { return Label(CapitalCode, p) }

// Bracketed puts a value in brackets, unless it is empty.
func Bracketed(value any) Phrase {
	if p := of(value); p != "" {
		return "(" + p + ")"
	}
	return ""
}

// When gives a phrase if a condition holds, and otherwise the empty one.
func When(holds bool, p Phrase) Phrase {
	if !holds {
		return ""
	}
	return p
}

// Join joins the parts that are not empty.
func Join(separator Phrase, parts ...any) Phrase { return List(separator, parts) }

// List is Join for the items of a slice.
func List[T any](separator Phrase, items []T) Phrase {
	said := make([]string, 0, 12)
	for _, item := range items {
		if p := of(item); p != "" {
			said = append(said, string(p))
		}
	}
	return Phrase(strings.Join(said, string(separator)))
}

// Said gives the phrases that are not empty. The result is never nil, so its JSON is always a list.
func Said(phrases ...Phrase) []Phrase {
	said := []Phrase{}
	for _, p := range phrases {
		if p != "" {
			said = append(said, p)
		}
	}
	return said
}

// Error makes a refusal that staff will read. Its arguments are those of Say.
func Error(code string, namesAndValues ...any) error { return refusal(Say(code, namesAndValues...)) }

type refusal Phrase

// Error gives the code and the values as JSON, which is how a refusal reaches the app's screens.
func (r refusal) Error() string {
	text, _ := Phrase(r).MarshalJSON() // which cannot fail
	return string(text)
}

// OfError gives what a refusal says. Any other error is a fault in the program or the device, and is given as its own text.
func OfError(err error) Phrase {
	if r, refused := errors.AsType[refusal](err); refused {
		return Phrase(r)
	}
	return Plain(err.Error())
}

// IsRefusal reports whether an error was made by Error.
func IsRefusal(err error) bool { return errors.As(err, new(refusal)) }
