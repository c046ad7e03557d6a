package languages

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	icu "github.com/kaptinlin/messageformat-go/v1"
)

// The ways in which a message can use a value.
const (
	shown    = "shown"
	counted  = "plural"
	selected = "select"
)

// otherwise names the case for any value that has none of its own.
const otherwise = "other"

var (
	pluralCase = regexp.MustCompile(`^(zero|one|two|few|many|other|=\d+)$`)
	// exactCase is one whose words can stand for its number, as in "one record".
	exactCase = regexp.MustCompile(`^(zero|one|two|=\d+)$`)
)

// A template is a message that has been parsed.
type template struct {
	tokens []icu.Token
	uses   map[string]string   // how each value is used
	cases  map[string][]string // of each value that is selected by
}

// checkTranslation says why a message cannot stand in for the English one. It must be well formed, and in each case show the
// same values: a warning that left out its drug or its time would mislead.
func checkTranslation(english, translation string) error {
	if strings.TrimSpace(translation) == "" {
		return errors.New("it is empty")
	}
	want, err := templateOf(english)
	if err != nil {
		return err
	}
	got, err := templateOf(translation)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(got.uses)) {
		if want.uses[name] == "" {
			return fmt.Errorf("it has {%s}, and the English message has no such value", name)
		}
	}
	choices := []choice{{}}
	for _, name := range slices.Sorted(maps.Keys(want.uses)) {
		switch {
		case got.uses[name] == "":
			return fmt.Errorf("it leaves out {%s}", name)
		case (got.uses[name] == selected) != (want.uses[name] == selected):
			return fmt.Errorf("it must use {%s} as the English message does", name)
		case !slices.Equal(got.cases[name], want.cases[name]):
			return fmt.Errorf("the cases of {%s} must keep their English names: %s", name, strings.Join(want.cases[name], ", "))
		}
		for _, key := range want.cases[name] {
			choices = append(choices, choice{name, key})
		}
	}
	for _, c := range choices {
		for _, name := range slices.Sorted(maps.Keys(want.uses)) {
			if c.shows(want.tokens, name, "") && !c.shows(got.tokens, name, "") {
				return fmt.Errorf("one of its cases leaves out {%s}; in a plural, # shows the number", name)
			}
		}
	}
	return nil
}

// A choice is one case of one value that is selected by. Any other such value takes its case named other.
type choice struct{ value, key string }

// shows reports whether some tokens always show a value. They are in the cases of a plural, if one is named.
func (c choice) shows(tokens []icu.Token, name, plural string) bool {
	return slices.ContainsFunc(tokens, func(token icu.Token) bool {
		switch token := token.(type) {
		case *icu.PlainArg:
			return token.Arg == name
		case *icu.Octothorpe:
			return plural == name
		case *icu.Select:
			if token.Type == selected {
				return c.shows(c.among(token), name, "") // the app takes # in a select for itself
			}
			return !slices.ContainsFunc(token.Cases, func(one icu.SelectCase) bool {
				return !c.shows(one.Tokens, name, token.Arg) && (token.Arg != name || !exactCase.MatchString(one.Key))
			})
		}
		return false
	})
}

func (c choice) among(token *icu.Select) (tokens []icu.Token) {
	for _, one := range token.Cases {
		if token.Arg == c.value && one.Key == c.key {
			return one.Tokens
		}
		if one.Key == otherwise {
			tokens = one.Tokens
		}
	}
	return tokens
}

func templateOf(message string) (t template, err error) {
	if strings.Count(message, "{") != strings.Count(message, "}") {
		return t, errors.New("its braces { and } do not pair up")
	}
	if strings.Contains(message, "'{") || strings.Contains(message, "'}") || strings.Contains(message, "'#") {
		return t, errors.New("a straight apostrophe before a brace hides the brace, as it does a #; write ’ instead")
	}
	parsing.Lock()
	defer parsing.Unlock()
	t = template{uses: map[string]string{}, cases: map[string][]string{}}
	if t.tokens, err = icu.Parse(message, nil); err != nil {
		return t, fmt.Errorf("it is not in ICU MessageFormat: %s", err.Error()) // the error's text needs the lexer too
	}
	return t, cmp.Or(t.collect(t.tokens), checkSyntax(message))
}

func (t template) collect(tokens []icu.Token) error {
	for _, token := range tokens {
		switch token := token.(type) {
		case *icu.PlainArg:
			t.uses[token.Arg] = cmp.Or(t.uses[token.Arg], shown)
		case *icu.FunctionArg:
			return fmt.Errorf("{%s, %s} is not supported: use %s or %s", token.Arg, token.Key, counted, selected)
		case *icu.Select:
			err := t.noteCases(token)
			for _, c := range token.Cases {
				err = cmp.Or(err, t.collect(c.Tokens))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (t template) noteCases(token *icu.Select) error {
	var keys []string
	for _, c := range token.Cases {
		switch {
		case slices.Contains(keys, c.Key):
			return fmt.Errorf("{%s, %s, …} has the case %s twice", token.Arg, token.Type, c.Key)
		case token.Type != selected && !pluralCase.MatchString(c.Key):
			return fmt.Errorf("a plural has no case %s; its cases are named zero, one, two, few, many and other", c.Key)
		}
		keys = append(keys, c.Key)
	}
	switch {
	case !slices.Contains(keys, otherwise):
		return fmt.Errorf("{%s, %s, …} needs a case named other", token.Arg, token.Type)
	case token.PluralOffset != nil:
		return errors.New("an offset would change the number")
	case token.Type == selected:
		t.cases[token.Arg] = slices.Compact(slices.Sorted(slices.Values(append(keys, t.cases[token.Arg]...))))
	}
	t.uses[token.Arg] = token.Type
	return nil
}
