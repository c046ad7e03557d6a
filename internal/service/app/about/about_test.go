package about_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/app/about"
)

func TestOnlyTheSitesOwnWordIsBelieved(t *testing.T) {
	newServer := func() trust.Server {
		root, _ := trust.NewSecret(rand.Reader)
		server, _ := trust.NewServer(root, "", 0, rand.Reader)
		return server
	}
	ours := newServer()
	statement := about.Statement{Site: "<Ridge & Vale>", Release: about.Release{Version: "abc"}}
	signed, _ := about.Sign(statement, ours)
	got, server, err := about.Open(signed, ours.Site)
	if err != nil || got.Site != statement.Site || server != ours.Cert {
		t.Errorf("got %+v, %v", got, err)
	}

	foreign, _ := about.Sign(statement, newServer())
	for name, text := range map[string][]byte{
		"another site's": foreign,
		"altered":        bytes.Replace(signed, []byte(`"abc"`), []byte(`"abd"`), 1),
		"empty":          []byte("{}"),
		"a web page":     []byte("<html>"),
	} {
		if _, _, err := about.Open(text, ours.Site); !errors.Is(err, about.ErrStranger) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
