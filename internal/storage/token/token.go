// Package token keeps the secrets that let people and other systems use a server's API.
//
// Each token is one file, named by the hash of its secret. The server looks for the file at each request, so a
// command beside it can add or revoke a token with nothing to lock, and a copy of the folder gives no secret away.
// A revocation is a second file, which nothing removes. A file is only a request that waits for the server to put it on
// the roster, which is how tokens outlive the server. Wherever the roster speaks of a token, it decides.
package token

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"lifeboat/internal/storage/durable"
)

// ErrUnknown means that a secret was never issued at this site, or has been revoked.
var ErrUnknown = errors.New("this server does not know that token; make one with: lifeboat token --data DIR --name NAME")

// A Role is what a token may do. Each role includes those before it.
type Role string

// The roles, weakest first.
const (
	Monitor  Role = "monitor"  // metrics only
	Read     Role = "read"     // charts, the board, status and exports
	Write    Role = "write"    // and writes
	Operator Role = "operator" // and enrolment, revocation and write-offs
)

var roles = []Role{Monitor, Read, Write, Operator}

// Allows reports whether a token of this role may do what needs another.
func (r Role) Allows(needed Role) bool {
	return slices.Contains(roles, needed) && slices.Index(roles, r) >= slices.Index(roles, needed)
}

const (
	version = 1
	maxName = 64

	issuedExt  = ".json"
	revokedExt = ".revoked"
	signOutExt = ".sign-out"
)

// A Token is what is known of a secret's holder.
type Token struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	Role    Role   `json:"role"`
	// Made is when the file was first written, by this machine's clock.
	Made time.Time `json:"made,omitzero"`
	// SignIn is set for a browser that has signed in. Such a token stays with its server, and ends by itself.
	SignIn bool `json:"sign_in,omitempty"`
	// SignOuts is how many times every console had been signed out, as far as the server knew at a sign-in.
	SignOuts int `json:"sign_outs,omitempty"`
	// KitChanges is how many times the kit had been changed before the one that a sign-in showed.
	KitChanges int `json:"kit_changes,omitempty"`
	// WholeName is set in a revocation that stands for every earlier file of its name, on any server.
	WholeName bool `json:"whole_name,omitempty"`
	// WithOthers is set in a revocation that the access log leaves to another file of the same command.
	WithOthers bool `json:"with_others,omitempty"`
	// Shown is the token that a browser signed in with, if it did not show the kit. The sign-in has only that token's rights.
	Shown *Hash `json:"shown,omitempty"`
	// These two are in the file's name.
	Hash    Hash `json:"-"`
	Revoked bool `json:"-"`
}

// A Hash names a token without giving its secret away.
type Hash = [sha256.Size]byte

// HashOf is the hash of a secret.
func HashOf(secret string) Hash { return sha256.Sum256([]byte(secret)) }

// A Store is the tokens of one server.
type Store struct{ dir string }

// In gives the store of the server whose data folder is dir.
func In(dir string) Store { return Store{dir: filepath.Join(dir, "tokens")} }

func (s Store) path(hash Hash, ext string) string {
	return filepath.Join(s.dir, hex.EncodeToString(hash[:])+ext)
}

// Issue makes a token and gives its secret, which is not kept.
func (s Store) Issue(name string, role Role) (secret string, err error) {
	if !slices.Contains(roles, role) {
		return "", fmt.Errorf("%q is not a role; use monitor, read, write or operator", role)
	}
	if err := checkName(name); err != nil {
		return "", err
	}
	return s.issue(Token{Name: name, Role: role})
}

func checkName(name string) error {
	if name == "" || len(name) > maxName || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("a token's name is 1 to %d bytes of plain text", maxName)
	}
	return nil
}

func (s Store) issue(t Token) (secret string, err error) {
	secret = "lb1_" + rand.Text()
	t.Hash = HashOf(secret)
	t.Made = time.Now()
	return secret, s.Put(t)
}

// Put stores a token, or its revocation.
func (s Store) Put(t Token) error {
	t.Version = version
	text, err := json.Marshal(t)
	if err != nil {
		return err
	}
	if err := cmp.Or(durable.MkdirAll(s.dir), durable.HandOver(s.dir)); err != nil {
		return err
	}
	path := s.path(t.Hash, issuedExt)
	if t.Revoked {
		path = s.path(t.Hash, revokedExt)
	}
	if err := cmp.Or(durable.WriteFile(path, text), durable.HandOver(path)); err != nil || !t.Revoked {
		return err
	}
	if err := os.Remove(s.path(t.Hash, issuedExt)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Revoked reports whether this folder has a token's revocation.
func (s Store) Revoked(hash Hash) bool {
	_, err := os.Stat(s.path(hash, revokedExt))
	return err == nil
}

// Check finds the file of a secret's token.
func (s Store) Check(secret string) (Token, error) { return s.Find(HashOf(secret)) }

// Find is Check by a hash.
func (s Store) Find(hash Hash) (Token, error) {
	if s.Revoked(hash) {
		return Token{}, ErrUnknown
	}
	t, err := read(s.path(hash, issuedExt))
	t.Hash = hash
	return t, err
}

// read takes a file that is damaged, or from a later version, for no token at all.
func read(path string) (t Token, err error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Token{}, err
	}
	if json.Unmarshal(text, &t) != nil || t.Version != version {
		return Token{}, ErrUnknown
	}
	if t.Made.IsZero() { // a file from 0.5.0 or before has neither its time nor the mark of a sign-in
		info, err := os.Stat(path)
		if err != nil {
			return Token{}, err
		}
		t.Made = info.ModTime()
		t.SignIn = t.Name == KitSession && t.Role == Operator
	}
	return t, nil
}

// All gives every token and every revocation, by hash.
func (s Store) All() (map[Hash]Token, error) {
	files, err := os.ReadDir(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	all := map[Hash]Token{}
	for _, file := range files {
		ext := filepath.Ext(file.Name())
		hash, err := hex.DecodeString(strings.TrimSuffix(file.Name(), ext))
		if err != nil || len(hash) != sha256.Size || ext != issuedExt && ext != revokedExt {
			continue
		}
		t, err := read(filepath.Join(s.dir, file.Name()))
		if err != nil && !errors.Is(err, ErrUnknown) {
			return nil, err
		}
		t.Hash = Hash(hash)
		t.Revoked = ext == revokedExt // even if its file is damaged
		if t.Revoked || err == nil && !all[t.Hash].Revoked {
			all[t.Hash] = t
		}
	}
	return all, nil
}
