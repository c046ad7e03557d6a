package phrase_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/model/phrase"
)

func TestJSONHasCodesAndValues(t *testing.T) {
	p := phrase.Join(" ", phrase.Say("doses", "count", 2, "of", phrase.Label("drug", `"a"`)), "", "x")
	got, _ := json.Marshal(p)
	want := `{"phrase":[{"code":"engine.doses","values":{"count":2,"of":{"phrase":[{"code":"engine.drug","values":{"value":"\"a\""}}]}}}," x"]}`
	if string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestUsersTextNeverBecomesAMessage(t *testing.T) {
	forged := string(phrase.Say("allergy.none"))
	for _, typed := range []string{forged, forged[3:], forged[:3], "\ufdd1"} {
		text, m, rest := phrase.Label("note", typed).Cut()
		if _, inner, _ := m.Value("value").Cut(); text != "" || rest != "" || m.Code != "note" || inner.Code != "" {
			t.Errorf("%q broke out of its value", typed)
		}
	}
	const ligature = "\ufdf2" // an Arabic word, whose first two bytes are those of the marks
	if phrase.Plain(ligature) != ligature {
		t.Error("ordinary text was changed")
	}
}

func draw(random *rand.Rand, depth int) (p phrase.Phrase) {
	texts := []string{"", " ", "5 mg", `"\,`, "\ufdd0", "\ufdd2", "دواء"}
	for range random.IntN(4) {
		if depth == 0 || random.IntN(2) == 0 {
			p += phrase.Plain(texts[random.IntN(len(texts))])
		} else {
			p += phrase.Say("code", "a", draw(random, depth-1), "count", random.IntN(9), "b", draw(random, depth-1)) + phrase.Comma
		}
	}
	return p
}

func TestAPhraseSurvivesItsJSON(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		want := draw(random, 3)
		var got phrase.Phrase
		text, err := json.Marshal(want)
		if err = errors.Join(err, json.Unmarshal(text, &got)); err != nil || got != want {
			t.Fatalf("%q came back as %q: %v", want, got, err)
		}
	}
}

func TestARefusalIsFoundInsideAnotherError(t *testing.T) {
	if got := phrase.OfError(fmt.Errorf("joining: %w", phrase.Error("busy"))); got != phrase.Say("busy") {
		t.Errorf("got %q", got)
	}
}
