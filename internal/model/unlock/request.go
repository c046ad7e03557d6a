package unlock

import (
	"errors"
	"io"

	"golang.org/x/crypto/nacl/box"

	"lifeboat/internal/model/trust"
)

// Why a server is not given its key.
var (
	ErrStranger = errors.New("the server that asks for its key was not made with this site's kit")
	ErrRevoked  = errors.New("the server that asks for its key has been revoked")
)

// A Credential lets a locked server prove which server it is. It lies unencrypted on the disk, and can do nothing but ask.
// The server's own signing key cannot serve, because that also opens handover files and private copies.
type Credential struct {
	_       struct{} `cbor:",toarray"`
	Cert    trust.Cert
	Secret  trust.Secret
	Voucher trust.Signature // the server's, of the public half of Secret
}

// NewCredential makes a credential for a server that has its secrets.
func NewCredential(server trust.Server, random io.Reader) (Credential, error) {
	secret, err := trust.NewSecret(random)
	key := secret.Key()
	return Credential{Cert: server.Cert, Secret: secret, Voucher: server.Secret.Sign(trust.ForCredential, key[:])}, err
}

// A Request asks for a server's key.
type Request struct {
	_          struct{} `cbor:",toarray"`
	Cert       trust.Cert
	Credential trust.Key
	Voucher    trust.Signature
	ReplyTo    [32]byte        // an X25519 key whose private half is only in the asker's memory
	Signature  trust.Signature // the credential's, of ReplyTo
}

// A Question is a request, with the means to read its answers.
type Question struct {
	Request Request
	private *[32]byte
}

// Ask makes a question. One may be put to any number of phones and servers.
func (c Credential) Ask(random io.Reader) (Question, error) {
	public, private, err := box.GenerateKey(random)
	if err != nil {
		return Question{}, err
	}
	request := Request{Cert: c.Cert, Credential: c.Secret.Key(), Voucher: c.Voucher, ReplyTo: *public}
	request.Signature = c.Secret.Sign(trust.ForKeyRequest, public[:])
	return Question{Request: request, private: private}, nil
}

// Read opens an answer. Anyone can make one, so the key is right only if it opens the disk.
func (q Question) Read(answer []byte) (Key, error) {
	key, ok := box.OpenAnonymous(nil, answer, &q.Request.ReplyTo, q.private)
	if !ok {
		return nil, errors.New("the answer holds no key for this server")
	}
	return key, nil
}

// Answer gives a server of the site its key, in a sealed box, unless that server is revoked.
func (s Secrets) Answer(r Request, site trust.Key, revoked func(server trust.Cert) bool, random io.Reader) ([]byte, error) {
	genuine := r.Cert.From(site) &&
		r.Cert.Key.Signed(trust.ForCredential, r.Credential[:], r.Voucher) &&
		r.Credential.Signed(trust.ForKeyRequest, r.ReplyTo[:], r.Signature)
	if !genuine {
		return nil, ErrStranger
	}
	if revoked(r.Cert) {
		return nil, ErrRevoked
	}
	key := s.KeyOf(r.Cert.Key)
	return box.SealAnonymous(nil, key[:], &r.ReplyTo, random)
}
