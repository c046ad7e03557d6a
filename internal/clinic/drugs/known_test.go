package drugs_test

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/harness/knownbug"
)

func TestATableWhoseLinesEndInCarriageReturnsIsReadOrRefused(t *testing.T) {
	const text = "# The site's brands\nmorphine: Zedorol | 10 mg\n"
	if table, err := drugs.ParseTable(text, ""); err != nil || !table.SameDrug("Zedorol", "morphine") {
		t.Fatalf("with line feeds, the brand is not known: %v", err)
	}
	table, err := drugs.ParseTable(strings.ReplaceAll(text, "\n", "\r"), "")
	knownbug.Expect(t, "Z11", err != nil || table.SameDrug("Zedorol", "morphine"), "the table is taken, and its brand of morphine is not known")
}

func TestOrdinarySpellingsOfAMaximumAreTaken(t *testing.T) {
	for _, maximum := range []string{"60 mg / day", "60 mg/24h", "10\u00a0mg\u00a0IV"} {
		t.Run(maximum, func(t *testing.T) {
			_, err := drugs.ParseTable("morphine | "+maximum, "")
			knownbug.Expect(t, "Z13", err == nil, "it is refused: %v", err)
		})
	}
}
