package roster_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A site is a roster of three terms, with the piece that each change made.
type site struct {
	key    trust.Key
	full   *roster.Roster
	pieces []roster.Piece
}

func enrol(n byte) roster.Change {
	return roster.Change{Enrol: &roster.Enrolment{Key: trust.Key{n}, Name: fmt.Sprint("phone-", n)}}
}

func newSite(tb testing.TB, seed byte) site {
	tb.Helper()
	random := rand.NewChaCha8([32]byte{seed})
	root, _ := trust.NewSecret(random)
	s := site{key: root.Key(), full: roster.Load(memstore.New(), root.Key())}
	second := roster.IDOf(trust.Key{2})
	for i, changes := range [][]roster.Change{
		{enrol(1), enrol(2), enrol(3), {Address: "https://a"}},
		{{WriteOff: &roster.WriteOff{Line: second}}, {Clone: &roster.Clone{Phone: second, Boot: 5}}, enrol(4)},
		{{WriteOff: &roster.WriteOff{Line: second, Undo: true}}, {Revoke: roster.IDOf(trust.Key{1})}},
	} {
		id, _ := trust.NewServer(root, "site", 0, random)
		for _, c := range slices.Insert(changes, 0, roster.Change{Open: &roster.Opening{Cert: id.Cert}}) {
			before := s.full.Vector()
			if err := s.full.Append(event.NewTerm(uint32(i+1), 8), id.Secret, c); err != nil {
				tb.Fatal(err)
			}
			s.pieces = append(s.pieces, s.full.Beyond(before)...)
		}
	}
	return s
}

// mustBeTrue fails if a store, once loaded, holds a record that the site never signed.
func (s site) mustBeTrue(t *testing.T, st *memstore.Store) {
	t.Helper()
	r := roster.Load(st, s.key)
	if err := r.Merge(s.pieces); err != nil || !reflect.DeepEqual(r.Beyond(nil), s.full.Beyond(nil)) {
		t.Fatalf("the roster differs from the site's: %v, %v", r.Members(), err)
	}
}

func TestAnyOrderOfArrivalGivesOneRoster(t *testing.T) {
	s := newSite(t, 1)
	for seed := range uint64(20) {
		st, random := memstore.New(), rand.New(rand.NewPCG(seed, 0))
		r := roster.Load(st, s.key)
		for r.Vector().Len() < len(s.pieces) {
			_ = r.Merge([]roster.Piece{s.pieces[random.IntN(len(s.pieces))]}) // one that comes too early is refused
		}
		for _, got := range []*roster.Roster{r, roster.Load(st, s.key)} {
			if !reflect.DeepEqual(got.Members(), s.full.Members()) || got.Highest() != s.full.Highest() {
				t.Fatalf("seed %d: %v, want %v", seed, got.Members(), s.full.Members())
			}
		}
	}
}

func TestAnotherSitesRosterIsRefused(t *testing.T) {
	r := roster.Load(memstore.New(), newSite(t, 1).key)
	if err := r.Merge(newSite(t, 2).full.Beyond(nil)); err == nil || r.Highest() != 0 {
		t.Fatalf("took in term %s, %v", r.Highest(), err)
	}
}

func TestAForgedCertificateIsRefusedEachTimeAndAfterTheTrueOne(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	root, _ := trust.NewSecret(random)
	id, _ := trust.NewServer(root, "site", 0, random)
	forged := id.Cert
	forged.Signature[0] ^= 1
	signer, taker := roster.Load(memstore.New(), root.Key()), roster.Load(memstore.New(), root.Key())
	for i, cert := range []trust.Cert{forged, forged, id.Cert, id.Cert, forged} {
		before := signer.Vector()
		if err := signer.Append(event.NewTerm(uint32(i+1), 8), id.Secret, roster.Change{Open: &roster.Opening{Cert: cert}}); err != nil {
			t.Fatal(err)
		}
		if err := taker.Merge(signer.Beyond(before)); (err == nil) != (cert == id.Cert) {
			t.Errorf("term %d gave %v", i+1, err)
		}
	}
}

// A piece may repeat records that are already held. Its signature says nothing about those copies.
func TestForgeryAmongRepeatedRecordsIsNotStored(t *testing.T) {
	s, st := newSite(t, 1), memstore.New()
	forged := s.full.Beyond(nil)[0]
	forged.Records = slices.Clone(forged.Records)
	forged.Records[1] = pack.Encode(enrol(66))
	_ = roster.Load(st, s.key).Merge([]roster.Piece{s.pieces[0], s.pieces[1], forged})
	s.mustBeTrue(t, st)
}

func FuzzMerge(f *testing.F) {
	s := newSite(f, 1)
	f.Add(pack.Encode(s.full.Beyond(nil)))
	f.Add(pack.Encode(s.pieces[:3]))
	f.Fuzz(func(t *testing.T, data []byte) {
		var pieces []roster.Piece
		if pack.Decode(data, &pieces) != nil {
			return
		}
		st := memstore.New()
		_ = roster.Load(st, s.key).Merge(pieces)
		s.mustBeTrue(t, st)
	})
}
