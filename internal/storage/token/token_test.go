package token

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestATokensLife(t *testing.T) {
	s := In(t.TempDir())
	if tokens, err := s.All(); len(tokens) != 0 || err != nil {
		t.Fatalf("a new store lists %v, %v", tokens, err)
	}
	lab, errLab := s.Issue("lab", Write)
	other, errOther := s.Issue("other", Read)
	if err := errors.Join(errLab, errOther); err != nil {
		t.Fatal(err)
	}
	if got, err := s.Check(lab); err != nil || !got.Role.Allows(Read) || got.Role.Allows(Operator) {
		t.Errorf("the token is %+v, %v", got, err)
	}
	if text, _ := os.ReadFile(s.path(HashOf(lab), issuedExt)); strings.Contains(s.path(HashOf(lab), issuedExt)+string(text), lab) {
		t.Error("the secret is on the disk")
	}
	if err := errors.Join(s.Put(Token{Name: "lab", Hash: HashOf(lab), Revoked: true}), os.WriteFile(s.path(HashOf("torn"), issuedExt), []byte(`{"ver`), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, secret := range []string{lab, "", "torn"} {
		if _, err := s.Check(secret); !errors.Is(err, ErrUnknown) {
			t.Errorf("%q: %v", secret, err)
		}
	}
	if tokens, err := s.All(); len(tokens) != 2 || !tokens[HashOf(lab)].Revoked || tokens[HashOf(other)].Revoked || err != nil {
		t.Errorf("the store lists %v, %v", tokens, err)
	}
	if _, err := s.Check(other); err != nil {
		t.Errorf("another name's token: %v", err)
	}
}

func TestMistakesAreRefused(t *testing.T) {
	s := In(t.TempDir())
	_, noName := s.Issue("", Read)
	_, noRole := s.Issue("lab", "admin")
	if noName == nil || noRole == nil {
		t.Errorf("no name: %v; no role: %v", noName, noRole)
	}
}
