package wire

import (
	"encoding/base64"
	"errors"
	"net/url"
	"slices"
	"strings"

	"lifeboat/internal/model/trust"
)

// A Token is the secret of one invitation.
type Token = [16]byte

// An Invitation is all that a phone needs to enrol: where to go, whom to trust there, and what to show.
type Invitation struct {
	URL   string
	Site  trust.Key
	Token Token
}

const joinMark = "/#join="

// linkVersion is apart from the protocol's, so that a printed slip outlasts an upgrade, and an app that is out of date
// can still read a new one.
const linkVersion = 1

// Link is the invitation as a URL. The secret is in the fragment, which browsers never send.
func (i Invitation) Link() string {
	code := slices.Concat([]byte{linkVersion}, i.Site[:], i.Token[:])
	return strings.TrimRight(i.URL, "/") + joinMark + base64.RawURLEncoding.EncodeToString(code)
}

// ParseInvitation reads what Link wrote.
func ParseInvitation(link string) (inv Invitation, err error) {
	base, text, found := strings.Cut(strings.TrimSpace(link), joinMark)
	u, err := url.Parse(base)
	if !found || err != nil || u.Scheme != "https" || u.Host == "" {
		return inv, errors.New("not a join link: one looks like https://HOST:PORT/#join=CODE")
	}
	code, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(code) != 1+len(inv.Site)+len(inv.Token) || code[0] != linkVersion {
		return inv, errors.New("the join link is cut short or mistyped")
	}
	return Invitation{URL: base, Site: trust.Key(code[1:]), Token: Token(code[1+len(inv.Site):])}, nil
}
