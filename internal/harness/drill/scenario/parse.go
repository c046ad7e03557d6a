package scenario

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

//go:embed default.json
var defaultText []byte

// Default is a small site that loses its server, and takes about two minutes to drill.
func Default() *Scenario { return must(Parse(defaultText)) }

// must is for scenarios that this package wrote itself, which its tests show to be valid.
func must(s *Scenario, err error) *Scenario {
	if err != nil {
		panic(err)
	}
	return s
}

// Load reads a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return s, nil
}

// Parse reads a scenario's JSON. An unknown field is only a warning, as other tools may add their own.
func Parse(text []byte) (*Scenario, error) {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	s := blank()
	if err := json.Unmarshal(text, s); err != nil {
		return nil, explain(text, err)
	}
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	if err := strict.Decode(blank()); err != nil {
		s.Warnings = append(s.Warnings, fmt.Sprintf("ignored: %v", err))
	}
	return s.complete()
}

func (s *Scenario) complete() (*Scenario, error) {
	s.fillDefaults()
	if err := s.check(); err != nil {
		return nil, err
	}
	return s, nil
}

func explain(text []byte, err error) error {
	line := func(offset int64) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }
	if bad, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: not valid JSON: %w", line(bad.Offset), err)
	}
	if bad, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if bad.Field == "" {
			return errors.New("a scenario is one JSON object")
		}
		return fmt.Errorf("line %d: %s cannot be a JSON %s", line(bad.Offset), bad.Field, bad.Value)
	}
	return err
}
