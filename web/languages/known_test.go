package languages

import (
	"testing"

	"lifeboat/internal/harness/knownbug"
)

func TestATranslationThatWouldMisleadIsRefused(t *testing.T) {
	for name, c := range map[string]struct{ english, translation string }{
		"translated cases": {"{value, select, tourniquet {Tourniquet on} other {Task}}", "{value, select, garrot {Garrot posé} other {Tâche}}"},
		"no number":        {"{n, plural, one {# record} other {# records}}", "{n, plural, one {saisie} other {saisies}}"},
		"double braces":    {"Working in {site}", "À {{site}}"},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "Z14", checkTranslation(c.english, c.translation) != nil, "%q is taken for %q", c.translation, c.english)
		})
	}
}
