// Package about is what a server tells the app about its site and its release of the app, over plain HTTPS.
//
// It lies outside the wire protocol, so that an app whose protocol is refused can still read it and update itself.
// For that reason its fields may be added to, and never changed. It is signed, because it names code that the phone
// will run, and a browser trusts many certificates besides the site's.
package about

import (
	"encoding/json"
	"errors"

	"lifeboat/internal/model/trust"
)

// Path is where a server gives it out.
const Path = "/about.json"

const purpose trust.Purpose = "lifeboat 1 about\n"

// ErrStranger means that no server of the site signed the statement.
var ErrStranger = errors.New("the server at that address belongs to another site")

// A Statement is one server's word.
type Statement struct {
	Site     string  `json:"site"`     // its name
	Practice bool    `json:"practice"` // the site is for training
	Release  Release `json:"release"`
}

// A Release is one version of the app: all that a phone keeps so as to open with no server.
type Release struct {
	Name     string `json:"name"`    // the program's version, for people
	Version  string `json:"version"` // a hash of the files
	Protocol int    `json:"protocol"`
	Files    []File `json:"files"` // the engine first: it is the one file that a phone may be told to wait for
}

// A File is one part of a release.
type File struct {
	Path      string `json:"path"`
	Integrity string `json:"integrity"` // its hash, as Subresource Integrity writes one
}

type envelope struct {
	Statement json.RawMessage `json:"statement"`
	Signature []byte          `json:"signature"`
	Server    []byte          `json:"server"`      // the key that signed it
	KitsWord  []byte          `json:"certificate"` // the kit's signature on that key
}

// Sign returns the statement as a server sends it.
func Sign(s Statement, server trust.Server) ([]byte, error) {
	text, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	signature := server.Secret.Sign(purpose, text)
	return json.Marshal(envelope{Statement: text, Signature: signature[:], Server: server.Cert.Key[:], KitsWord: server.Cert.Proof()})
}

// Open checks that a server of the site signed a statement, and returns it with that server's certificate.
func Open(signed []byte, site trust.Key) (Statement, trust.Cert, error) {
	var e envelope
	if err := json.Unmarshal(signed, &e); err != nil {
		return Statement{}, trust.Cert{}, ErrStranger
	}
	cert := trust.CertOf(e.Server, e.KitsWord)
	var signature trust.Signature
	copy(signature[:], e.Signature)
	if !cert.From(site) || !cert.Key.Signed(purpose, e.Statement, signature) {
		return Statement{}, trust.Cert{}, ErrStranger
	}
	var s Statement
	err := json.Unmarshal(e.Statement, &s)
	return s, cert, err
}
