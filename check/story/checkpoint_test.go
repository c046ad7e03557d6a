//go:build unix

package story

import (
	"encoding/json"
	"testing"

	"lifeboat/check/client"
)

func TestOnlyAMatchOrAListedExceptionBearsOutACheckpoint(t *testing.T) {
	for text, want := range map[string]bool{
		`{"events":9,"checkpoint":{"verdict":"matches","events":9}}`:                                   true,
		`{"events":9,"checkpoint":{"verdict":"excepted","events":9},"except":["checkpoint X, which"]}`: true,
		`{"events":9,"checkpoint":{"verdict":"excepted","events":9}}`:                                  false,
		`{"events":9,"checkpoint":{"verdict":"differs","events":9},"except":["checkpoint X, which"]}`:  false,
		`{"events":9,"checkpoint":{"verdict":"matches","events":10}}`:                                  false,
		`{"events":9,"checkpoint":null}`:                                                               false,
	} {
		var status client.Status
		if err := json.Unmarshal([]byte(text), &status); err != nil {
			t.Fatal(err)
		}
		if err := bearsOutCheckpoint(status); (err == nil) != want {
			t.Errorf("%s: %v", text, err)
		}
	}
}
