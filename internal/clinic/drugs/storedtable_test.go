package drugs_test

import (
	"testing"

	"lifeboat/internal/clinic/drugs"
)

func TestATableThatWasStoredWithCarriageReturnsIsReadAsFarAsItCanBe(t *testing.T) {
	table, err := drugs.ParseTable("# The site's brands\rketamine | a little\rmorphine: Zedorol | 10 mg\r", "")
	if err != nil || !table.SameDrug("Zedorol", "morphine") {
		t.Fatalf("the brand is not known: %v", err)
	}
}
