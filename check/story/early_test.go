//go:build unix

package story

import "testing"

func TestAnEarlyListIsHeldToEachRowAndToItsMark(t *testing.T) {
	const (
		early = `"early":true,"partial":true,"standing":{"state":"rebuilding"}`
		quiet = `{"key":"quiet","allergies":[{"substance":"latex"}]}`
	)
	for body, right := range map[string]bool{
		early + `,"patients":[` + quiet + `,{"key":"newcomer"}]`:                          true,
		early + `,"patients":[{"key":"newcomer"}]`:                                        false,
		early + `,"patients":[{"key":"quiet"},{"key":"newcomer"}]`:                        false,
		early + `,"patients":[` + quiet + `,{"key":"newcomer"},{"key":"leaver"}]`:         false,
		`"standing":{"state":"rebuilding"},"patients":[` + quiet + `,{"key":"newcomer"}]`: false,
		`"standing":{"state":"whole"},"patients":[` + quiet + `,{"key":"newcomer"}]`:      true,
	} {
		if fault := readList([]byte("{" + body + "}")).fault(earlyLists["board"]); (fault == nil) != right {
			t.Errorf("%s: %v", body, fault)
		}
	}
}
