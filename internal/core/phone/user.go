package phone

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/format/access"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// Why a sign-in can fail.
var (
	ErrNoSuchCarer = errors.New("this phone knows of no carer of that name")
	ErrWrongPIN    = errors.New("that is not this carer's PIN")
	// ErrPINUnchecked is for a phone that lacks the key in new PINs' hashes, as one does that has met no server since 0.7.0.
	ErrPINUnchecked = errors.New("this phone cannot check that PIN until it has reached the server once")
)

// A User is the person who is using a phone. The zero value is nobody.
type User struct {
	Name     string `json:"name"`
	SignedIn bool   `json:"signed_in"` // they are a carer on the roster, and gave their PIN
}

// SignIn makes a carer the phone's user until the next start. It goes by the phone's own roster, so it needs no server.
func (p *Phone) SignIn(now clock.Now, name, pin string) error {
	carer, listed := p.roster.Carer(name)
	if !listed || !carer.HasPIN(pin, p.pinKey()) {
		// A name that was never a carer's is left out, since it may be a PIN in the wrong box.
		p.storeAccess(p.accessEntry(now, User{Name: p.roster.EverCarer(name)}, access.FailedToSignIn, event.Entity{}, ""))
		switch {
		case !listed:
			return ErrNoSuchCarer
		case len(p.pinKey()) == 0:
			return ErrPINUnchecked
		}
		return ErrWrongPIN
	}
	p.user, p.signedIn = User{Name: carer.Name, SignedIn: true}, carer
	p.LogReading(now, access.SignedIn, event.Entity{}, "")
	return nil
}

// UseWithoutPIN takes somebody's word for who they are. Care must not wait for a forgotten PIN, or for a server to list a
// new carer. Their records say that they gave no PIN.
func (p *Phone) UseWithoutPIN(now clock.Now, name string) {
	p.user = User{Name: name}
	if name != "" && p.roster.HasCarers() {
		p.LogReading(now, access.GaveNoPIN, event.Entity{}, "")
	}
}

// User is who is using the phone. A sign-in ends once the phone hears that the carer was removed, or has a new PIN.
func (p *Phone) User() User {
	if p.user.SignedIn {
		current, _ := p.roster.Carer(p.user.Name)
		p.user.SignedIn = current == p.signedIn
	}
	return p.user
}

// asAuthored checks that the phone may write. It has the write name its carer, and encrypts it if it is a restricted note.
func (p *Phone) asAuthored(w event.Write, id event.ID) (event.Write, error) {
	if !p.self().Role.Writes() {
		return w, ErrMayNotWrite
	}
	w, err := p.withCarer(w)
	if err != nil || !restricted.Is(w.Kind) {
		return w, err
	}
	return restricted.Encrypt(w, p.roster.NoteKeys(), p.roster.Namesakes(), id.String())
}

// withCarer names the carer who is signed in as the giver of the care, or as its recorder if the body names another giver.
func (p *Phone) withCarer(w event.Write) (event.Write, error) {
	user := p.User()
	if !user.SignedIn || namesAsWriter(w.Body, user) || event.BodyField(w.Body, "recorder").Exists() {
		return w, nil
	}
	field := "by"
	if event.BodyField(w.Body, field).Exists() {
		field = "recorder"
	}
	w.Body = withField(w.Body, field, user.Name)
	return w, w.Check()
}

// withField adds a field to the start of a JSON object, and leaves its other bytes as they are.
func withField(object []byte, name, value string) []byte {
	start, _ := json.Marshal(map[string]string{name: value}) // text can always be encoded
	if len(gjson.ParseBytes(object).Map()) == 0 {
		return start
	}
	start[len(start)-1] = ','
	return slices.Concat(start, object[1:])
}

// namesAsWriter reports whether a body says that a user typed it in.
func namesAsWriter(body []byte, user User) bool {
	writer := cmp.Or(event.BodyField(body, "recorder").Str, event.BodyField(body, "by").Str)
	return roster.CarerKey(writer) == roster.CarerKey(user.Name)
}

// signInFlags says whether the person whom a body names as its writer gave their PIN. At a site with no carers it says nothing.
func (p *Phone) signInFlags(body []byte) event.Circumstances {
	switch user := p.User(); {
	case !p.roster.HasCarers():
		return 0
	case user.SignedIn && namesAsWriter(body, user):
		return event.SignedIn
	}
	return event.WithoutPIN
}
