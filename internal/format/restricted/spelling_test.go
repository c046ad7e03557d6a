package restricted_test

import (
	"testing"

	"lifeboat/internal/format/restricted"
)

func TestANoteNamesItsReadersInAnyCase(t *testing.T) {
	note := restricted.Note{Body: []byte(`{"For":["Amina"],"BY":"Omar"}`)}
	if !note.Names("Amina") || !note.Names("Omar") || note.Names("Sara") {
		t.Error("the note should name Amina and Omar, and nobody else")
	}
}
