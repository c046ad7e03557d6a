package storetest

import (
	"testing"

	"lifeboat/internal/storage/store/memstore"
)

func TestModelCatchesPlantedFaults(t *testing.T) {
	history := []change{{"a", []byte("1")}, {"a", []byte("2")}, {"b", []byte("3")}, {"c", []byte("4")}, {"b", nil}}
	for name, c := range map[string]struct {
		disk  map[string]string
		legal bool
	}{
		"all kept":             {map[string]string{"a": "2", "c": "4"}, true},
		"unsynced lost":        {map[string]string{"a": "2", "b": "3"}, true},
		"synced put lost":      {map[string]string{"b": "3"}, false},
		"older value is back":  {map[string]string{"a": "1", "b": "3"}, false},
		"delete passed by put": {map[string]string{"a": "2"}, false},
	} {
		st := memstore.New()
		for key, value := range c.disk {
			st.Put(key, []byte(value))
		}
		m := &Model{changes: append([]change(nil), history...), synced: 3}
		if err := m.Recover(st); (err == nil) != c.legal {
			t.Errorf("%s: %v", name, err)
		}
	}
}
