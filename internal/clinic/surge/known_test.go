package surge_test

import (
	"testing"

	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/harness/knownbug"
)

func TestAListOfBedsIsReadAsMeantOrRefused(t *testing.T) {
	for _, list := range []string{"A: 1 to 20", "A: 20 beds", "A: A-01 - A-20", "A: 1-20 (men)", `"A: 1-19, 20"`} {
		t.Run(list, func(t *testing.T) {
			wards, err := surge.ParseBeds(list)
			knownbug.Expect(t, "Z9", err != nil || wards[0].Name == "A" && len(wards[0].Beds) == 20, "it is read as %v", wards)
		})
	}
}
