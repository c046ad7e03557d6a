package rescue_test

import (
	"math/rand/v2"
	"testing"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/rescue/bundle"
)

func TestARescueNamesTheCarriedWritesThatItCannotUnlock(t *testing.T) {
	locked, err := stretch.Stretch{IDs: stretch.Range{Phone: 7, Boot: 1, From: 3, To: 9}}.Lock(stretch.Key{}, rand.NewChaCha8([32]byte{}))
	var pool rescue.Pool
	if err != nil || pool.Add(bundle.Bundle{Carried: []stretch.Stretch{locked, locked}}) != nil {
		t.Fatal("the phone was not taken in")
	}
	history, err := pool.Merge()
	if err != nil || history.Locked.Len() != 7 {
		t.Fatalf("%+v, %v", history, err)
	}
}
