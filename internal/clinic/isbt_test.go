package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/blood"
)

func TestTwoProductsOfADonationThatWasCollectedOnSiteAreTwoUnits(t *testing.T) {
	known := func(string) bool { return true }
	cells, _ := blood.UnitKeyOf("WBB-014", "RC", known)
	plasma, _ := blood.UnitKeyOf("WBB-014", "FFP", known)
	equal(t, "the keys", cells+" "+plasma, "WBB-014-RC WBB-014-FFP")
}

func TestASlipIsRefusedThoughItLandsOnAKnownBag(t *testing.T) {
	everyBag := func(string) bool { return true }
	box := string(blood.CheckCharacter(donation))
	for i := 1; i < len(donation); i++ {
		for digit := byte('0'); digit <= '9'; digit++ {
			number := donation[:i] + string(digit) + donation[i+1:]
			for _, typed := range []string{number + box, number + " 00 " + box, number + "-" + box, number + box + "-E0336V00"} {
				key, err := blood.UnitKeyOf(typed, "E0336V00", everyBag)
				if (err == nil) != (number == donation) || err == nil && key != redCells {
					t.Fatalf("%s gives %q and %v", typed, key, err)
				}
			}
		}
	}
	_, err := blood.UnitKeyOf(donation+"1"+box, "", everyBag)
	equal(t, "a digit that was typed twice is refused", err != nil, true)
}

func TestANumberWithNoCheckCharacterIsWarnedOf(t *testing.T) {
	for typed, warnings := range map[string]int{donation: 1, redCells: 1, donation + "H": 0, "=" + donation + "00": 0, "WBB-014": 0} {
		equal(t, typed, len(blood.Unchecked(typed)), warnings)
	}
}
