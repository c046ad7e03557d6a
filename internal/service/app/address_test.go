package app

import (
	"slices"
	"testing"
)

func TestATypedAddressOutlastsARestart(t *testing.T) {
	a := newOffline(t)
	ask[any](a, "lookAt", `"127.0.0.1:7001"`)
	ask[any](a, "lookAt", `"127.0.0.1:7002"`)
	a.Close()

	a = openOffline(t, a.records, a.cache)
	if got := a.discover(t.Context()); !slices.Equal(got, []string{"https://127.0.0.1:7002"}) {
		t.Errorf("after a restart it looks at %v", got)
	}
}
