package diskstore

import (
	"maps"
	"os"
	"testing"

	"lifeboat/internal/storage/store/memstore"
)

func TestAnOverlayChangesNothingBeneathItAndLeavesNoFile(t *testing.T) {
	beneath := memstore.NewFileCache()
	for _, name := range []string{"kept", "replaced", "deleted"} {
		must(t, putText(beneath, name, "old"))
	}
	before := beneath.List()
	o := NewOverlay(beneath)
	o.Delete("deleted")
	must(t, putText(o, "replaced", "newer"))
	for name, want := range map[string]string{"kept": "old", "replaced": "new", "deleted": ""} {
		if got, err := o.Read(name, 0, 3); string(got) != want {
			t.Errorf("%s reads as %q: %v", name, got, err)
		}
	}
	if !maps.Equal(o.List(), map[string]int{"kept": 3, "replaced": 5}) || !maps.Equal(beneath.List(), before) {
		t.Errorf("it lists %v over %v", o.List(), beneath.List())
	}
	must(t, o.Close())
	if _, err := os.Stat(o.own.dir); err == nil {
		t.Error("its folder is left")
	}
}
