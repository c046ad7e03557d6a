package languages

import (
	"errors"
	"fmt"
	"maps"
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

// checkTranslation says why a message cannot stand in for the English one. It must be well formed, and take the
// same values: a warning that left out its drug or its time would mislead.
func checkTranslation(english, translation string) error {
	if strings.TrimSpace(translation) == "" {
		return errors.New("it is empty")
	}
	want, err := valuesOf(english)
	if err != nil {
		return err
	}
	got, err := valuesOf(translation)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(got)) {
		if want[name] == "" {
			return fmt.Errorf("it has {%s}, and the English message has no such value", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(want)) {
		if got[name] == "" {
			return fmt.Errorf("it leaves out {%s}", name)
		}
		if (got[name] == selected) != (want[name] == selected) {
			return fmt.Errorf("it must use {%s} as the English message does", name)
		}
	}
	return nil
}

// valuesOf gives the names of a message's values, and how each is used.
func valuesOf(message string) (map[string]string, error) {
	if strings.Count(message, "{") != strings.Count(message, "}") {
		return nil, errors.New("its braces { and } do not pair up")
	}
	if strings.Contains(message, "'{") || strings.Contains(message, "'}") {
		return nil, errors.New("a straight apostrophe before a brace hides the brace; write ’ instead")
	}
	parsing.Lock()
	defer parsing.Unlock()
	tokens, err := icu.Parse(message, nil)
	if err != nil {
		return nil, fmt.Errorf("it is not in ICU MessageFormat: %s", err.Error()) // the error's text needs the lexer too
	}
	values := map[string]string{}
	return values, collect(tokens, values)
}

func collect(tokens []icu.Token, values map[string]string) error {
	for _, token := range tokens {
		switch token := token.(type) {
		case *icu.PlainArg:
			if values[token.Arg] == "" {
				values[token.Arg] = shown
			}
		case *icu.FunctionArg:
			return fmt.Errorf("{%s, %s} is not supported: use %s or %s", token.Arg, token.Key, counted, selected)
		case *icu.Select:
			values[token.Arg] = token.Type
			if !slices.ContainsFunc(token.Cases, func(c icu.SelectCase) bool { return c.Key == "other" }) {
				return fmt.Errorf("{%s, %s, …} needs a case named other", token.Arg, token.Type)
			}
			for _, c := range token.Cases {
				if err := collect(c.Tokens, values); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
