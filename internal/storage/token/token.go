// Package token keeps the secrets that let people and other systems use a server's API.
//
// Each token is one file, named by the hash of its secret. The server looks for the file at each request, so a
// command beside it can add or revoke a token with nothing to lock, and a copy of the folder gives no secret away.
// A revocation is a second file, which nothing removes. A running server keeps these files and its roster in step,
// which is how tokens outlive it.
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
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
func (r Role) Allows(needed Role) bool { return slices.Index(roles, r) >= slices.Index(roles, needed) }

const (
	version = 1
	maxName = 64

	issuedExt  = ".json"
	revokedExt = ".revoked"
)

// A Token is what is known of a secret's holder.
type Token struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	Role    Role   `json:"role"`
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
	if name == "" || len(name) > maxName || strings.ContainsFunc(name, unicode.IsControl) {
		return "", fmt.Errorf("a token's name is 1 to %d bytes of plain text", maxName)
	}
	secret = "lb1_" + rand.Text()
	return secret, s.Put(Token{Name: name, Role: role, Hash: HashOf(secret)})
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

// Check finds the token of a secret.
func (s Store) Check(secret string) (Token, error) {
	hash := HashOf(secret)
	if s.Revoked(hash) {
		return Token{}, ErrUnknown
	}
	return read(s.path(hash, issuedExt))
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

// List gives every token that works, by name.
func (s Store) List() ([]Token, error) {
	all, err := s.All()
	tokens := slices.DeleteFunc(slices.Collect(maps.Values(all)), func(t Token) bool { return t.Revoked })
	slices.SortFunc(tokens, func(a, b Token) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role)) })
	return tokens, err
}

// Revoke revokes every token of a name.
func (s Store) Revoke(name string) error {
	tokens, err := s.List()
	if err != nil {
		return err
	}
	tokens = slices.DeleteFunc(tokens, func(t Token) bool { return t.Name != name })
	if len(tokens) == 0 {
		return fmt.Errorf("no token is named %q", name)
	}
	for _, t := range tokens {
		t.Revoked = true
		if err := s.Put(t); err != nil {
			return err
		}
	}
	return nil
}

// Forget revokes the token of one browser's session.
func (s Store) Forget(secret string) error {
	return s.Put(Token{Name: KitSession, Role: Operator, Hash: HashOf(secret), Revoked: true})
}
