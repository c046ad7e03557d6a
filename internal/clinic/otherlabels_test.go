package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

// cautioned receives red cells, transfuses under another label, and reports whether the bag then has a caution.
func cautioned(t *testing.T, used string, received ...string) bool {
	s := clinictest.New()
	write := func(label, keys, kind, body string) {
		s.Write(0, keys, kind, "%s", body)
		s.Entries[len(s.Entries)-1].Entities[0].Key = label
	}
	for _, label := range received {
		write(label, "G", "blood_receive", `{"group":"O+","product":"red_cells"}`)
	}
	write(used, "G P", "transfusion", `{}`)
	u, err := site(s).Blood().Unit(received[0])
	equal(t, "the error", err, nil)
	return len(u.Cautions(s.Now.UnixMilli())) > 0
}

func TestABagThatWasUsedWithOrWithoutACodeHasACaution(t *testing.T) {
	equal(t, "with the code left out", cautioned(t, "WBB-014", "WBB-014-RC"), true)
	equal(t, "with a code added", cautioned(t, "wbb 014 rc", "WBB-014"), true)
	equal(t, "with a code added to a dated number", cautioned(t, "2027-014-RBC", "2027-014"), true)
	equal(t, "with another product's code", cautioned(t, "WBB-014-FFP", "WBB-014"), false)
	equal(t, "with the label of another bag", cautioned(t, "WBB-014-RC", "WBB-014", "WBB-014-RC"), false)
}
