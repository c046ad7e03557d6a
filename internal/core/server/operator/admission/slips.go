package admission

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/names"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	invitePrefix     = "si"
	generationPrefix = "sg"
	momentPrefix     = "sm"
	rolePrefix       = "sR"
	// MaxNameBytes is the most in a phone's name, and in a ward's.
	MaxNameBytes = 64
)

// An invite is the stored form of an invitation.
type invite struct {
	_          struct{} `cbor:",toarray"`
	Name, Ward string
	Override   bool
	UsedBy     event.PhoneID
}

// A slip is an invitation that this server made.
type slip struct {
	invite
	id roster.SlipID
	// generation is that of its name when it was made. The slip dies when a phone joins under the name or is revoked,
	// or a newer slip is made, whichever server saw to that.
	generation int
	moment     roster.Moment // zero if an earlier release made it
	role       roster.Role
}

// A Slip is an invitation that can still be used.
type Slip struct {
	Name     string      `json:"name"`
	Ward     string      `json:"ward"`
	Override bool        `json:"override"`
	Role     roster.Role `json:"role"`
}

// Slips are the invitations that one server has made. Only its own store has them.
type Slips struct {
	store  store.Store
	roster *roster.Roster
	random io.Reader
	made   map[roster.SlipID]*slip // nil until they are first needed
}

// NewSlips does not read the store yet.
func NewSlips(st store.Store, r *roster.Roster, random io.Reader) *Slips {
	return &Slips{store: st, roster: r, random: random}
}

// slipID hides the token, so that a copy of the server's folder holds no usable invitation.
func slipID(token wire.Token) roster.SlipID {
	sum := sha256.Sum256(append([]byte{'I'}, token[:]...))
	return roster.SlipID(sum[:len(roster.SlipID{})])
}

// load reads the slips once. One that is damaged is no slip.
func (b *Slips) load() error {
	if b.made != nil {
		return nil
	}
	slips := map[roster.SlipID]*slip{}
	for key := range b.store.List() {
		id, isSlip := strings.CutPrefix(key, invitePrefix)
		if !isSlip || len(id) != len(roster.SlipID{}) {
			continue
		}
		found := &slip{id: roster.SlipID([]byte(id))}
		err := pack.Load(b.store, key, &found.invite)
		errGeneration := pack.Load(b.store, generationPrefix+id, &found.generation) // none is stored for a new name
		errMoment := pack.Load(b.store, momentPrefix+id, &found.moment)
		errRole := pack.Load(b.store, rolePrefix+id, &found.role) // none is stored for a carer's phone
		if failed := errors.Join(err, errGeneration, errMoment, errRole); errors.Is(failed, store.ErrUnreadable) {
			return failed
		}
		if err == nil {
			slips[found.id] = found
		}
	}
	b.made = slips
	return nil
}

func (b *Slips) save(made *slip) {
	b.made[made.id] = made
	if made.role != roster.RoleCarer { // first, or a crash could leave a slip with more rights than it was given
		b.store.Put(rolePrefix+string(made.id[:]), pack.Record(made.role))
	}
	b.store.Put(invitePrefix+string(made.id[:]), pack.Record(made.invite))
	if made.generation > 0 {
		b.store.Put(generationPrefix+string(made.id[:]), pack.Record(made.generation))
	}
	if made.moment.Time != 0 {
		b.store.Put(momentPrefix+string(made.id[:]), pack.Record(made.moment))
	}
}

// generation counts the enrolments, revocations and renewals under a slip's name. It leaves out the renewals that came
// before the slip, however late the news of them.
func (b *Slips) generation(made *slip) (n int) {
	name := made.Name
	for _, renewal := range b.roster.Renewals(name) {
		if !renewal.SurelyBefore(made.moment) {
			n++
		}
	}
	for _, m := range b.roster.Members() {
		if m.Name == name {
			n++
		}
		if m.Name == name && m.Revoked {
			n++
		}
	}
	return n
}

func (b *Slips) usable(made *slip) bool {
	return made.UsedBy == 0 && !b.roster.Cancelled(made.id) && b.generation(made) <= made.generation
}

