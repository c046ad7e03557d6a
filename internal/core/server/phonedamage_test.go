package server_test

import (
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/storage/store"
)

// A storeThatLostAFile says so, as a folder does when it is opened.
type storeThatLostAFile struct{ store.Store }

const lostFile = "a segment is missing"

func (storeThatLostAFile) Damage() []string { return []string{lostFile} }

func TestAPhoneWarnsOfTheDamageThatItStartsWith(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	p := must(phone.Open(storeThatLostAFile{phones[0].disk.Clone()}, phone.Config{Random: s.random}))
	if warnings := p.Drain(s.now).Warnings; !slices.Contains(warnings, "this phone's store is damaged, so writes that no server had may be lost: "+lostFile) {
		t.Errorf("it warns of %q", warnings)
	}
}
