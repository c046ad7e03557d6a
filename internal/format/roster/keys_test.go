package roster_test

import (
	"reflect"
	"strings"
	"testing"

	"lifeboat/internal/format/roster"
)

// CBOR drops both of two fields with one key, and gives no error.
func TestNoTwoKindsOfChangeShareAKey(t *testing.T) {
	owners := map[string]string{}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[roster.Change]()) {
		key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		if owner, taken := owners[key]; taken {
			t.Errorf("%s and %s both have key %q", owner, field.Name, key)
		}
		owners[key] = field.Name
	}
}
