package languages

import (
	"encoding/json"
	"io/fs"
	"path"
	"strings"
	"testing"
)

func readArea(t *testing.T, name string) map[string]string {
	t.Helper()
	var messages map[string]string
	data, err := folders.ReadFile(name)
	if err == nil {
		err = json.Unmarshal(data, &messages)
	}
	if err != nil {
		t.Error(err)
	}
	return messages
}

func TestEveryLanguageHasTheKeysAndValuesOfEnglish(t *testing.T) {
	names, _ := fs.Glob(folders, "*/*.json")
	for _, name := range names {
		area := path.Base(name)
		english, translated := readArea(t, path.Join(English, area)), readArea(t, name)
		for key, message := range english {
			if err := checkTranslation(message, translated[key]); err != nil {
				t.Errorf("%s: %s: %v", name, key, err)
			}
		}
		for _, tag := range Tags() {
			if _, err := fs.Stat(folders, path.Join(tag, area)); err != nil {
				t.Errorf("%s has no translation in %s", name, tag)
			}
		}
		for key := range translated {
			if english[key] == "" || !strings.HasPrefix(key, strings.TrimSuffix(area, "json")) {
				t.Errorf("%s: %s is not in the English file, or does not begin with the file's name", name, key)
			}
		}
	}
}

func TestPluralsFollowTheLanguage(t *testing.T) {
	l := &Language{Tag: "uk", messages: map[string]string{"k": "{n, plural, one {# запис} few {# записи} other {# записів}}"}}
	for n, want := range map[int]string{21: "21 запис", 3: "3 записи", 11: "11 записів"} {
		if got := l.Format("k", map[string]any{"n": n}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if got := l.Format(nameKey, nil); got != "English" {
		t.Errorf("a message that the language lacks came out as %q", got)
	}
}
