package run_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

func TestAnEncryptedPageShowsOnlyItsShapeAndComesBackExactly(t *testing.T) {
	secret, err := trust.NewSecret(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	term := event.NewTerm(1, 1).WithPageSize(64)
	var entries []event.Entry
	for i, text := range []string{"secret", "secret", strings.Repeat("x", run.LargeBody)} {
		n := uint32(i + 1)
		entries = append(entries, event.Entry{
			Event:    event.Event{ID: event.ID{Phone: 1, Counter: n}, Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "secret"}}, Body: fmt.Appendf(nil, `{"text":%q}`, text)},
			Position: event.Position{Term: term, Seq: n}, Counts: []uint32{n}, Essential: i == 0,
		})
	}
	page := run.Signer{Term: term, Secret: secret, HoldsApart: true}.Seal(entries, run.Page, codec.Quick)
	key := run.Key{1}
	encrypted := key.Encrypt(page)

	if _, err := encrypted.Open(); err == nil || bytes.Contains(pack.Encode(encrypted), []byte("secret")) {
		t.Error("it can be read without the key")
	}
	if encrypted.CheckParts() == nil || encrypted.Checkable().CheckParts() != nil {
		t.Error("only the parts that are not encrypted should match the seal")
	}
	for place, data := range encrypted.Data[:3] {
		for i := range data {
			damaged := encrypted
			damaged.Data[place] = slices.Clone(data)
			if damaged.Data[place][i] ^= 1; damaged.Checkable().CheckParts() == nil {
				t.Fatalf("a phone would not notice damage to byte %d of part %d", i, place)
			}
		}
	}
	if encrypted.Parts() != page.Parts() || !slices.Equal(encrypted.Omitted(), []uint16{2}) {
		t.Errorf("it has the parts %b, and omits %v", encrypted.Parts(), encrypted.Omitted())
	}
	if !reflect.DeepEqual(key.Decrypt(encrypted), page) || !reflect.DeepEqual(run.Key{2}.Decrypt(encrypted), encrypted) {
		t.Error("its own key, and no other, should give the page back")
	}
}
