// Package token keeps the secrets that let people and other systems use a server's API.
//
// Each token is one file, named by the hash of its secret. The server looks for the file at each request, so a
// command beside it can add or revoke a token with nothing to lock, and a copy of the folder gives no secret away.
package token

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/durable"
)

// ErrUnknown means that a secret was never issued by this server, or has been revoked.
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
func (r Role) Allows(needed Role) bool { return slices.Index(roles, r) >= slices.Index(roles, needed) }

const (
	version = 1
	maxName = 64
)

// A Token is what is known of a secret's holder.
type Token struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	Role    Role   `json:"role"`
}

// A Store is the tokens of one server.
type Store struct{ dir string }

// In gives the store of the server whose data folder is dir.
func In(dir string) Store { return Store{dir: filepath.Join(dir, "tokens")} }

func (s Store) path(secret string) string {
	return filepath.Join(s.dir, fmt.Sprintf("%x.json", sha256.Sum256([]byte(secret))))
}

// Issue makes a token and gives its secret, which is not kept.
func (s Store) Issue(name string, role Role) (secret string, err error) {
	if !slices.Contains(roles, role) {
		return "", fmt.Errorf("%q is not a role; use monitor, read, write or operator", role)
	}
	if name == "" || len(name) > maxName || strings.ContainsFunc(name, unicode.IsControl) {
		return "", fmt.Errorf("a token's name is 1 to %d bytes of plain text", maxName)
	}
	text, err := json.Marshal(Token{Version: version, Name: name, Role: role})
	if err != nil {
		return "", err
	}
	if err := cmp.Or(durable.MkdirAll(s.dir), durable.HandOver(s.dir)); err != nil {
		return "", err
	}
	secret = "lb1_" + rand.Text()
	return secret, cmp.Or(durable.WriteFile(s.path(secret), text), durable.HandOver(s.path(secret)))
}

// Check finds the token of a secret.
func (s Store) Check(secret string) (Token, error) { return read(s.path(secret)) }

// read takes a file that is damaged, or from a later version, for no token at all.
func read(path string) (t Token, err error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Token{}, err
	}
	if json.Unmarshal(text, &t) != nil || t.Version != version {
		return Token{}, ErrUnknown
	}
	return t, nil
}

// List gives every token, by name.
func (s Store) List() (tokens []Token, err error) {
	err = s.each(func(_ string, t Token) error { tokens = append(tokens, t); return nil })
	slices.SortFunc(tokens, func(a, b Token) int { return strings.Compare(a.Name, b.Name) })
	return tokens, err
}

// Revoke removes every token of a name.
func (s Store) Revoke(name string) error {
	found := false
	err := s.each(func(path string, t Token) error {
		if t.Name != name {
			return nil
		}
		found = true
		return s.remove(path)
	})
	if err == nil && !found {
		return fmt.Errorf("no token is named %q", name)
	}
	return err
}

// Forget removes the token of one secret.
func (s Store) Forget(secret string) error { return s.remove(s.path(secret)) }

func (s Store) remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return durable.SyncDir(s.dir)
}

func (s Store) each(visit func(path string, t Token) error) error {
	files, err := os.ReadDir(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range files {
		path := filepath.Join(s.dir, file.Name())
		t, err := read(path)
		if err == nil {
			err = visit(path, t)
		}
		if err != nil && !errors.Is(err, ErrUnknown) {
			return err
		}
	}
	return nil
}
