package languages

import (
	"encoding/json"
	"os"
	"testing"
)

// The browser's tests put the same list through the app's parser.
func TestATranslationIsTakenOnlyIfTheAppWouldWordItRightly(t *testing.T) {
	var messages []struct {
		English   string
		Good, Bad []string
	}
	file, err := os.ReadFile("../test/translations.json")
	if err != nil || json.Unmarshal(file, &messages) != nil || len(messages) == 0 {
		t.Fatalf("the list cannot be read: %v", err)
	}
	for _, m := range messages {
		for _, translation := range m.Good {
			if err := checkTranslation(m.English, translation); err != nil {
				t.Errorf("%q is refused: %v", translation, err)
			}
		}
		for _, translation := range m.Bad {
			if checkTranslation(m.English, translation) == nil {
				t.Errorf("%q is taken for %q", translation, m.English)
			}
		}
	}
}
