package restricted

import (
	"bytes"
	"errors"
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

var siteKeys = []roster.NoteKey{{Key: trust.SharedKey{1}}, {Key: trust.SharedKey{2}}}

const written = `{"text": "assaulted", "note":"at the checkpoint", "for":["Amal"], "by":"Bea"}`

func encrypted(t *testing.T, keys []roster.NoteKey, context string) *event.Event {
	w, err := Encrypt(event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "Restricted Note", Body: []byte(written)}, keys, nil, context)
	if err != nil {
		t.Fatal(err)
	}
	return &event.Event{Kind: w.Kind, Body: w.Body}
}

func TestANoteShowsOnlyWhomItIsForUntilItIsOpened(t *testing.T) {
	e := encrypted(t, siteKeys[:1], "first")
	if bytes.Contains(e.Body, []byte("assaulted")) || bytes.Contains(e.Body, []byte("checkpoint")) || !bytes.Contains(e.Body, []byte("Amal")) {
		t.Errorf("it is stored as %s", e.Body)
	}
	e.Body = bytes.ReplaceAll(e.Body, []byte(`"Amal"`), []byte(`"Chen"`))
	note, err := Open(e, siteKeys)
	if err != nil || string(note.Body) != written {
		t.Fatalf("an earlier key of the site's gave %s, %v", note.Body, err)
	}
	for name, want := range map[string]bool{"amal": true, "Bea": true, "Chen": false, "": false} {
		if note.Names(name) != want {
			t.Errorf("that it names %q should be %v", name, want)
		}
	}
}

func TestANotesOwnKeyOpensNoOther(t *testing.T) {
	first, second := encrypted(t, siteKeys, "first"), encrypted(t, siteKeys, "second")
	if !bytes.Equal(first.Body, encrypted(t, siteKeys, "first").Body) {
		t.Error("a write that is sent again is encrypted differently")
	}
	note, _ := Open(first, siteKeys)
	if _, err := OpenWith(first, note.Key.Key); err != nil {
		t.Error(err)
	}
	if _, err := Open(second, []roster.NoteKey{note.Key, siteKeys[0]}); !errors.Is(err, ErrNoKey) {
		t.Errorf("another note's key, or the site's earlier one, gave %v", err)
	}
}

func TestANoteThatCannotBeEncryptedIsRefused(t *testing.T) {
	for body, keys := range map[string][]roster.NoteKey{written: nil, `{"for":"Amal"}`: siteKeys} {
		if _, err := Encrypt(event.Write{Body: []byte(body)}, keys, nil, ""); !errors.Is(err, ErrRefused) {
			t.Errorf("%s with %d keys: %v", body, len(keys), err)
		}
	}
}

func TestAnotherSitesNoteMeansNobodyHere(t *testing.T) {
	e := encrypted(t, siteKeys, "first")
	atHome, _ := Open(e, siteKeys)
	imported, err := Open(e, []roster.NoteKey{{Key: trust.SharedKey{3}}, atHome.Key})
	if err != nil || imported.Means("Amal", nil) || !atHome.Means("Amal", nil) {
		t.Errorf("it should mean only its own site's Amal: %v", err)
	}
}
