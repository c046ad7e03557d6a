package archive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A rack is a history of entries that are each on three of 500 charts.
type rack struct{ readings *int }

func (rack) Authors() map[event.PhoneID]string  { return nil }
func (rack) Keyring() (none restricted.Keyring) { return none }

func (rack) SignArchive(hash event.Hash) (cert trust.Cert, signature trust.Signature) {
	copy(signature[:], hash[:])
	return cert, signature
}

func (r rack) Entries(visit func(*event.Entry) error) (err error) {
	*r.readings++
	dice := rand.New(rand.NewPCG(1, 1))
	for seq := uint32(1); seq <= 1000 && err == nil; seq++ {
		e := event.Entry{Position: event.Position{Term: 1, Seq: seq}, Counts: []uint32{1, 1, 1}}
		e.ID, e.Kind, e.Body = event.ID{Phone: 1, Boot: 1, Counter: seq}, "moved", []byte(`{}`)
		for _, n := range dice.Perm(500)[:3] {
			e.Entities = append(e.Entities, event.Entity{Type: fmt.Sprint("t", n%2), Key: fmt.Sprint(n)})
		}
		err = visit(&e)
	}
	return err
}

func TestAnArchiveIsTheSameHoweverFewChartsAreSummedAtOnce(t *testing.T) {
	written := func(most int) (archive []byte, readings int) {
		var out bytes.Buffer
		if err := write(&out, rack{&readings}, "whole", most); err != nil {
			t.Fatal(err)
		}
		return out.Bytes(), readings
	}
	want, once := written(mostSummed)
	got, often := written(40)
	if !bytes.Equal(got, want) || once != 1 || often < 500/40 || often > 2*500/40 {
		t.Errorf("it has %d bytes after %d readings, and %d after %d", len(want), once, len(got), often)
	}
}
