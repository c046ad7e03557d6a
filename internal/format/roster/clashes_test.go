package roster_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A dated change has the time that its server gives it, which is zero if no two clocks agree.
type dated struct {
	at int64
	roster.Change
}

// apart has two servers start from the same records and each add its own. It gives the roster once they have met, and checks
// that the order of arrival makes no difference.
func apart(t *testing.T, before []dated, older, newer dated) *roster.Roster {
	t.Helper()
	random := rand.NewChaCha8([32]byte{})
	root, _ := trust.NewSecret(random)
	lead := func(number uint32, known []roster.Piece, changes ...dated) []roster.Piece {
		id, _ := trust.NewServer(root, "site", 0, random)
		r := roster.Load(memstore.New(), root.Key())
		if err := r.Merge(known); err != nil {
			t.Fatal(err)
		}
		for _, c := range slices.Insert(changes, 0, dated{Change: roster.Change{Open: &roster.Opening{Cert: id.Cert}}}) {
			if err := r.Append(event.NewTerm(number, 8), id.Secret, r.Dated(c.Change, c.at)); err != nil {
				t.Fatal(err)
			}
		}
		return r.Beyond(nil)
	}
	shared := lead(1, nil, before...)
	one, other := lead(2, shared, older), lead(3, shared, newer)
	first, second := roster.Load(memstore.New(), root.Key()), roster.Load(memstore.New(), root.Key())
	if first.Merge(slices.Concat(one, other)) != nil || second.Merge(slices.Concat(other, one)) != nil {
		t.Fatal("the logs do not merge")
	}
	if len(first.Clashes()) != len(second.Clashes()) || first.CountActs() != second.CountActs() {
		t.Fatalf("one order gives %v, and the other %v", first.Clashes(), second.Clashes())
	}
	return first
}

func TestTheSaferActStandsIfTheClocksCannotTell(t *testing.T) {
	phone := roster.IDOf(trust.Key{1})
	role := func(role roster.Role) roster.Change {
		return roster.Change{Role: &roster.RoleChange{Phone: phone, Role: role}}
	}
	off := func(undo bool) roster.Change {
		return roster.Change{WriteOff: &roster.WriteOff{Line: phone, Undo: undo}}
	}
	for _, times := range [][2]int64{{0, 0}, {0, 9}, {5, 0}, {5, 5}} {
		r := apart(t, []dated{{1, enrol(1)}}, dated{times[0], role(roster.RoleHolder)}, dated{times[1], role(roster.RoleCarer)})
		if m, _ := r.Member(phone); m.Role != roster.RoleHolder || len(r.Clashes()) != 1 {
			t.Errorf("at %v the role is %s, with clashes %v", times, m.Role, r.Clashes())
		}
		r = apart(t, []dated{{1, enrol(1)}}, dated{times[0], off(true)}, dated{times[1], off(false)})
		if m, _ := r.Member(phone); m.WrittenOff || len(r.Clashes()) != 1 {
			t.Errorf("at %v the phone is not awaited, or the clashes are %v", times, r.Clashes())
		}
	}
}

func TestCarersActsThatCross(t *testing.T) {
	pin := func(n byte) []roster.Carer { return []roster.Carer{{Name: "Amina", PINHash: [16]byte{n}}} }
	var (
		removal  = roster.Change{Carers: []roster.Carer{{Name: "amina", Removed: true}}}
		newPIN   = roster.Change{Carers: pin(2), OnlyPINs: true}
		relisted = roster.Change{Relisted: []string{"Amina"}}
	)
	for name, c := range map[string]struct {
		earlier, later roster.Change
		pin            byte // zero if she is removed
		clashes        int
	}{
		"a new PIN brings nobody back":          {removal, newPIN, 0, 1},
		"a removal ends a new PIN":              {newPIN, removal, 0, 1},
		"listing her again keeps the newer PIN": {newPIN, relisted, 2, 0},
		"listing her again is what was asked":   {removal, relisted, 1, 1},
		"two removals agree":                    {removal, removal, 0, 0},
		"the later PIN is the one that works":   {newPIN, roster.Change{Carers: pin(3), OnlyPINs: true}, 3, 1},
	} {
		earlier, later := dated{5, c.earlier}, dated{9, c.later}
		for _, terms := range [][2]dated{{earlier, later}, {later, earlier}} {
			r := apart(t, []dated{{1, roster.Change{Carers: pin(1)}}}, terms[0], terms[1])
			if carer, _ := r.Carer("Amina"); carer.PINHash[0] != c.pin || len(r.Clashes()) != c.clashes {
				t.Errorf("%s: her PIN is %d, with %d clashes", name, carer.PINHash[0], len(r.Clashes()))
			}
		}
	}
}

func TestAnEarlierWriteOffOfGapsDoesNotUndoALaterUndoing(t *testing.T) {
	gap := func(from, to uint32, undo bool) roster.Change {
		return roster.Change{WriteOff: &roster.WriteOff{Gap: event.Spans{{Term: 1, From: from, To: to}}, Undo: undo}}
	}
	r := apart(t, []dated{{1, gap(1, 4, false)}}, dated{9, gap(1, 4, true)}, dated{5, gap(3, 6, false)})
	if want := (event.Spans{{Term: 1, From: 5, To: 6}}); !slices.Equal(r.WrittenOff(), want) || len(r.Clashes()) != 1 {
		t.Errorf("%v is written off, with clashes %v", r.WrittenOff(), r.Clashes())
	}
}

func TestARevocationBindsAnEnrolmentUnlessThatIsSurelyLater(t *testing.T) {
	const revoked = 1_000_000
	revocation := dated{revoked, roster.Change{Revoke: 7, Asked: &roster.Asked{Name: "phone-1"}}}
	for _, c := range []struct {
		enrolled          int64
		inNewerTerm, want bool
	}{
		{revoked - 1, true, true}, {0, true, true}, {revoked + 1, true, false},
		{revoked - 1, false, true}, {revoked + 60_000, false, true}, {revoked + 600_000, false, false},
	} {
		older, newer := dated{c.enrolled, enrol(1)}, revocation
		if c.inNewerTerm {
			older, newer = newer, older
		}
		if m, _ := apart(t, nil, older, newer).Member(roster.IDOf(trust.Key{1})); m.Revoked != c.want {
			t.Errorf("%+v: revoked is %t", c, m.Revoked)
		}
	}
}

func TestNamesThatLookTheSameAreOneCarers(t *testing.T) {
	for _, names := range [][2]string{
		{"أمينة يوسف", "\u200fأمينة يوسف\u200f"}, {"Amina Yusuf", "Ami\u200bna \u2060 Yusuf"}, {"José", "Jose\u0301"},
		{"Amina", "Amina\ufe0f"}, {"Amina", "A\u00admina\u3164"}, {"ليلى", "ﻟﻴﻠﻰ"},
	} {
		if roster.CarerKey(names[0]) != roster.CarerKey(names[1]) {
			t.Errorf("%+q and %+q are two carers", names[0], names[1])
		}
	}
	if roster.CarerKey("José") == roster.CarerKey("Jose") {
		t.Error("an accent can be seen, and was dropped")
	}
}