// Unused lists this server's unused invitations, by name.
func (b *Slips) Unused() ([]Slip, error) {
	err := b.load()
	unused := []Slip{}
	for _, made := range b.made {
		if b.usable(made) {
			unused = append(unused, Slip{Name: made.Name, Ward: made.Ward, Override: made.Override, Role: made.role})
		}
	}
	slices.SortFunc(unused, func(x, y Slip) int { return cmp.Or(cmp.Compare(x.Name, y.Name), cmp.Compare(x.Ward, y.Ward)) })
	return unused, err
}

// find finds the slip that a joining phone shows, or says why it is no good.
func (b *Slips) find(join *wire.Join) (*slip, error) {
	if err := b.load(); err != nil {
		return nil, err
	}
	made := b.made[slipID(join.Token)]
	switch {
	case made == nil:
		return nil, errors.New("this server did not make that invitation; ask for a new one")
	case made.UsedBy == roster.IDOf(join.Key): // a crash kept this, and lost the enrolment
	case made.UsedBy != 0:
		return nil, errors.New("that invitation has already been used; ask for a new one")
	case !b.usable(made):
		return nil, errors.New("that invitation has been cancelled, or a newer one was made in its name; ask for a new one")
	}
	return made, b.CheckNameFree(made.Name)
}

// CheckNameFree refuses a name that an enrolled phone has.
func (b *Slips) CheckNameFree(name string) error {
	if slices.ContainsFunc(b.roster.Members(), func(m roster.Member) bool { return names.Same(m.Label, name) && clients.Expected(m) }) {
		return fmt.Errorf("a phone named %q is already enrolled; choose another name, or write that phone off first", name)
	}
	return nil
}

// CheckNames says why a phone cannot have a name and a ward, if it cannot.
func CheckNames(name, ward string) error {
	switch {
	case names.Plain(name) == "":
		return errors.New("a phone needs a name")
	case len(name) > MaxNameBytes || len(ward) > MaxNameBytes:
		return fmt.Errorf("a name or a ward is at most %d bytes", MaxNameBytes)
	case !utf8.ValidString(name+ward) || strings.ContainsFunc(name+ward, unicode.IsControl):
		return errors.New("a name or a ward must be plain text on one line")
	}
	return nil
}

// Make stores a new invitation, and returns its token. Any earlier one in the name must have been cancelled.
func (b *Slips) Make(wanted Slip, now roster.Moment) (token wire.Token, err error) {
	if err := b.load(); err != nil {
		return token, err
	}
	if _, err := io.ReadFull(b.random, token[:]); err != nil {
		return token, err
	}
	made := &slip{id: slipID(token), moment: now, role: wanted.Role}
	made.invite = invite{Name: wanted.Name, Ward: wanted.Ward, Override: wanted.Override}
	made.generation = b.generation(made)
	b.save(made)
	return token, nil
}

// Cancellations is the changes to the roster that would kill the unused invitations in a name.
func (b *Slips) Cancellations(name string) (changes []roster.Change, err error) {
	if err := b.load(); err != nil {
		return nil, err
	}
	for id, made := range b.made {
		if names.Same(made.Name, name) && b.usable(made) {
			changes = append(changes, roster.Change{Cancel: &roster.Cancellation{Slip: id, Name: name}})
		}
	}
	slices.SortFunc(changes, func(x, y roster.Change) int { return slices.Compare(x.Cancel.Slip[:], y.Cancel.Slip[:]) })
	return changes, nil
}

// Check is the invitation that a joining phone shows, or why that is no good.
func (b *Slips) Check(join *wire.Join) (Slip, error) {
	made, err := b.find(join)
	if err != nil {
		return Slip{}, err
	}
	return Slip{Name: made.Name, Ward: made.Ward, Override: made.Override, Role: made.role}, nil
}

// Use spends an invitation that has passed Check, and returns the phone's enrolment. An early one needs no witness.
func (b *Slips) Use(join *wire.Join, early bool) roster.Change {
	made := b.made[slipID(join.Token)]
	made.UsedBy = roster.IDOf(join.Key)
	b.save(made)
	enrolment := &roster.Enrolment{Key: join.Key, Name: made.Name, Ward: made.Ward, Early: early}
	return roster.Change{Enrol: enrolment, Override: made.Override && !early, EnrolledAs: made.role}
}
