package handover

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

var site = trust.Key{1}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fileOf makes a file of two records and the end, and gives where each of the three starts.
func fileOf(key *ecdh.PrivateKey, named trust.Key, signer trust.Secret) (file []byte, starts []int) {
	var out bytes.Buffer
	s, preamble := newSealer(&out, site, audience{keys: [][32]byte{[32]byte(key.PublicKey().Bytes())}})
	head := Head{Phone: named}
	head.Signature = signer.Sign(trust.ForHandover, head.message(preamble))
	s.put(head)
	for _, record := range []Record{{Writes: []event.Event{{Kind: "a"}}}, {Writes: []event.Event{{Kind: "b"}}}, {End: &End{}}} {
		starts = append(starts, out.Len())
		s.put(record)
	}
	return out.Bytes(), starts
}

func readAll(file []byte, key *ecdh.PrivateKey) error {
	r, err := Open(bytes.NewReader(file), site, func(l Lock) (FileKey, error) {
		return l.Unlock([]*ecdh.PrivateKey{key}, must(trust.NewSecret(rand.Reader)))
	})
	if err != nil {
		return err
	}
	return r.Each(func(Record) error { return nil })
}

func TestAnyChangeToAFileIsRefused(t *testing.T) {
	key := must(ecdh.X25519().GenerateKey(rand.Reader))
	phone := must(trust.NewSecret(rand.Reader))
	file, at := fileOf(key, phone.Key(), phone)
	if err := readAll(file, key); err != nil {
		t.Fatal(err)
	}
	for i := range file {
		flipped := slices.Clone(file)
		flipped[i] ^= 0x40
		if readAll(flipped, key) == nil || readAll(file[:i], key) == nil {
			t.Errorf("a file that was changed or cut at byte %d was read", i)
		}
	}
	before, first, second, end := file[:at[0]], file[at[0]:at[1]], file[at[1]:at[2]], file[at[2]:]
	for name, changed := range map[string][]byte{
		"dropped": slices.Concat(before, second, end),
		"doubled": slices.Concat(before, first, first, second, end),
		"swapped": slices.Concat(before, second, first, end),
	} {
		if err := readAll(changed, key); !errors.Is(err, ErrDamaged) {
			t.Errorf("with a record %s: %v", name, err)
		}
	}
}

func TestOnlyTheNamedPhoneCanMakeAFileAndOnlyTheSiteCanReadIt(t *testing.T) {
	key := must(ecdh.X25519().GenerateKey(rand.Reader))
	phone := must(trust.NewSecret(rand.Reader))
	forged, _ := fileOf(key, phone.Key(), must(trust.NewSecret(rand.Reader)))
	if err := readAll(forged, key); !errors.Is(err, ErrUnsigned) {
		t.Errorf("another's signature: %v", err)
	}
	file, _ := fileOf(key, phone.Key(), phone)
	if readAll(file, must(ecdh.X25519().GenerateKey(rand.Reader))) == nil {
		t.Error("another key read the file")
	}
}

// A head is signed as its release encoded it, and a checkpoint had one field fewer up to 0.8.0.
func TestAFileOfAnEarlierReleaseIsRead(t *testing.T) {
	key, phone := must(ecdh.X25519().GenerateKey(rand.Reader)), must(trust.NewSecret(rand.Reader))
	c := checkpoint.Checkpoint{Events: 7}
	old := []any{c.Site, c.Server, c.Name, c.Time, c.Covers, c.Events, c.Fingerprint, c.Signature}
	head := []any{phone.Key(), 0, nil, []any{[]any{old, []byte{}, trust.Signature{}}}, trust.Signature{}}
	var out bytes.Buffer
	s, preamble := newSealer(&out, site, audience{keys: [][32]byte{[32]byte(key.PublicKey().Bytes())}})
	head[len(head)-1] = phone.Sign(trust.ForHandover, pack.Encode([]any{preamble, head}))
	s.put(head)
	s.put(Record{End: &End{}})
	if err := readAll(out.Bytes(), key); err != nil {
		t.Error(err)
	}
}
